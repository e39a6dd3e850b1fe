package org.rowship.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.rowship.core.segment.Mark;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.TaskGroup;

class LogWriterTest {
  /**
   * The segment writer can ask for a commit just after the writer has taken what the segment writer
   * had.
   */
  @Test
  void requestThatJoinsARunningBatchIsFollowedByTheAction() throws Exception {
    Connection connection = (Connection) createEmptyDatabase(Connection.class);
    SegmentLog log =
        new SegmentLog(
            new PostgresSegmentStore(connection),
            VersionVector.EMPTY,
            Mark.START,
            VersionVector.EMPTY);
    LogWriter writer =
        new LogWriter(
            1,
            log,
            new AppliedVersionVector(VersionVector.EMPTY, true),
            new CommitTimer(() -> false, () -> 0));
    AtomicReference<CompletableFuture<Void>> lateRequest = new AtomicReference<>();
    CompletableFuture<Boolean> repeated = new CompletableFuture<>();
    writer.setBeforeCommit(
        () -> {
          if (lateRequest.get() == null) {
            lateRequest.set(writer.append(1, List.of(), List.of()));
          } else {
            repeated.complete(true);
          }
        });
    try (TaskGroup tasks = new TaskGroup()) {
      tasks.start("log-writer", () -> writer.run(new PostgresLogAppender(connection)));
      writer.append(1, List.of(), List.of()).get();
      assertThat(repeated).succeedsWithin(Duration.ofSeconds(20));
    }
  }

  /** Returns a JDBC object whose queries have no rows. */
  private static Object createEmptyDatabase(Class<?> type) {
    return Proxy.newProxyInstance(
        LogWriterTest.class.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) ->
            method.getReturnType().isInterface()
                ? createEmptyDatabase(method.getReturnType())
                : (Object) false);
  }
}

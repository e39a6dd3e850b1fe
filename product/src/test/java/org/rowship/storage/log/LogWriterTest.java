package org.rowship.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.Signal;
import org.rowship.platform.task.TaskGroup;

class LogWriterTest {
  private final Connection connection = (Connection) createEmptyDatabase(Connection.class);
  private final SegmentLog log;

  LogWriterTest() throws SQLException {
    log =
        new SegmentLog(
            new PostgresSegmentStore(connection),
            VersionVector.EMPTY,
            Mark.START,
            VersionVector.EMPTY);
  }

  /** A catch-up makes the interval long enough for intermediate commits. */
  @Test
  @Timeout(60)
  void roundEndsWhileTheParentSendsNothing() throws Exception {
    LogWriter writer = createWriter(new CommitTimer(() -> true, () -> 2));
    Signal signal = new Signal();
    log.subscribe(signal);
    try (TaskGroup tasks = new TaskGroup()) {
      tasks.start("log-writer", () -> writer.run(new PostgresLogAppender(connection)));
      for (long counter = 1; counter <= 20; counter++) {
        Segment segment =
            Segment.ofChanges(3L << ChangeId.INCARNATION_BITS, CounterSet.of(counter), List.of());
        writer.append(3, List.of(), List.of(segment)).get();
        signal.await(Duration.ofHours(1));
        assertThat(log.getRoundEnds()).isNotEmpty().isEqualTo(log.getChannelEnds());
      }
    }
  }

  /**
   * The segment writer can ask for a commit just after the writer has taken what the segment writer
   * had.
   */
  @Test
  void requestThatJoinsARunningBatchIsFollowedByTheAction() throws Exception {
    LogWriter writer = createWriter(new CommitTimer(() -> false, () -> 0));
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

  @Test
  @Timeout(60)
  void searchForRecentChangesStartsShortlyBeforeThem() throws Exception {
    LogWriter writer = createWriter(new CommitTimer(() -> false, () -> 0));
    long origin = 3L << ChangeId.INCARNATION_BITS;
    try (TaskGroup tasks = new TaskGroup()) {
      tasks.start("log-writer", () -> writer.run(new PostgresLogAppender(connection)));
      for (long counter = 1; counter <= 100; counter++) {
        Segment segment = Segment.ofChanges(origin, CounterSet.of(counter), List.of());
        writer.append(3, List.of(), List.of(segment)).get();
        log.addCheckpoint();
      }
    }
    VersionVector ids = VersionVector.of(origin, CounterSet.ofRange(97, 99));
    long skippedPosition = log.skipEntriesWithout(ids, Mark.START).getPosition(3).position();
    List<LogEntry> entries = log.read(3, skippedPosition, 100);
    assertThat(entries.get(0).segment().counters().getMax()).isBetween(85L, 97L);
  }

  private LogWriter createWriter(CommitTimer timer) {
    return new LogWriter(1, log, new AppliedVersionVector(VersionVector.EMPTY, true), timer);
  }

  /** Returns a JDBC object whose queries have no rows. */
  private static Object createEmptyDatabase(Class<?> type) {
    return Proxy.newProxyInstance(
        LogWriterTest.class.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) ->
            method.getReturnType().isInterface()
                ? createEmptyDatabase(method.getReturnType())
                : Defaults.defaultValue(method.getReturnType()));
  }
}

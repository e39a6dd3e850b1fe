package org.rowship.app.agent;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.MvccSnapshot;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.Deadline;
import org.rowship.storage.log.LogAppender;
import org.rowship.storage.log.LogEntry;

/**
 * Decides whether the children can rely on this office's database, or should use their fallbacks.
 * It outlasts the sessions, because a refused write ends one, and the next can start as usual.
 */
final class DatabaseHealth {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(4);

  /** Exceeds the longest delay between two sessions, and the time until the next one writes. */
  private static final Duration WRITE_FAILURE_DURATION = Duration.ofSeconds(30);

  private final Queue<Deadline> pendingDeadlines = new ConcurrentLinkedQueue<>();
  private volatile Deadline writeFailureEnd = Deadline.now();

  @FunctionalInterface
  interface Statement {
    void run() throws SQLException;
  }

  boolean isUsable() {
    return writeFailureEnd.isExpired() && pendingDeadlines.stream().noneMatch(Deadline::isExpired);
  }

  /** Takes the cause of a session's end. */
  void recordFailure(Throwable failure) {
    if (SqlStates.isStorageFailure(failure)) {
      writeFailureEnd = Deadline.after(WRITE_FAILURE_DURATION);
    }
  }

  /** Also fails the session if {@code claimConnection} has lost the {@link DatabaseClaim}. */
  void runQuery(Connection claimConnection) throws SQLException {
    runWatched(QUERY_TIMEOUT, () -> Sql.queryBoolean(claimConnection, "SELECT true"));
  }

  void runWrite(Statement write) throws SQLException {
    runWatched(WRITE_TIMEOUT, write);
  }

  /** Returns an appender whose writes make the database unusable while they hang. */
  LogAppender watchAppender(LogAppender appender) {
    return new LogAppender() {
      @Override
      public void insertChunks(List<SourcedChunk> chunks) throws SQLException {
        runWrite(() -> appender.insertChunks(chunks));
      }

      @Override
      public void insertEntries(List<LogEntry> entries, VersionVector captured)
          throws SQLException {
        runWrite(() -> appender.insertEntries(entries, captured));
      }

      @Override
      public void flushCommits() throws SQLException {
        runWrite(appender::flushCommits);
      }

      @Override
      public MvccSnapshot readMvccSnapshot() throws SQLException {
        return appender.readMvccSnapshot();
      }
    };
  }

  private void runWatched(Duration timeout, Statement statement) throws SQLException {
    Deadline deadline = Deadline.after(timeout);
    pendingDeadlines.add(deadline);
    try {
      statement.run();
    } finally {
      pendingDeadlines.remove(deadline);
    }
  }
}

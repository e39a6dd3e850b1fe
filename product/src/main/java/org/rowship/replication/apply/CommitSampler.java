package org.rowship.replication.apply;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.task.Deadline;

/** Times commits for the {@link BacklogThrottle} while applications write during a catch-up. */
final class CommitSampler {
  static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  /** A count that has not changed for this long shows that its activity has ended. */
  private static final Duration ACTIVITY_TIMEOUT = Duration.ofSeconds(3);

  /** The server measures, because the agent's own pauses delay no application. */
  private static final String SAMPLE_COMMIT =
      """
      BEGIN;
      SELECT extract(epoch FROM clock_timestamp()) * 1e6, set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'rowship', '');
      COMMIT;
      SELECT extract(epoch FROM clock_timestamp()) * 1e6
      """;

  private static final class Activity {
    private final LongSupplier counter;
    private long lastCount;
    private Deadline deadline = Deadline.now();

    Activity(LongSupplier counter) {
      this.counter = counter;
      lastCount = counter.getAsLong();
    }

    boolean checkActive() {
      long count = counter.getAsLong();
      if (count != lastCount) {
        lastCount = count;
        deadline = Deadline.after(ACTIVITY_TIMEOUT);
      }
      return !deadline.isExpired();
    }
  }

  private final BacklogThrottle throttle;
  private final Activity localWrites;
  private final Activity catchUp;

  /** Both counts grow during their activity. */
  CommitSampler(BacklogThrottle throttle, LongSupplier localRowCount, LongSupplier backlogCount) {
    this.throttle = throttle;
    localWrites = new Activity(localRowCount);
    catchUp = new Activity(backlogCount);
  }

  /** Returns once the catch-up or the local writes have ended. */
  void sampleCommits(ConnectionPool pool) throws SQLException, InterruptedException {
    while (checkBothActive()) {
      long commitMicros = pool.call(CommitSampler::measureCommitMicros);
      throttle.recordTransaction(commitMicros * 1000, System.nanoTime());
      Thread.sleep(SAMPLE_INTERVAL.toMillis());
    }
  }

  static long measureCommitMicros(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(SAMPLE_COMMIT);
      long startMicros = readNextMicros(statement);
      statement.getMoreResults();
      return readNextMicros(statement) - startMicros;
    }
  }

  private static long readNextMicros(Statement statement) throws SQLException {
    statement.getMoreResults();
    try (ResultSet row = statement.getResultSet()) {
      row.next();
      return row.getLong(1);
    }
  }

  private boolean checkBothActive() {
    boolean hasLocalWrites = localWrites.checkActive();
    return catchUp.checkActive() && hasLocalWrites;
  }
}

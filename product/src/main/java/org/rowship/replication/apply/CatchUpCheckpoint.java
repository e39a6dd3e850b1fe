package org.rowship.replication.apply;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.rowship.platform.database.Checkpoints;
import org.rowship.platform.database.Database;
import org.rowship.platform.task.TaskGroup;

/**
 * Requests a checkpoint once a large catch-up has ended. The server's WAL is sized so that none
 * runs during it, and a crash would otherwise replay all of that WAL before applications can write.
 */
final class CatchUpCheckpoint {
  static final Duration INTERVAL = Duration.ofSeconds(15);

  /** Crash recovery replays a smaller catch-up in a few seconds. */
  private static final long MIN_ROW_COUNT = 500_000;

  /**
   * Retries and bursts of live traffic also get batches of their own, below this count in an
   * interval.
   */
  private static final long MAX_IDLE_ROW_COUNT = 20_000;

  private final AtomicLong recentRowCount = new AtomicLong();
  private long catchUpRowCount;

  void recordCommit(ScheduledBatch batch) {
    if (!batch.isLive()) {
      batch.getEntries().forEach(entry -> recentRowCount.addAndGet(entry.segment().rowCount()));
    }
  }

  /** Ends one {@link #INTERVAL}, and returns whether a large catch-up has ended in it. */
  boolean endInterval() {
    long rowCount = recentRowCount.getAndSet(0);
    boolean isLarge = catchUpRowCount >= MIN_ROW_COUNT;
    catchUpRowCount = rowCount > MAX_IDLE_ROW_COUNT ? catchUpRowCount + rowCount : 0;
    return isLarge && catchUpRowCount == 0;
  }

  void checkpointIfEnded(Database database, TaskGroup tasks) throws SQLException {
    if (endInterval()) {
      try (Connection connection = database.connect(tasks)) {
        Checkpoints.runIfPermitted(connection);
      }
    }
  }
}

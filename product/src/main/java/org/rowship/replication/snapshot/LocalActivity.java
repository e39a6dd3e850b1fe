package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/**
 * Tells how long ago applications last edited a replicated row, from periodic samples. Thread-safe.
 */
final class LocalActivity {
  private long counter = -1;
  private long changedAtNanos = System.nanoTime();

  synchronized void sampleCounter(Connection connection) throws SQLException {
    long latest = Sql.queryLong(connection, "SELECT last_value FROM rowship.change_counter");
    if (latest != counter) {
      counter = latest;
      changedAtNanos = System.nanoTime();
    }
  }

  /** Counts from the agent's start at most. */
  synchronized double getIdleSeconds() {
    return (System.nanoTime() - changedAtNanos) / 1e9;
  }
}

package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import org.rowship.platform.database.Sql;

/**
 * An advisory lock that one transaction holds until it ends. A statement of another transaction can
 * wait for it between its last row and its AFTER triggers.
 */
public record CommitLock(long key) {
  public static CommitLock acquire(Connection connection) throws SQLException {
    // A random key meets no application's lock.
    CommitLock lock = new CommitLock(ThreadLocalRandom.current().nextLong());
    Sql.call(connection, "SELECT pg_advisory_xact_lock(?)", lock.key);
    return lock;
  }

  /**
   * Returns a query for the result of {@code countQuery}, which then waits for the lock whose key
   * is the next parameter. The holder's own lock timeout bounds that wait.
   */
  static String waitAfterCount(String countQuery) {
    return """
        SELECT CASE WHEN set_config('lock_timeout', '0', true) IS NULL THEN NULL
          WHEN pg_advisory_xact_lock_shared(lock_key) IS NULL THEN NULL
          WHEN set_config('lock_timeout', timeout, true) IS NOT NULL THEN count END
        FROM (SELECT (%s), current_setting('lock_timeout'), ? OFFSET 0) counted (count, timeout, lock_key)"""
        .formatted(countQuery);
  }
}

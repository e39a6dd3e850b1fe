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
   * Returns the rows of {@code relation}, and waits for the lock whose key is the next parameter
   * after the last of them. The holder's own lock timeout bounds that wait.
   */
  static String waitAfterRows(ChangeRelation relation) {
    return """
        (SELECT u.* FROM (SELECT *, (SELECT current_setting('lock_timeout')) AS timeout FROM %s OFFSET 0) u
          WHERE CASE WHEN n >= 0 THEN true
            WHEN set_config('lock_timeout', '0', true) IS NULL THEN false
            WHEN pg_advisory_xact_lock_shared(?) IS NULL THEN false
            ELSE set_config('lock_timeout', timeout, true) IS NULL END OFFSET 0) u"""
        .formatted(relation.withEndMarker().toSql());
  }
}

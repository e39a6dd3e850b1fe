package org.rowship.storage.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.Deadline;

/**
 * The advisory lock that gives one agent a database. Any role can take an advisory lock, so only a
 * holder with the agent's privileges counts. If another role has the key 0, a random key is used.
 */
public final class AgentLock {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final String LOCK_CLASS = "'rowship.local_state'::regclass::int";

  private static final String HAS_OTHER_AGENT =
      """
      SELECT EXISTS (SELECT FROM pg_locks l JOIN pg_stat_activity a USING (pid) JOIN pg_class c ON c.oid = l.classid
        WHERE l.locktype = 'advisory' AND l.classid = 'rowship.local_state'::regclass AND l.objsubid = 2 AND l.mode = 'ExclusiveLock'
          AND l.granted AND a.datname = current_database() AND pid <> pg_backend_pid() AND pg_has_role(a.usesysid, c.relowner, 'MEMBER') %s)
      """;

  /** The key of {@link #markUpgrade} is a single number, so it is no key of the agent's lock. */
  private static final String IS_UPGRADE =
      "AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid, objsubid) = (0, c.oid, 1))";

  private AgentLock() {}

  /**
   * Takes the lock until {@code connection}, which is in auto-commit mode, closes. Returns false if
   * another agent has it after 3 s. Each caller locks before it looks for others, so at most one
   * succeeds.
   */
  public static boolean tryAcquire(Connection connection) throws SQLException {
    int key = 0;
    while (!tryLockKey(connection, key)) {
      key = ThreadLocalRandom.current().nextInt();
    }
    // The holder of key 0 has not waited yet, and outlasts a caller that is about to give up.
    Deadline deadline = Deadline.after(key == 0 ? TIMEOUT : Duration.ZERO);
    while (Sql.queryBoolean(connection, HAS_OTHER_AGENT.formatted(""))) {
      if (deadline.isExpired()) {
        Sql.call(connection, "SELECT pg_advisory_unlock(" + LOCK_CLASS + ", ?)", key);
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return true;
  }

  /** States, until {@code connection} closes, that it has the lock in order to upgrade. */
  public static void markUpgrade(Connection connection) throws SQLException {
    Sql.execute(
        connection, "SELECT pg_try_advisory_lock_shared('rowship.local_state'::regclass::bigint)");
  }

  public static boolean isHeldForUpgrade(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, HAS_OTHER_AGENT.formatted(IS_UPGRADE));
  }

  private static boolean tryLockKey(Connection connection, int key) throws SQLException {
    try {
      Sql.execute(
          connection,
          "SELECT pg_advisory_lock(%s, %s) WHERE set_config('lock_timeout', '%s', true) IS NOT NULL"
              .formatted(LOCK_CLASS, key, TIMEOUT.toMillis()));
      return true;
    } catch (SQLException e) {
      if (!SqlStates.isLockNotAvailable(e)) {
        throw e;
      }
      return false;
    }
  }
}

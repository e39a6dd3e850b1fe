package org.rowship.app.agent;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.rowship.operations.doctor.SettingChecks;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.FatalAgentException;
import org.rowship.storage.catalog.AgentLock;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.StoredFormat;

/** Makes this agent the only one on its database. */
final class DatabaseClaim {
  /** Any statement can end with a lock timeout, so its SQLSTATE does not identify a refusal. */
  private static final class RefusalException extends SQLException {
    private static final long serialVersionUID = 1;

    RefusalException(String message) {
      super(message, SqlStates.LOCK_NOT_AVAILABLE);
    }
  }

  private DatabaseClaim() {}

  /** Takes a lock that lasts as long as {@code connection}, and returns the office's origin. */
  static long acquire(Connection connection, int officeId) throws SQLException {
    StoredFormat.requireCurrent(connection);
    acquireForUpgrade(connection, officeId);
    return LocalState.readOrigin(connection);
  }

  /** Takes the same lock on a database of any format. */
  static void acquireForUpgrade(Connection connection, int officeId) throws SQLException {
    requireSafeSettings(connection);
    checkOfficeId(connection, officeId);
    if (!AgentLock.tryAcquire(connection)) {
      throw new RefusalException(
          StoredFormat.needsUpgrade(connection)
              ? "an upgrade or an agent of an earlier release is running on this database; wait for the upgrade, or stop that agent"
              : "another agent is already running on this database; stop it first");
    }
    // A backend of a killed agent could otherwise commit after this agent has read its progress.
    // A decoding WAL sender commits nothing, and can ignore the signal for minutes.
    while (!Sql.query(
            connection,
            """
            WITH signaled AS MATERIALIZED (SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity
              WHERE application_name = ? AND datname = current_database() AND usename = session_user AND pid <> pg_backend_pid())
            SELECT FROM signaled WHERE pid NOT IN (SELECT pid FROM pg_stat_replication WHERE state IN ('catchup', 'streaming'))
            """,
            row -> true,
            Database.AGENT_APPLICATION_NAME)
        .isEmpty()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  static boolean isRefusal(Throwable failure) {
    return failure instanceof RefusalException;
  }

  private static void requireSafeSettings(Connection connection) throws SQLException {
    List<String> errors = SettingChecks.findErrors(connection);
    if (!errors.isEmpty()) {
      throw new FatalAgentException(
          "the database's settings are not safe: " + String.join("\n", errors));
    }
  }

  private static void checkOfficeId(Connection connection, int officeId) throws SQLException {
    int storedId = LocalState.readOfficeId(connection);
    if (storedId != officeId) {
      throw new FatalAgentException(
          "the database belongs to office " + storedId + ", but office.yaml has id " + officeId);
    }
  }
}

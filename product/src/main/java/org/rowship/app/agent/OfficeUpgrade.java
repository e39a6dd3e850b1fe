package org.rowship.app.agent;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.rowship.coordination.upgrade.DatabaseUpgrade;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.TaskGroup;
import org.rowship.storage.catalog.AgentLock;
import org.rowship.storage.catalog.StoredFormat;

/** Brings an office's database and {@code office.yaml} to this release's format. */
public final class OfficeUpgrade {
  /** Each attempt waits a few seconds for the claim. */
  private static final int MAX_CLAIM_ATTEMPT_COUNT = 5;

  private OfficeUpgrade() {}

  /** Upgrades the office, or waits for a running agent to do so. */
  public static void awaitUpgrade(OfficeDirectory directory, Consumer<String> progress)
      throws SQLException, InterruptedException {
    int refusalCount = 0;
    while (refusalCount < MAX_CLAIM_ATTEMPT_COUNT) {
      try {
        upgradeOffice(directory, progress);
        return;
      } catch (SQLException e) {
        // An agent that takes the claim terminates a connection that waits for it.
        if (!DatabaseClaim.isRefusal(e) && !SqlStates.hasState(e, SqlStates.ADMIN_SHUTDOWN)) {
          throw e;
        }
      }
      if (isUpgradeRunning(directory)) {
        progress.accept(
            "waiting for the upgrade that is running; 'rowship status' shows its state");
        refusalCount = 0;
      } else {
        refusalCount++;
      }
    }
    throw new IllegalStateException(
        "the running agent has not upgraded the database; restart it if it is older than %s, and otherwise see 'rowship status'"
            .formatted(FormatVersion.RELEASE));
  }

  private static boolean isUpgradeRunning(OfficeDirectory directory) throws SQLException {
    try (Connection connection = directory.getDatabase().connect()) {
      return AgentLock.isHeldForUpgrade(connection);
    } catch (SQLException e) {
      // An agent that has finished the upgrade takes the claim, and terminates this connection.
      if (SqlStates.hasState(e, SqlStates.ADMIN_SHUTDOWN)) {
        return false;
      }
      throw e;
    }
  }

  static void upgradeOffice(OfficeDirectory directory, Consumer<String> progress)
      throws SQLException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup();
        Connection connection = directory.getDatabase().connect(tasks)) {
      if (StoredFormat.needsUpgrade(connection)) {
        DatabaseClaim.acquireForUpgrade(connection, directory.getOfficeId());
        AgentLock.markUpgrade(connection);
        // The previous holder of the claim may have finished the upgrade.
        if (StoredFormat.needsUpgrade(connection)) {
          new DatabaseUpgrade(connection, directory.getOfficeId(), progress).run();
        }
      }
    }
    try {
      directory.upgradeSettings();
    } catch (IOException e) {
      progress.accept("office.yaml keeps its format, because it cannot be replaced: " + e);
    }
  }
}

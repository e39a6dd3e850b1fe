package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaScripts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Cancels the token calls and delivery waits that a backward step of the clock has blocked. */
public final class StalledWaits {
  public static final Duration INTERVAL = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(StalledWaits.class);

  private StalledWaits() {}

  public static void cancelWaits(Connection connection) throws SQLException {
    if (SchemaScripts.isInstalled(connection, "superuser/51_clock_step.sql")) {
      long callCount = Sql.queryLong(connection, "SELECT rowship.cancel_stalled_waits()");
      if (callCount > 0) {
        LOG.warn("The clock stepped back, so {} waiting calls were cancelled", callCount);
      }
    }
  }
}

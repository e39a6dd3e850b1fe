package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.SchemaScripts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries the database's owner, privileges and settings through a dump, which omits them. */
public final class DatabaseProperties {
  private static final Logger LOG = LoggerFactory.getLogger(DatabaseProperties.class);
  private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();

  private DatabaseProperties() {}

  /** Records the properties, after adding those that a restored database lacks. */
  public static void synchronizeProperties(Connection connection) throws SQLException {
    if (SchemaScripts.isInstalled(connection, "superuser/33_database_properties.sql")) {
      try {
        Sql.execute(connection, "SELECT rowship.synchronize_database_properties()");
      } catch (SQLException e) {
        // The function's owner is no longer a superuser. Replication does not need the function.
        if (!SqlStates.isInsufficientPrivilege(e)) {
          throw e;
        }
        if (HAS_WARNED.compareAndSet(false, true)) {
          LOG.warn(
              "the database's owner and settings are not recorded for dumps; run rowship upgrade as a superuser: {}",
              e.getMessage());
        }
      }
    }
  }
}

package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.FatalAgentException;

/** Compares the format of a database with that of this release. */
public final class StoredFormat {
  /** An agent's first query of a session that locks a table of the schema {@code rowship}. */
  public static final String VERSION_QUERY = "SELECT max(format_version) FROM rowship.local_state";

  private StoredFormat() {}

  /** Returns 0 if Rowship is not installed. Waits for an uncommitted {@code uninstall}. */
  public static int readVersion(Connection connection) throws SQLException {
    try {
      return Sql.hasRelation(connection, "rowship.local_state")
          ? Sql.queryInt(connection, VERSION_QUERY)
          : 0;
    } catch (SQLException e) {
      if (SqlStates.hasState(e, SqlStates.UNDEFINED_TABLE)) {
        throw new FatalAgentException(
            "Rowship has been uninstalled from this database; disable this agent's service");
      }
      throw e;
    }
  }

  /** Returns whether an upgrade is due or unfinished. Refuses a newer format. */
  public static boolean needsUpgrade(Connection connection) throws SQLException {
    int version = readVersion(connection);
    if (version == 0) {
      throw new FatalAgentException(
          "Rowship is not installed in this database; run 'rowship init' or 'rowship join'");
    } else if (version > FormatVersion.CURRENT) {
      throw new FatalAgentException(
          "the database has stored format %s, which is newer than format %s of Rowship %s; nothing was changed; install the release that upgraded it"
              .formatted(version, FormatVersion.CURRENT, FormatVersion.RELEASE));
    }
    return version < FormatVersion.CURRENT
        || Sql.hasRelation(connection, "rowship.pending_upgrade");
  }

  public static void requireCurrent(Connection connection) throws SQLException {
    if (needsUpgrade(connection)) {
      throw new SQLException(
          "the database is not yet upgraded to Rowship %s; start this release's agent, which upgrades it"
              .formatted(FormatVersion.RELEASE));
    }
  }
}

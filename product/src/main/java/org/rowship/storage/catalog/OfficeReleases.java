package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.database.Sql;

/** Which offices have announced this release's format. An office that has not counts as older. */
public final class OfficeReleases {
  private OfficeReleases() {}

  public static boolean isUpgraded(Connection connection, int officeId) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT ? = rowship.get_office_id() OR EXISTS (SELECT FROM rowship.office_release WHERE office_id = ? AND format_version >= ?)",
        officeId,
        officeId,
        FormatVersion.CURRENT);
  }

  /** Returns the names of the offices for which a feature that needs every office must wait. */
  public static List<String> findOutdatedOffices(Connection connection) throws SQLException {
    return Sql.query(
        connection, "SELECT unnest(rowship.get_outdated_offices())", row -> row.getString(1));
  }
}

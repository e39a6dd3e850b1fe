package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import org.rowship.core.topology.OfficeRelease;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;

/** The format that each office has announced. One that has announced none counts as format 1. */
public final class OfficeReleases {
  private OfficeReleases() {}

  /** Refuses {@code feature} while an active office may have a release that would ignore it. */
  public static void requireFormat5(Connection connection, String feature) throws SQLException {
    List<String> names =
        Sql.queryStrings(connection, "SELECT unnest(rowship.get_outdated_offices(5))");
    if (!names.isEmpty()) {
      throw new IllegalArgumentException(
          "%s needs release 0.5.0 at every office, and %s may have an earlier one; upgrade or retire each, and let it connect"
              .formatted(feature, String.join(", ", names)));
    }
  }

  /** Returns whether an office that is not retired has last reported {@code formatVersion}. */
  public static boolean hasActiveOffice(Connection connection, int formatVersion)
      throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM rowship.office_release JOIN rowship.office ON id = office_id WHERE NOT retired AND format_version = ?)",
        formatVersion);
  }

  public static List<OfficeRelease> readReleases(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        "TABLE rowship.office_release",
        row ->
            new OfficeRelease(
                row.getInt(1),
                row.getLong(2),
                row.getInt(3),
                row.getString(4),
                Sql.getStrings(row, 5)));
  }

  public static void writeReleases(Connection connection, Collection<OfficeRelease> releases)
      throws SQLException {
    Sql.update(
        connection,
        """
        INSERT INTO rowship.office_release SELECT * FROM json_populate_recordset(NULL::rowship.office_release, convert_from(?, 'UTF8')::json)
        ON CONFLICT (office_id) DO UPDATE SET (generation, format_version, release, missing_features)
          = (excluded.generation, excluded.format_version, excluded.release, excluded.missing_features)
        """,
        Json.encode(releases));
  }
}

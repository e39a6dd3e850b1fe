package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;

/**
 * Tells which of the objects that can reject a row a migration has created. Only those are the same
 * at every office. See {@code rowship.list_row_checks}.
 */
public final class RowChecks {
  /** A constraint or an index. */
  public record Check(String id, String dropStatement, String definitionDigest) {}

  /** The digests of the checks that the migration {@code version} creates. */
  public record MigrationChecks(int version, List<String> definitionDigests) {}

  private RowChecks() {}

  public static MigrationChecks readMigrationChecks(Connection connection, int version)
      throws SQLException {
    return new MigrationChecks(
        version,
        Sql.queryStrings(
            connection,
            "SELECT definition_digest FROM rowship.migration_check WHERE version = ?",
            version));
  }

  /** Records what another office has seen a migration create. */
  public static void recordMigrationChecks(Connection connection, MigrationChecks checks)
      throws SQLException {
    for (String digest : checks.definitionDigests()) {
      Sql.update(
          connection,
          "INSERT INTO rowship.migration_check VALUES (?, ?) ON CONFLICT DO NOTHING",
          digest,
          checks.version());
    }
  }

  public static List<Check> readChecks(Connection connection, String tableName)
      throws SQLException {
    return Sql.query(
        connection,
        "SELECT * FROM rowship.list_row_checks(?::regclass)",
        row -> new Check(row.getString(1), row.getString(2), row.getString(3)),
        tableName);
  }

  /**
   * Records the checks that the migration {@code version} has created. One that it has renamed or
   * rebuilt keeps its record, if it has one.
   *
   * @param hasRetypedColumn whether a column has another type, which rebuilds its checks with new
   *     IDs and expressions
   */
  public static void recordNewChecks(
      Connection connection,
      List<Check> before,
      List<Check> after,
      boolean hasRetypedColumn,
      int version)
      throws SQLException {
    for (Check check : after) {
      Check predecessor =
          before.stream()
              .filter(
                  earlier ->
                      earlier.id().equals(check.id())
                          || earlier.definitionDigest().equals(check.definitionDigest())
                          || (hasRetypedColumn
                              && earlier.dropStatement().equals(check.dropStatement())))
              .findFirst()
              .orElse(null);
      if (predecessor == null) {
        upsertRecord(connection, "VALUES (?, ?)", check.definitionDigest(), version);
      } else if (!predecessor.definitionDigest().equals(check.definitionDigest())) {
        upsertRecord(
            connection,
            "SELECT ?, version FROM rowship.migration_check WHERE definition_digest = ?",
            check.definitionDigest(),
            predecessor.definitionDigest());
      }
    }
  }

  private static void upsertRecord(Connection connection, String source, Object... parameters)
      throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.migration_check %s ON CONFLICT (definition_digest) DO UPDATE SET version = excluded.version"
            .formatted(source),
        parameters);
  }

  /**
   * Drops the table's checks, except the immutable ones of the migrations from {@code minVersion}.
   * What then rejects a row rejects it at every office. The caller must roll back.
   */
  public static void dropOtherChecks(Connection connection, String tableName, int minVersion)
      throws SQLException {
    Sql.executeGenerated(
        connection,
        """
        SELECT drop_statement FROM rowship.list_row_checks(?::regclass) LEFT JOIN rowship.migration_check USING (definition_digest)
        WHERE (is_immutable AND version >= ?) IS NOT TRUE
        """,
        tableName,
        minVersion);
  }
}

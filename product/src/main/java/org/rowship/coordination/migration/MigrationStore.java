package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;

/** Statements on the migrations that an office has received. */
public final class MigrationStore {
  private MigrationStore() {}

  /** A migration and when this office ran it. */
  public record Entry(
      int version, String description, Instant createdAt, boolean applied, String script) {}

  public static List<Entry> readEntries(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        "SELECT encoded, applied_at IS NOT NULL AND version NOT IN (SELECT version FROM rowship.index_build) FROM rowship.migration ORDER BY version",
        row -> {
          Migration migration = Json.decode(row.getBytes(1), Migration.class);
          return new Entry(
              migration.version(),
              migration.change().description(),
              migration.createdAt(),
              row.getBoolean(2),
              migration.change().script());
        });
  }

  static int readLastVersion(Connection connection) throws SQLException {
    return Sql.queryInt(connection, "SELECT max(version) FROM rowship.migration");
  }

  /** Returns the version of the first migration that has not run, or 0. */
  public static int readPendingVersion(Connection connection) throws SQLException {
    return Sql.queryInt(
        connection, "SELECT min(version) FROM rowship.migration WHERE applied_at IS NULL");
  }

  static Migration readMigration(Connection connection, int version) throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT encoded FROM rowship.migration WHERE version = ?",
        row -> Json.decode(row.getBytes(1), Migration.class),
        version);
  }

  static int readId(Connection connection, int version) throws SQLException {
    return version == 0 ? 0 : readMigration(connection, version).id();
  }

  static void insertMigration(Connection connection, Migration migration) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.migration VALUES (?, ?)",
        migration.version(),
        Json.encode(migration));
  }

  static void markApplied(Connection connection, int version) throws SQLException {
    Sql.update(
        connection, "UPDATE rowship.migration SET applied_at = now() WHERE version = ?", version);
    Sql.update(
        connection,
        "INSERT INTO rowship.schema_version (version) SELECT ? FROM rowship.local_state WHERE has_rows",
        version);
    clearFailure(connection);
  }

  /** Returns the last known origins of this office and the offices behind it. */
  static Set<Long> readRunningOrigins(Connection connection) throws SQLException {
    return Set.copyOf(
        Sql.queryLongs(
            connection,
            "SELECT rowship.get_origin() UNION SELECT unnest(origins) FROM rowship.descendant_origin JOIN rowship.office ON id = child_id AND parent_id = rowship.get_office_id()"));
  }

  static void recordRunningOrigins(Connection connection, int childId, Set<Long> origins)
      throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.descendant_origin VALUES (?, ?) ON CONFLICT (child_id) DO UPDATE SET origins = excluded.origins",
        childId,
        origins.stream().mapToLong(Long::longValue).toArray());
  }

  static void recordRemovalDelay(Connection connection, int version, String cause)
      throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.removal_delay VALUES (true, ?, ?) ON CONFLICT (is_singleton) DO UPDATE SET version = excluded.version, cause = excluded.cause",
        version,
        cause);
  }

  /** Returns why the next migration has not run or, for a {@link TableDrain}, been issued. */
  public static List<String> readDelays(Connection connection) throws SQLException {
    return Sql.queryStrings(
        connection,
        "SELECT cause FROM rowship.migration_failure UNION ALL SELECT failure FROM rowship.index_build WHERE failure IS NOT NULL UNION ALL SELECT cause FROM rowship.removal_delay WHERE version = (SELECT max(version) FROM rowship.migration)");
  }

  static void clearFailure(Connection connection) throws SQLException {
    Sql.execute(connection, "DELETE FROM rowship.migration_failure");
  }

  public static @Nullable String readFailure(Connection connection) throws SQLException {
    return Sql.queryString(connection, "SELECT max(cause) FROM rowship.migration_failure");
  }

  static boolean needsBackfill(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection, "SELECT EXISTS (SELECT FROM rowship.migration_failure WHERE needs_backfill)");
  }

  static void setNeedsBackfill(Connection connection, boolean needsBackfill) throws SQLException {
    Sql.update(
        connection, "UPDATE rowship.migration_failure SET needs_backfill = ?", needsBackfill);
  }

  /**
   * Makes {@code cause} the reason that blocked channels report. Returns whether it is a new one.
   */
  static boolean recordFailure(Connection connection, String cause) throws SQLException {
    if (cause.equals(readFailure(connection))) {
      return false;
    }
    Sql.update(
        connection,
        "DELETE FROM rowship.migration_failure; INSERT INTO rowship.migration_failure VALUES (?); INSERT INTO rowship.catalog_change DEFAULT VALUES",
        cause);
    return true;
  }
}

package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersionStep;

/**
 * Decides whether a snapshot may be merged before the migrations that an office has received and
 * not run. That is needed if it holds the backfill for a new constraint, and possible if those
 * migrations leave the schema versions of the users' tables as they are.
 */
public final class PendingMigrations {
  private static final String REFUSAL =
      "a migration has not run here yet; see 'rowship schema list'";

  /** The steps of {@code rowship.schema_version}, whose columns never change, by their result. */
  private final Map<Integer, SchemaVersionStep> stepsByLaterSchemaVersionId = new HashMap<>();

  private PendingMigrations() {}

  /** Throws {@link SQLException} if a merge must wait for the migrations. */
  public static PendingMigrations admitMerge(Connection connection) throws SQLException {
    PendingMigrations pending = new PendingMigrations();
    int firstVersion = MigrationStore.readPendingVersion(connection);
    if (firstVersion == 0) {
      return pending;
    } else if (!MigrationStore.needsBackfill(connection)) {
      // A merge that fails late would keep the migration from getting its locks.
      throw new SQLException(REFUSAL);
    }
    int lastVersion = MigrationStore.readLastVersion(connection);
    for (int version = firstVersion; version <= lastVersion; version++) {
      pending.addMigration(MigrationStore.readMigration(connection, version));
    }
    return pending;
  }

  /**
   * Gives the rows that record the pending migrations the schema version that this office has now.
   */
  public List<Change> downgradeChanges(List<Change> changes) {
    return stepsByLaterSchemaVersionId.isEmpty()
        ? changes
        : changes.stream().map(this::downgradeChange).toList();
  }

  /** Returns whether a snapshot needs one of the pending migrations. */
  static boolean hasColumnChanges(Connection connection) throws SQLException {
    return Sql.query(
            connection,
            "SELECT encoded FROM rowship.migration WHERE applied_at IS NULL",
            row -> Json.decode(row.getBytes(1), Migration.class).changesColumns())
        .contains(true);
  }

  private void addMigration(Migration migration) throws SQLException {
    if (migration.changesColumns()) {
      throw new SQLException(
          "%s; the snapshot cannot precede migration %d, which changes columns or tables"
              .formatted(REFUSAL, migration.version()));
    }
    migration
        .steps()
        .forEach(step -> stepsByLaterSchemaVersionId.put(step.toSchemaVersionId(), step));
  }

  private Change downgradeChange(Change change) {
    SchemaVersionStep step = stepsByLaterSchemaVersionId.get(change.schemaVersionId());
    return step == null
        ? change
        : downgradeChange(
            new Change(
                change.key(),
                step.fromSchemaVersionId(),
                change.values(),
                change.stamp(),
                change.base()));
  }
}

package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.coordination.adoption.DroppedValues;
import org.rowship.coordination.adoption.RowStaging;
import org.rowship.core.change.Change;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.replication.snapshot.FirstCopyGuard;
import org.rowship.storage.catalog.CaptureTriggers;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.DdlGuard;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.SchemaVersionHistory;
import org.rowship.storage.catalog.SchemaVersionStep;
import org.rowship.storage.catalog.SerialColumns;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableInstaller;
import org.rowship.storage.catalog.TableRemover;

/** Makes one schema change at one office. The caller commits or closes the connection. */
final class MigrationTransaction {

  /** Below PostgreSQL's default deadlock_timeout, so that an application is not the victim. */
  private static final int LOCK_TIMEOUT_MILLIS = 400;

  private final Connection connection;
  private final int officeId;
  private final Catalog catalog;

  MigrationTransaction(Connection connection, int officeId) throws SQLException {
    this.connection = connection;
    this.officeId = officeId;
    connection.setAutoCommit(false);
    limitLockWaits();
    // The lock excludes other migrations, and snapshots to which a rewritten table would look
    // empty.
    Sql.execute(
        connection,
        "LOCK TABLE rowship.migration_column; SELECT rowship.record_migration_columns()");
    catalog = CatalogReader.readCatalog(connection);
  }

  /** Runs a migration that the head office has committed. */
  void replayMigration(Migration migration) throws SQLException {
    // The script must see the tables' own row security, and can change it.
    FirstCopyGuard.removePolicies(connection);
    for (SchemaVersionStep step : migration.steps()) {
      if (!step.droppedColumns().isEmpty()) {
        DiscardedValues.saveColumns(
            connection,
            migration,
            catalog.getTable(step.tableId()),
            step.droppedColumns(),
            officeId);
      }
    }
    List<SchemaVersionStep> steps =
        applyChange(migration.change(), migration.version(), migration.id(), true);
    if (!Json.MAPPER.valueToTree(steps).equals(Json.MAPPER.valueToTree(migration.steps()))) {
      throw new IllegalArgumentException(
          "its effect differs from that at the head office; an office must be installed with the schema that 'rowship init' saw");
    }
    if (!LocalState.hasRows(connection)) {
      FirstCopyGuard.installPolicies(connection);
    }
    MigrationStore.markApplied(connection, migration.version());
  }

  /** Returns the conversions of the tables whose schema versions have changed. */
  List<SchemaVersionStep> applyChange(
      SchemaChange change, int version, int migrationId, boolean allowsConstraints)
      throws SQLException {
    List<TableDefinition> snapshots = new ArrayList<>();
    for (Table table : catalog.getTables()) {
      if (table.id() == Change.MIGRATION_TABLE_ID
          || (!table.isInternal() && !change.script().isEmpty())) {
        snapshots.add(TableDefinition.read(connection, table));
      }
    }
    List<Long> earlierOids =
        Sql.query(
            connection,
            "SELECT rowship.get_table_tree(relation)::int8 FROM rowship.replicated_table",
            row -> row.getLong(1));
    if (!change.script().isEmpty()) {
      ScriptRunner.runScript(connection, change);
      limitLockWaits();
    }
    Catalog changed = CatalogReader.readCatalog(connection);
    List<SchemaVersionStep> steps = new ArrayList<>();
    for (TableDefinition before : snapshots) {
      if (changed.getTables().stream().noneMatch(table -> table.id() == before.table().id())) {
        throw new IllegalArgumentException(
            "the migration drops " + before.table().name() + "; run 'rowship table remove' first");
      }
      TableDefinition after =
          TableDefinition.read(connection, changed.getTable(before.table().id()));
      StepPlanner planner = new StepPlanner(connection, before, after, change.script());
      planner.checkStructure();
      planner.checkTokenCondition();
      planner.checkNewPartitions(earlierOids);
      if (!allowsConstraints) {
        planner.checkConstraints();
      }
      Table table = after.table();
      if (planner.changesSchemaVersion() || table.id() == Change.MIGRATION_TABLE_ID) {
        table = renewSchemaVersion(table, migrationId);
        SchemaVersionStep step = planner.planStep(table.schemaVersion());
        DroppedValues.saveValues(connection, catalog, step, version);
        SchemaVersionHistory.recordStep(connection, step);
        StoredSchemaVersions.convertStoredState(connection, step, table.schemaVersion(), version);
        steps.add(step);
      }
      SerialColumns.adaptColumns(connection, table.name());
      DdlGuard.checkTable(connection, table.name());
      if (table.schemaVersion().id() != before.table().schemaVersion().id()
          || !after.definition().equals(before.definition())) {
        CaptureTriggers.install(connection, table, officeId);
      }
    }
    changeTableSet(change, version, migrationId);
    DdlGuard.recordDefinitions(connection);
    Sql.execute(
        connection,
        "DELETE FROM rowship.migration_column; INSERT INTO rowship.catalog_change DEFAULT VALUES");
    return steps;
  }

  private void changeTableSet(SchemaChange change, int version, int migrationId)
      throws SQLException {
    for (String configuredName : change.removedTables()) {
      String name = TableInstaller.resolveName(connection, configuredName);
      Table table =
          catalog.getTables().stream()
              .filter(candidate -> candidate.name().equals(name) && !candidate.isInternal())
              .findFirst()
              .orElseThrow(
                  () -> new IllegalArgumentException("table " + name + " is not replicated"));
      DiscardedValues.saveLosers(connection, version, table, officeId);
      RowStaging.restoreRows(connection, catalog, table);
      TableRemover.removeTable(connection, table);
    }
    for (TableConfig config : change.addedTables()) {
      TableInstaller.addTable(connection, config, migrationId);
    }
  }

  /**
   * A schema version's ID includes the migration's, since a dropped column can return with the same
   * name.
   */
  private Table renewSchemaVersion(Table table, int migrationId) throws SQLException {
    Sql.update(
        connection,
        "UPDATE rowship.replicated_table SET migration_id = ? WHERE table_id = ?",
        migrationId,
        table.id());
    return CatalogReader.readCatalog(connection).getTable(table.id());
  }

  private void limitLockWaits() throws SQLException {
    // PostgreSQL cancels a blocking autovacuum only at the waiter's deadlock check.
    Sql.execute(
        connection,
        "SET LOCAL deadlock_timeout = 1; SET LOCAL lock_timeout = " + LOCK_TIMEOUT_MILLIS);
  }
}

package org.rowship.coordination.migration;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.rowship.coordination.adoption.DroppedValues;
import org.rowship.coordination.adoption.PendingPublications;
import org.rowship.coordination.adoption.RowStaging;
import org.rowship.core.change.Change;
import org.rowship.core.expiry.ExpiredKeys;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.database.SqlTokens;
import org.rowship.replication.exchange.ShadowCleaner;
import org.rowship.replication.snapshot.FirstCopyGuard;
import org.rowship.storage.catalog.AgentRole;
import org.rowship.storage.catalog.CaptureTriggers;
import org.rowship.storage.catalog.CascadeTriggers;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.DdlGuard;
import org.rowship.storage.catalog.IndexFunctions;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.LockBackoff;
import org.rowship.storage.catalog.OfficeReleases;
import org.rowship.storage.catalog.RelaxedChecks;
import org.rowship.storage.catalog.SchemaVersionHistory;
import org.rowship.storage.catalog.SchemaVersionStep;
import org.rowship.storage.catalog.SequenceModes;
import org.rowship.storage.catalog.SerialColumns;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableInstaller;
import org.rowship.storage.catalog.TableReader;
import org.rowship.storage.catalog.TableRemover;
import org.rowship.storage.catalog.WriteRefusal;
import org.rowship.storage.catalog.WriterStore;
import org.rowship.storage.store.VisibleVersionVector;

/** Makes one schema change at one office. The caller commits or closes the connection. */
final class MigrationTransaction {
  private static final String NOT_IN_PREREQUISITE_STATE = "55000";
  private static final String FOREIGN_KEY_VIOLATION = "23503";

  /**
   * A script without these words and NOT NULL has the same effect on a table whose checks stay
   * relaxed.
   */
  private static final ImmutableSet<String> RELAXED_CHECK_WORDS =
      ImmutableSet.of("partition", "like", "inherits", "identity", "primary", "validate");

  private final Connection connection;
  private final int officeId;
  private final LockBackoff backoff;
  private final Catalog catalog;
  private final RewriteGuard rewriteGuard;
  private final Map<Integer, ConstraintNames.Effect> constraintEffects = new TreeMap<>();
  private final List<Table> addedTables = new ArrayList<>();
  private final Map<Integer, ExpiredKeys> expiredKeysByTableId = new TreeMap<>();

  /**
   * The result of a change at the head office.
   *
   * @param change has the script that the other offices run
   * @param seen the changes that the head office had applied or saved before it
   */
  record Effect(
      SchemaChange change,
      List<String> notices,
      List<SchemaVersionStep> steps,
      VersionVector seen,
      @Nullable Map<Integer, ConstraintNames.Effect> constraintEffects) {}

  MigrationTransaction(Connection connection, int officeId, LockBackoff backoff)
      throws SQLException {
    this.connection = connection;
    this.officeId = officeId;
    this.backoff = backoff;
    // The driver would not notice that a script has run DEALLOCATE ALL.
    connection.unwrap(PGConnection.class).setPrepareThreshold(0);
    connection.setAutoCommit(false);
    backoff.limitLockWaits(connection);
    // The lock excludes other migrations, and MVCC snapshots to which a rewritten table would look
    // empty. The row tells the DDL guard that a migration runs.
    Sql.execute(
        connection,
        "LOCK TABLE rowship.migration_column; INSERT INTO rowship.migration_column VALUES (0, 0)");
    // They name columns that the migration may change.
    ShadowCleaner.disableTriggers(connection);
    catalog = CatalogReader.readCatalog(connection);
    rewriteGuard = new RewriteGuard(connection);
  }

  /** Returns the tables as they were before the change. */
  Catalog getCatalog() {
    return catalog;
  }

  /**
   * Runs a migration that the head office has committed. For {@code outdatedTables}, see {@link
   * RemovedRows}.
   */
  void replayMigration(
      Migration migration,
      ViolationPolicy policy,
      FirstRunProof firstRunProof,
      List<Table> outdatedTables)
      throws SQLException {
    DiscardedValues.saveUnseenValues(connection, migration, catalog, officeId);
    for (Table table : outdatedTables) {
      FirstCopyGuard.removePolicies(connection, List.of(table));
      RemovedRows.replaceRows(connection, migration, table);
    }
    List<TableCopy> copies =
        TriggeredEvictions.runUpdate(
            connection, catalog, () -> updateSchema(migration, policy, firstRunProof));
    for (SchemaVersionStep step : migration.steps()) {
      AddedColumns.correctValues(connection, step);
    }
    if (!copies.isEmpty()) {
      MovedRowGuard.installChecks(connection);
    }
    if (!LocalState.hasRows(connection)) {
      MaterializedViews.refreshViews(connection, false);
    } else if (!copies.isEmpty()) {
      MaterializedViews.refreshOrClearViews(connection);
    }
    DiscardedValues.recordDiscardedColumns(connection, migration, catalog);
    finishChange();
    MigrationStore.markApplied(connection, migration.version());
  }

  /** Returns the copies whose rows it has put back. It can run again after a rollback. */
  private List<TableCopy> updateSchema(
      Migration migration, ViolationPolicy policy, FirstRunProof firstRunProof)
      throws SQLException {
    addedTables.clear();
    TableCopy.Attempt reproduction =
        currentCopies -> reproduceChange(migration, migration.change(), currentCopies);
    List<TableCopy> copies = List.of();
    if (IndexBuilds.isQueued(connection, migration)) {
      reproduceChange(migration, migration.change().withScript(""), copies);
      IndexBuilds.insertBuild(connection, migration);
    } else if (migration.change().script().isEmpty()) {
      reproduction.run(copies);
    } else if (policy != ViolationPolicy.FAIL) {
      copies =
          TableCopy.runOnEmptiedTables(
              connection, catalog, migration.change().script(), List.of(), reproduction);
    } else {
      copies =
          TableCopy.runOnEmptiedDefaultPartitions(
              connection, catalog, migration.change().script(), reproduction);
    }
    for (Table table : addedTables) {
      if (!LocalState.hasRows(connection)) {
        // A first copy needs empty tables.
        RowStaging.moveRows(connection, table);
      } else if (AddedTables.hasRows(connection, table)
          && (!table.writers().admitsOffice(officeId)
              || !firstRunProof.isFirstRun(connection, migration))) {
        // Deferred rows rank below those of the writers.
        PendingPublications.deferRows(connection, table, migration.version());
      } else {
        TableInstaller.publishRows(connection, table.schemaVersion());
      }
    }
    if (policy == ViolationPolicy.DEFER) {
      DeferredConstraints.deferConstraints(connection, copies, migration.version());
    } else {
      admitRows(copies, true);
    }
    return copies;
  }

  /** Creates the {@link DeferredConstraints}. {@code policy} is not {@code DEFER}. */
  void createDeferredConstraints(ViolationPolicy policy) throws SQLException {
    if (policy == ViolationPolicy.ADMIT) {
      TriggeredEvictions.runUpdate(
          connection,
          catalog,
          () -> {
            List<TableCopy> copies =
                TableCopy.runOnEmptiedTables(connection, catalog, "", List.of(), unused -> {});
            admitRows(copies, true);
            return copies;
          });
    } else {
      DeferredConstraints.createConstraints(connection);
    }
    finishChange();
  }

  private static boolean canActOnRelaxedCheck(String script) {
    List<String> words = new SqlTokens(script).listValues();
    return !Collections.disjoint(words, RELAXED_CHECK_WORDS)
        || Collections.indexOfSubList(words, List.of("not", "null")) >= 0;
  }

  private static void admitRows(List<TableCopy> copies, boolean evictsDuplicates)
      throws SQLException {
    for (TableCopy copy : copies) {
      copy.admitRows(evictsDuplicates);
    }
  }

  /**
   * Makes {@code change} at the head office. Only here is a script refused for its text, because no
   * other office could remove that cause.
   *
   * @param activation if not null, it names a built index, and runs here instead of the script
   */
  Effect issueChange(
      SchemaChange request,
      @Nullable String activation,
      int version,
      int migrationId,
      boolean allowsConstraints)
      throws SQLException {
    TokenConditions conditions = new TokenConditions(connection);
    detachPartition(request, version, null);
    Savepoint start = connection.setSavepoint();
    // A block or a query must see the violating rows, so the checks then stay relaxed.
    boolean takesRows = activation == null && !StatementKind.hasQueries(request.script());
    Set<Integer> relaxedTableIds = new TreeSet<>();
    if (!takesRows) {
      RelaxedChecks.readChecks(connection).forEach(check -> relaxedTableIds.add(check.tableId()));
    }
    List<TableCopy> copies =
        takesRows ? TableCopy.takeViolatingRows(connection, catalog, request.script()) : List.of();
    SchemaChange executed = activation == null ? request : request.withScript(activation);
    AtomicReference<ScriptChecks.Result> result =
        new AtomicReference<>(new ScriptChecks.Result("", List.of()));
    Sql.Action execution = () -> result.set(ScriptRunner.runCheckedScript(connection, executed));
    List<TableDefinition> definitions;
    try {
      definitions = runScript(request, execution);
    } catch (SQLException e) {
      if (copies.isEmpty() || !SqlStates.hasState(e, FOREIGN_KEY_VIOLATION)) {
        throw e;
      } else if (canActOnRelaxedCheck(request.script())) {
        throw new IllegalArgumentException(
            e.getMessage()
                + "; if that parent exists, it violates a relaxed check and is absent during this script, so add the foreign key in a migration of its own",
            e);
      }
      // The missing parent can be one of the copied rows.
      connection.rollback(start);
      copies = List.of();
      definitions = runScript(request, execution);
    }
    connection.releaseSavepoint(start);
    ScriptChecks.Result accepted = requireNonNull(result.get());
    SchemaChange change = activation == null ? request.withScript(accepted.script()) : request;
    if (activation == null && !relaxedTableIds.isEmpty() && canActOnRelaxedCheck(change.script())) {
      for (int tableId : AlteredTables.findAlteredIds(connection)) {
        if (relaxedTableIds.contains(tableId)) {
          throw new IllegalArgumentException(
              "%s has a relaxed check, which this script's DDL could miss; correct the rows that violate it, or write that DDL as a migration without blocks, calls, queries and DML"
                  .formatted(catalog.getTable(tableId).name()));
        }
      }
    }
    if (!change.script().isEmpty()) {
      conditions.checkConditions(connection);
    }
    // The altered tables are locked, and the migration has not written its own entries, which
    // other offices can apply only after it.
    VersionVector seen = VisibleVersionVector.readVersionVector(connection);
    List<SchemaVersionStep> steps =
        adaptTables(definitions, change, version, migrationId, allowsConstraints, null);
    admitRows(copies, false);
    if (!copies.isEmpty()) {
      MaterializedViews.refreshViews(connection, true);
    }
    for (SchemaVersionStep step : steps) {
      AddedColumns.correctValues(connection, step);
    }
    changeTableSet(change, version, migrationId);
    for (Table table : addedTables) {
      TableInstaller.publishRows(connection, table.schemaVersion());
    }
    // Format 4 deletes its own rows that violate a new check, and counts on the head office to have
    // replaced them. Without the effects, it first asks the head office, which refuses.
    boolean omitsEffects = allowsConstraints && OfficeReleases.hasActiveOffice(connection, 4);
    return new Effect(
        change, accepted.notices(), steps, seen, omitsEffects ? null : constraintEffects);
  }

  /** Completes a migration of the {@link IndexBuilds}. {@code activation} names its built index. */
  void activateIndex(Migration migration, String activation) throws SQLException {
    SchemaChange change = migration.change();
    List<TableDefinition> definitions =
        runScript(
            change,
            () -> {
              ConstraintNames.prepareNames(connection, catalog, migration);
              ScriptRunner.runScript(connection, change.withScript(activation), List.of());
            });
    // The migration's own transaction has renewed the schema version of that table.
    definitions.removeIf(definition -> definition.table().id() == Change.MIGRATION_TABLE_ID);
    adaptTables(definitions, change, migration.version(), migration.id(), true, migration);
    finishChange();
  }

  private void reproduceChange(Migration migration, SchemaChange change, List<TableCopy> copies)
      throws SQLException {
    detachPartition(change, migration.version(), migration);
    List<TableDefinition> definitions = runScript(change, () -> replayScript(migration, copies));
    List<SchemaVersionStep> steps =
        adaptTables(definitions, change, migration.version(), migration.id(), true, migration);
    if (!Json.MAPPER.valueToTree(steps).equals(Json.MAPPER.valueToTree(migration.steps()))) {
      throw new IllegalArgumentException(
          "its effect differs from that at the head office; an office must be installed with the schema that 'rowship init' saw");
    }
    AddedTables.importSequenceModes(connection, migration);
    changeTableSet(change, migration.version(), migration.id());
    if (migration.addedTableDigests() != null) {
      AddedTables.checkDigests(connection, change.addedTables(), migration.addedTableDigests());
    }
  }

  /** Starts the expiry in {@code change}, if any. {@code replayed} is null at the head office. */
  private void detachPartition(SchemaChange change, int version, @Nullable Migration replayed)
      throws SQLException {
    PartitionExpiry expiry = change.expiry();
    if (expiry == null) {
      return;
    }
    Table table =
        new PartitionDetacher(connection, expiry).detachPartition(catalog, replayed != null);
    ExpiredKeys expiredKeys;
    if (replayed == null) {
      expiredKeys = new PartitionBounds(connection, table.schemaVersion()).readExpiredKeys(version);
      DetachedPartition.insertEntry(connection, version, table, expiry.partitionName(), false);
    } else {
      expiredKeys = requireNonNull(replayed.findExpiredKeys());
      DetachedPartition.insertReplayedEntry(connection, replayed, table, officeId);
    }
    expiredKeysByTableId.put(table.id(), expiredKeys);
  }

  private void replayScript(Migration migration, List<TableCopy> copies) throws SQLException {
    SchemaChange change = migration.change();
    ConstraintNames.prepareNames(connection, catalog, migration);
    ScriptRunner.runScript(connection, change, copies);
    if (migration.newPartitions() != null) {
      String correction = NewPartitions.buildCorrection(connection, migration.newPartitions());
      if (!correction.isEmpty()) {
        ScriptRunner.runScript(
            connection,
            SchemaChange.ofScript(change.description(), correction, change.role()),
            copies);
      }
    }
  }

  /**
   * Returns the conversions of the tables whose schema versions have changed. {@code replayed} is
   * null at the head office.
   */
  private List<SchemaVersionStep> adaptTables(
      List<TableDefinition> definitions,
      SchemaChange change,
      int version,
      int migrationId,
      boolean allowsConstraints,
      @Nullable Migration replayed)
      throws SQLException {
    // The replica role turns off the DDL guard, which has nothing to record in Rowship's own DDL.
    Sql.execute(connection, "SET LOCAL session_replication_role = replica");
    List<SchemaVersionStep> steps = new ArrayList<>();
    for (TableDefinition before : definitions) {
      Table table = TableReader.findTable(connection, before.table().id());
      if (table == null) {
        throw new IllegalArgumentException(
            "the migration drops "
                + before.table().name()
                + "; run 'rowship table remove' first, and 'rowship wait' if that had --allow-offline");
      }
      IndexFunctions.pinSearchPath(connection, table.name());
      TableDefinition after = TableDefinition.read(connection, table);
      StepPlanner planner = new StepPlanner(connection, before, after, change.script());
      planner.checkStructure();
      if (replayed == null) {
        planner.checkConversions();
      }
      planner.checkNewPartitions();
      if (!table.isInternal()) {
        compareConstraints(before, after, replayed);
      }
      if (!allowsConstraints) {
        planner.checkConstraints();
      }
      ExpiredKeys expiredKeys = expiredKeysByTableId.get(table.id());
      if (expiredKeys != null) {
        new ExpiredState(connection, table.schemaVersion(), expiredKeys).deleteConflicts();
      }
      if (planner.changesSchemaVersion()
          || expiredKeys != null
          || table.id() == Change.MIGRATION_TABLE_ID) {
        table = renewSchemaVersion(table, migrationId);
        SchemaVersionStep step = planner.planStep(table.schemaVersion(), expiredKeys, replayed);
        DroppedValues.saveValues(connection, catalog, step, version);
        DiscardedLosers.saveColumns(
            connection, version, table.schemaVersion(), step.droppedColumns(), replayed == null);
        SchemaVersionHistory.recordStep(connection, step);
        WriterStore.recordEarlierWriters(connection, before.table());
        StoredSchemaVersions.convertStoredState(connection, step, table.schemaVersion());
        steps.add(step);
      }
      SerialColumns.adaptColumns(connection, table.name());
      DdlGuard.checkTable(connection, table.name());
      if (table.schemaVersion().id() != before.table().schemaVersion().id()
          || !after.definition().equals(before.definition())) {
        CaptureTriggers.install(connection, table, officeId);
        AgentRole.grantAccess(connection, table.name());
      }
    }
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
    return steps;
  }

  private void compareConstraints(
      TableDefinition before, TableDefinition after, @Nullable Migration replayed)
      throws SQLException {
    Table table = after.table();
    List<ConstraintNames.Entry> earlier = before.namedObjects();
    if (replayed == null) {
      constraintEffects.put(table.id(), ConstraintNames.Effect.of(earlier, after.namedObjects()));
    } else if (replayed.constraintEffects() != null) {
      ConstraintNames.Effect noEffect = ConstraintNames.Effect.of(earlier, earlier);
      new ConstraintNames(connection, table.name())
          .checkEffect(earlier, replayed.constraintEffects().getOrDefault(table.id(), noEffect));
    }
  }

  /** See {@link DetachedPartition}. It changes no replicated table's definition. */
  void completeExpiry() throws SQLException {
    DetachedPartition.completeExpiry(connection, catalog, officeId);
    Sql.execute(connection, "DELETE FROM rowship.migration_column");
  }

  /** Puts the altered and added tables under the guards again, and returns them. */
  List<Table> finishChange() throws SQLException {
    CascadeTriggers.replaceOutdatedTriggers(connection);
    MovedRowGuard.removeNewCopies(connection);
    List<Table> tables = new ArrayList<>();
    for (int tableId : AlteredTables.findAlteredIds(connection)) {
      Table table = TableReader.readTable(connection, tableId);
      DdlGuard.recordDefinition(connection, table);
      tables.add(table);
    }
    SequenceModes.assignChangedModes(connection, tables);
    if (!LocalState.hasRows(connection)) {
      FirstCopyGuard.installPolicies(connection, tables);
    }
    Sql.execute(
        connection,
        "DELETE FROM rowship.migration_column; INSERT INTO rowship.catalog_change DEFAULT VALUES");
    rewriteGuard.protectReaders(backoff);
    return tables;
  }

  /**
   * Returns the earlier definitions of the tables that the script has altered. They must be read
   * first, so the script runs again if it has altered a table that was not predicted.
   */
  private List<TableDefinition> runScript(SchemaChange change, Sql.Action execution)
      throws SQLException {
    TableDefinition migrationTable =
        TableDefinition.read(connection, catalog.getTable(Change.MIGRATION_TABLE_ID));
    if (change.script().isEmpty()) {
      List<TableDefinition> definitions = new ArrayList<>(List.of(migrationTable));
      definitions.addAll(replaceWriters(change.writerChange()));
      for (int tableId : expiredKeysByTableId.keySet()) {
        definitions.add(TableDefinition.read(connection, catalog.getTable(tableId)));
      }
      return definitions;
    }
    boolean hasRows = LocalState.hasRows(connection);
    Set<Integer> tableIds = new TreeSet<>(AlteredTables.predictIds(connection, change.script()));
    for (Savepoint start = connection.setSavepoint(); ; connection.rollback(start)) {
      List<TableDefinition> definitions = new ArrayList<>(List.of(migrationTable));
      for (int tableId : tableIds) {
        definitions.add(TableDefinition.read(connection, catalog.getTable(tableId)));
      }
      // The script must see the tables' own row security, and can change it.
      FirstCopyGuard.removePolicies(
          connection, definitions.stream().map(TableDefinition::table).toList());
      try {
        execution.run();
      } catch (SQLException e) {
        // The guard has refused a table that the script reads without naming it.
        if (!hasRows
            && SqlStates.hasState(e, NOT_IN_PREREQUISITE_STATE)
            && tableIds.addAll(catalog.getUserTables().stream().map(Table::id).toList())) {
          continue;
        }
        throw e;
      }
      backoff.limitLockWaits(connection);
      if (!tableIds.addAll(AlteredTables.findAlteredIds(connection))) {
        connection.releaseSavepoint(start);
        return definitions;
      }
    }
  }

  /** Returns the earlier definitions of the tables. */
  private List<TableDefinition> replaceWriters(SchemaChange.@Nullable WriterChange change)
      throws SQLException {
    List<TableDefinition> definitions = new ArrayList<>();
    if (change != null) {
      for (Table table : SchemaChange.findTables(connection, catalog, change.tables())) {
        definitions.add(TableDefinition.read(connection, table));
        WriterStore.updateWriters(connection, table.id(), change.writers());
      }
    }
    return definitions;
  }

  private void changeTableSet(SchemaChange change, int version, int migrationId)
      throws SQLException {
    for (Table table : change.findRemovedTables(connection, catalog)) {
      DiscardedLosers.saveRows(connection, version, table);
      FirstCopyGuard.removePolicies(connection, List.of(table));
      RemovedRows.removeStagedRows(connection, catalog, table, version, change.isForcedRemoval());
      TableRemover.removeTable(connection, table);
    }
    SchemaChange.Drain drain = change.drain();
    if (drain != null) {
      for (Table table : SchemaChange.findTables(connection, catalog, drain.tables())) {
        WriteRefusal.setEnabled(connection, table.name(), !drain.isCanceled());
      }
    }
    for (TableConfig config : change.addedTables()) {
      addedTables.add(TableInstaller.addTable(connection, config, migrationId));
    }
  }

  /** The ID includes the migration's, since a dropped column can return with the same name. */
  private Table renewSchemaVersion(Table table, int migrationId) throws SQLException {
    Sql.update(
        connection,
        "UPDATE rowship.replicated_table SET migration_id = ? WHERE table_id = ?",
        migrationId,
        table.id());
    return TableReader.readTable(connection, table.id());
  }
}

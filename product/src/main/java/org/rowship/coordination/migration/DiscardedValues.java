package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.DiscardedColumns;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.SchemaVersionHistory;
import org.rowship.storage.catalog.SchemaVersionStep;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.DiscardedEntries;
import org.rowship.storage.store.RowJson;
import org.rowship.storage.store.StoredChanges;

/**
 * Keeps what a migration discards if the head office had not seen it. An office saves its own
 * values and its descendants', since those may be retired or lose their disks.
 */
final class DiscardedValues {
  static final String SUBTREE_IDS =
      """
      WITH RECURSIVE subtree (id) AS (SELECT ?::int UNION SELECT o.id FROM subtree s JOIN rowship.office o ON o.parent_id = s.id)
      TABLE subtree""";

  private DiscardedValues() {}

  static void saveUnseenValues(
      Connection connection, Migration migration, Catalog catalog, int officeId)
      throws SQLException {
    for (SchemaVersionStep step : migration.steps()) {
      if (!step.droppedColumns().isEmpty()) {
        Table table = catalog.getTable(step.tableId());
        saveColumns(connection, migration, table, table.name(), step.droppedColumns(), officeId);
        DiscardedLosers.saveUnseenColumns(connection, migration, table, step.droppedColumns());
      }
    }
    for (Table table : migration.change().findRemovedTables(connection, catalog)) {
      saveRows(connection, migration, table, table.name(), officeId);
      saveDeletes(connection, migration, table, key -> true, officeId);
    }
  }

  /** Returns whether this office would save the values of one of {@code changes}. */
  static boolean hasOwnChanges(Connection connection, VersionVector changes, int officeId)
      throws SQLException {
    List<Integer> officeIds = Sql.queryInts(connection, SUBTREE_IDS, officeId);
    return !changes
        .filterOrigins(origin -> officeIds.contains(ChangeId.getOfficeId(origin)))
        .isEmpty();
  }

  /** {@code relationName} is {@code table} or a partition that was detached from it. */
  static void saveRows(
      Connection connection, Migration migration, Table table, String relationName, int officeId)
      throws SQLException {
    List<String> names = table.schemaVersion().getColumns().stream().map(Column::name).toList();
    saveColumns(connection, migration, table, relationName, names, officeId);
  }

  /** Records what {@code LateValues} needs for the changes that arrive after the migration. */
  static void recordDiscardedColumns(Connection connection, Migration migration, Catalog catalog)
      throws SQLException {
    for (SchemaVersionStep step : migration.steps()) {
      if (!step.droppedColumns().isEmpty()) {
        recordColumns(
            connection, migration, catalog.getTable(step.tableId()), step.droppedColumns());
      } else if (step.expiredKeys() != null) {
        recordColumns(connection, migration, catalog.getTable(step.tableId()), null);
      }
    }
    for (Table table : migration.change().findRemovedTables(connection, catalog)) {
      recordColumns(connection, migration, table, null);
    }
  }

  private static void recordColumns(
      Connection connection, Migration migration, Table table, @Nullable List<String> droppedNames)
      throws SQLException {
    SchemaVersion schemaVersion = table.schemaVersion();
    SchemaVersionHistory.recordDiscardedColumns(
        connection,
        schemaVersion.id(),
        new DiscardedColumns(
            migration.version(),
            table.name(),
            schemaVersion.keyColumns(),
            schemaVersion.valueColumns(),
            droppedNames,
            migration.headVersionVector()));
  }

  static void saveDeletes(
      Connection connection,
      Migration migration,
      Table table,
      Predicate<RowKey> isDiscarded,
      int officeId)
      throws SQLException {
    SchemaVersion schemaVersion = table.schemaVersion();
    Sql.forEachRow(
        connection,
        "SELECT %s FROM %s t WHERE t.origin >> 48 IN (%s) AND %s"
            .formatted(
                StoredChanges.getTombstoneStampRecord(schemaVersion),
                new TombstoneTable(schemaVersion).getSubquery(),
                SUBTREE_IDS,
                StoredChanges.getUnknownCondition(
                    migration.headVersionVector(), "t.origin", "t.counter")),
        row -> {
          Change change = StoredChanges.readChange(row);
          if (change.isDelete() && !change.isNeverEdited() && isDiscarded.test(change.key())) {
            ChangeRelation relation =
                new ChangeRelation(List.of(change))
                    .withStamp()
                    .withKeyColumns(schemaVersion.keyColumns());
            DiscardedEntries.insertEntries(
                connection,
                migration.version(),
                schemaVersion,
                "SELECT %s, 'null'::jsonb, edited_at, origin FROM %s"
                    .formatted(new RowJson(schemaVersion).toKey(), relation.toSql()),
                relation.getParameters());
          }
        },
        officeId);
  }

  private static void saveColumns(
      Connection connection,
      Migration migration,
      Table table,
      String relationName,
      List<String> names,
      int officeId)
      throws SQLException {
    // The lock keeps applications from saving further values before the column is dropped.
    Sql.execute(connection, "LOCK TABLE " + relationName);
    String values =
        names.stream()
            .map(
                name ->
                    "rowship.convert_to_jsonb(t.%1$s) AS %1$s".formatted(Sql.quoteIdentifier(name)))
            .collect(Collectors.joining(", "));
    // A function takes at most 100 arguments, and IS NOT NULL examines a composite's fields.
    String hasValue =
        names.stream()
            .map(name -> "num_nonnulls(t.%s) = 1".formatted(Sql.quoteIdentifier(name)))
            .collect(Collectors.joining(" OR "));
    DiscardedEntries.insertEntries(
        connection,
        migration.version(),
        table.schemaVersion(),
        """
        SELECT (SELECT to_jsonb(k.*) FROM (SELECT %s) k), (SELECT to_jsonb(v.*) FROM (SELECT %s) v), t._edited_at, t._origin
        FROM %s t WHERE t._origin >> 48 IN (%s) AND (%s) AND %s"""
            .formatted(
                table.schemaVersion().joinKeyColumns("t.%s", ", "),
                values,
                relationName,
                SUBTREE_IDS,
                hasValue,
                StoredChanges.getUnknownCondition(
                    migration.headVersionVector(), "t._origin", "t._origin_counter")),
        officeId);
  }
}

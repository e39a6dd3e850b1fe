package org.rowship.coordination.migration;

import com.google.common.collect.ObjectArrays;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.SchemaVersionStep;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.RowJson;
import org.rowship.storage.store.StoredChanges;

/**
 * Keeps what a migration discards if the head office had not seen it. An office saves its own
 * values and its descendants', since those may be retired or lose their disks.
 */
final class DiscardedValues {
  /** The view {@code rowship.discarded_value} explains the additions to {@code row_key}. */
  private static final String INSERT =
      """
      INSERT INTO rowship.discarded_entry (version, table_id, table_name, row_key, row_values, edited_at)
      SELECT ?, ?, ?, row_key || marker || jsonb_strip_nulls(jsonb_build_object('_origin', nullif(origin >> 48, rowship.get_office_id()))),
        part, edited_at
      FROM (%s) entry (row_key, row_values, edited_at, origin), rowship.split_discarded_values(row_values)
      """;

  private static final String SUBTREE_IDS =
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
        saveColumns(connection, migration, table, step.droppedColumns(), officeId);
        DiscardedLosers.saveUnseenColumns(connection, migration, table, step.droppedColumns());
      }
    }
    for (Table table : migration.change().findRemovedTables(connection, catalog)) {
      List<String> names = table.schemaVersion().getColumns().stream().map(Column::name).toList();
      saveColumns(connection, migration, table, names, officeId);
      saveDeletes(connection, migration, table, officeId);
    }
  }

  /** {@code query} selects each entry's key, values, edit time and origin. */
  static void insertEntries(
      Connection connection, int version, SchemaVersion table, String query, Object... parameters)
      throws SQLException {
    Sql.update(
        connection,
        INSERT.formatted(query),
        ObjectArrays.concat(
            new Object[] {version, table.tableId(), table.tableName()}, parameters, Object.class));
  }

  private static void saveDeletes(
      Connection connection, Migration migration, Table table, int officeId) throws SQLException {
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
          if (change.isDelete()) {
            ChangeRelation relation =
                new ChangeRelation(List.of(change))
                    .withStamp()
                    .withKeyColumns(schemaVersion.keyColumns());
            insertEntries(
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
      Connection connection, Migration migration, Table table, List<String> names, int officeId)
      throws SQLException {
    // The lock keeps applications from saving further values before the column is dropped.
    Sql.execute(connection, "LOCK TABLE " + table.name());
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
    insertEntries(
        connection,
        migration.version(),
        table.schemaVersion(),
        """
        SELECT (SELECT to_jsonb(k.*) FROM (SELECT %s) k), (SELECT to_jsonb(v.*) FROM (SELECT %s) v), t._edited_at, t._origin
        FROM %s t WHERE t._origin >> 48 IN (%s) AND (%s) AND %s"""
            .formatted(
                table.schemaVersion().joinKeyColumns("t.%s", ", "),
                values,
                table.name(),
                SUBTREE_IDS,
                hasValue,
                StoredChanges.getUnknownCondition(
                    migration.headVersionVector(), "t._origin", "t._origin_counter")),
        officeId);
  }
}

package org.rowship.coordination.adoption;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.SchemaVersionStep;
import org.rowship.storage.store.ChangeRelation;

/**
 * Keeps the values that a migration drops from rows that are set aside. The office may not have its
 * first copy, and cannot write a replicated table then, so they wait in a local table.
 */
public final class DroppedValues {
  /** It selects wire types, because the migration may have dropped a column's own type. */
  private static final String INSERT =
      """
      INSERT INTO rowship.adopted_value
      SELECT ?, ?, ?, (SELECT to_jsonb(k.*) FROM (SELECT %s) k), dropped, edited_at
      FROM %s, LATERAL (SELECT jsonb_strip_nulls(to_jsonb(v.*)) AS dropped FROM (SELECT %s) v) d
      WHERE dropped <> '{}'
      """;

  private DroppedValues() {}

  /** {@code catalog} is the one from before the migration {@code version}. */
  public static void saveValues(
      Connection connection, Catalog catalog, SchemaVersionStep step, int version)
      throws SQLException {
    boolean isExpiry = step.expiredKeys() != null;
    if (step.droppedColumns().isEmpty() && !isExpiry) {
      return;
    }
    SchemaVersion schemaVersion = catalog.getTable(step.tableId()).schemaVersion();
    List<String> keyNames = schemaVersion.keyColumns().stream().map(Column::name).toList();
    List<String> droppedNames =
        isExpiry
            ? schemaVersion.getColumns().stream().map(Column::name).toList()
            : step.droppedColumns();
    List<Change> page = StagedRows.readPage(connection, 0);
    while (!page.isEmpty()) {
      List<Change> rows =
          page.stream()
              .filter(
                  row ->
                      row.key().tableId() == step.tableId()
                          && (!isExpiry || step.expiresKey(row.key())))
              .toList();
      ChangeRelation relation =
          new ChangeRelation(catalog.upgradeChanges(rows))
              .withStamp()
              .withKeyColumns(schemaVersion.keyColumns())
              .withValueColumns(schemaVersion.valueColumns());
      List<Object> parameters =
          new ArrayList<>(List.of(version, step.tableId(), schemaVersion.tableName()));
      parameters.addAll(List.of(relation.getParameters()));
      Sql.update(
          connection,
          INSERT.formatted(
              selectColumns(schemaVersion.keyColumns(), "u.k", keyNames),
              relation.toSql(),
              Stream.of(
                      selectColumns(schemaVersion.keyColumns(), "u.k", droppedNames),
                      selectColumns(schemaVersion.valueColumns(), "u.v", droppedNames))
                  .filter(items -> !items.isEmpty())
                  .collect(Collectors.joining(", "))),
          parameters.toArray());
      page = StagedRows.readPage(connection, page.get(page.size() - 1).id().counter());
    }
  }

  static boolean canPublishValues(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT has_rows AND EXISTS (TABLE rowship.adopted_value) AND NOT EXISTS (TABLE rowship.adopted_row) FROM rowship.local_state");
  }

  /** Moves the values to the replicated log, once no row is set aside any more. */
  static void publishValues(Connection connection) throws SQLException {
    if (canPublishValues(connection)) {
      Sql.update(
          connection,
          """
          WITH moved AS (DELETE FROM rowship.adopted_value RETURNING *)
          INSERT INTO rowship.discarded_entry (version, table_id, table_name, row_key, row_values, edited_at)
          SELECT version, source_table_id, table_name, row_key || marker, part, edited_at FROM moved, rowship.split_discarded_values(row_values)
          """);
    }
  }

  private static String selectColumns(List<Column> columns, String prefix, List<String> names) {
    List<String> items = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      if (names.contains(columns.get(index).name())) {
        items.add(prefix + index + " AS " + columns.get(index).getQuotedName());
      }
    }
    return String.join(", ", items);
  }
}

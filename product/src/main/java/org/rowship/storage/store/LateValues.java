package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.DiscardedColumns;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * Keeps the values of dropped columns, removed tables and expired partitions that arrive after
 * their migration. The origin's parent and the head office save them, since the origin may be
 * retired or lose its disk.
 */
public final class LateValues {
  private static final String ORIGIN_OFFICE_IDS =
      """
      SELECT o.id FROM rowship.office o, rowship.office own JOIN rowship.local_state s ON s.office_id = own.id
      WHERE s.has_rows AND (o.parent_id = own.id OR own.parent_id = 0)""";

  private final Supplier<Connection> connection;
  private final Map<DiscardedColumns, List<Change>> changesByColumns;

  /** Selects from {@code changes}, which have their origins' schema versions. */
  public LateValues(Supplier<Connection> connection, Catalog catalog, List<Change> changes)
      throws SQLException {
    this.connection = connection;
    changesByColumns = catalog.groupByDiscardedColumns(connection, changes);
    if (!changesByColumns.isEmpty()) {
      Set<Integer> officeIds =
          Set.copyOf(Sql.query(connection.get(), ORIGIN_OFFICE_IDS, row -> row.getInt(1)));
      for (List<Change> group : changesByColumns.values()) {
        group.removeIf(change -> !officeIds.contains(change.id().getOfficeId()));
      }
      changesByColumns.values().removeIf(List::isEmpty);
    }
  }

  public boolean isEmpty() {
    return changesByColumns.isEmpty();
  }

  /** Runs inside an apply transaction, whose replica role would skip capture. */
  public void saveValues() throws SQLException {
    for (Map.Entry<DiscardedColumns, List<Change>> group : changesByColumns.entrySet()) {
      Sql.execute(connection.get(), "SET LOCAL session_replication_role = origin");
      insertEntries(connection.get(), group.getKey(), group.getValue());
      Sql.execute(connection.get(), "SET LOCAL session_replication_role = replica");
    }
  }

  /** Saves the discarded values of {@code changes}, which have one schema version. */
  public static void insertEntries(
      Connection connection, DiscardedColumns discarded, List<Change> changes) throws SQLException {
    SchemaVersion table =
        new SchemaVersion(
            changes.get(0).schemaVersionId(),
            changes.get(0).key().tableId(),
            discarded.tableName(),
            discarded.keyColumns(),
            discarded.valueColumns());
    List<String> droppedNames = discarded.droppedNames();
    List<Column> columns = table.getColumns();
    int keyCount = table.keyColumns().size();
    List<String> values = new ArrayList<>();
    List<String> selectItems = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      if (droppedNames == null || droppedNames.contains(column.name())) {
        String value = index < keyCount ? "u.k" + index : "u.v" + (index - keyCount);
        values.add(value + " IS NOT NULL");
        selectItems.add(column.wireToJsonInput(value) + " AS " + column.getQuotedName());
      }
    }
    ChangeRelation relation =
        ChangeRelation.ofRows(table, changes)
            .withStamp()
            .withNumber("is_delete", WireType.INT4, change -> change.isDelete() ? 1 : 0);
    DiscardedEntries.insertChangedEntries(
        connection,
        discarded.migrationVersion(),
        table,
        "SELECT %s, CASE WHEN is_delete = 1 THEN 'null' ELSE (SELECT to_jsonb(v.*) FROM (SELECT %s) v) END, edited_at, origin FROM %s WHERE %s"
            .formatted(
                new RowJson(table).toKey(),
                String.join(", ", selectItems),
                relation.toSql(),
                String.join(" OR ", values)),
        relation.getParameters());
  }
}

package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;

/** Finds the changes that would be heap-only updates if their rows' pages had free space. */
public final class HeapOnlyUpdates {
  /** The dependencies of an index are the columns in its expressions and its predicate. */
  private static final String INDEXED_COLUMNS =
      """
      SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid
      WHERE indrelid IN (SELECT rowship.get_table_tree(?::regclass)) AND attnum > 0 AND (attnum = ANY (indkey) OR EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid
          AND refclassid = 'pg_class'::regclass AND refobjid = indrelid AND refobjsubid = attnum))
      """;

  private HeapOnlyUpdates() {}

  /** Returns their number for each table or partition that has any, by its quoted name. */
  public static Map<String, Long> countByRelation(
      Connection connection, SchemaVersion schemaVersion, List<Change> changes)
      throws SQLException {
    Set<String> indexedNames =
        new HashSet<>(
            Sql.query(
                connection, INDEXED_COLUMNS, row -> row.getString(1), schemaVersion.tableName()));
    schemaVersion.keyColumns().forEach(column -> indexedNames.remove(column.name()));
    List<String> conditions = new ArrayList<>();
    conditions.add(new RowStore(connection, schemaVersion).getKeyMatch());
    for (int index = 0; index < schemaVersion.valueColumns().size(); index++) {
      Column column = schemaVersion.valueColumns().get(index);
      if (indexedNames.remove(column.name())) {
        conditions.add(
            "record_image_eq(ROW(t.%s), ROW(%s))"
                .formatted(column.getQuotedName(), column.fromWire("u.v" + index)));
      }
    }
    Map<String, Long> counts = new HashMap<>();
    // The remaining names are stamp columns or generated columns, which are assumed to change.
    if (indexedNames.isEmpty()) {
      ChangeRelation relation =
          new ChangeRelation(changes)
              .withKeyColumns(schemaVersion.keyColumns())
              .withValueColumns(schemaVersion.valueColumns());
      Sql.forEachRow(
          connection,
          "SELECT t.tableoid::regclass::text, count(*) FROM %s, %s t WHERE %s GROUP BY 1"
              .formatted(
                  relation.toSql(), schemaVersion.tableName(), String.join(" AND ", conditions)),
          row -> counts.put(row.getString(1), row.getLong(2)),
          relation.getParameters());
    }
    return counts;
  }
}

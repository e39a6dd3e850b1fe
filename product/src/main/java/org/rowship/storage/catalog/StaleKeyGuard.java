package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;

/**
 * After a restore, {@code nextval} repeats the keys that were issued after the backup until the
 * sequence is advanced. The first write of a key advances it, and a write of such a key fails so
 * that it is retried. A write is exempt if its value or its row has existed here.
 */
final class StaleKeyGuard {
  /** The first function is inlined, and excludes most values. */
  private record Functions(String filter, String check) {}

  private static final Functions TEXT_FUNCTIONS =
      new Functions("may_have_stale_suffix", "has_stale_suffix");

  private static final Map<String, Functions> FUNCTIONS_BY_TYPE =
      Map.of(
          "int8", new Functions("may_be_stale_key", "is_stale_key"),
          "text", TEXT_FUNCTIONS,
          "varchar", TEXT_FUNCTIONS);

  private static final String GUARDED_COLUMNS =
      """
      SELECT attname FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
      WHERE attrelid = ?::regclass AND (attidentity <> '' OR rowship.format_nextval_default(adbin) IS NOT NULL
        OR EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indisunique AND attnum = ANY (indkey))
          AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'f' AND attnum = ANY (conkey)))
      """;

  private StaleKeyGuard() {}

  /** Returns PL/pgSQL that checks the row {@code NEW}. */
  static String getTriggerCheck(Connection connection, Table table) throws SQLException {
    if (table.isInternal()) {
      return "";
    }
    List<String> columnNames = Sql.queryStrings(connection, GUARDED_COLUMNS, table.name());
    StringBuilder checks = new StringBuilder();
    for (Column column : table.schemaVersion().getColumns()) {
      Functions functions = FUNCTIONS_BY_TYPE.get(column.baseType());
      if (functions != null && columnNames.contains(column.name())) {
        checks.append(
            SqlTemplate.render(
                "capture/stale_key_guard.sql",
                Map.of(
                    "column", column.getQuotedName(),
                    "column_literal", Sql.quoteLiteral(column.name()),
                    "table", table.name(),
                    "relation", CaptureTriggers.toRegclass(table.name()),
                    "filter", functions.filter(),
                    "check", functions.check(),
                    "table_id", table.id())));
      }
    }
    return checks.toString();
  }
}

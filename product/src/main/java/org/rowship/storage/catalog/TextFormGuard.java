package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.rowship.platform.database.Sql;

/**
 * Other offices store what a value's text form reads as, so its origin stores that too. See {@code
 * 44_text_form.sql}.
 */
public final class TextFormGuard {
  private static final String COLUMNS =
      """
      SELECT attname, rowship.may_have_inexact_text(atttypid),
        EXISTS (SELECT FROM rowship.list_contained_types(atttypid) WHERE typtype = 'd'),
        (rowship.get_base_type(atttypid, -1)).base_oid >= 16384 AND rowship.contains_xml(atttypid)
      FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attname
      """;

  private record TypeTraits(
      String columnName, boolean mayBeInexact, boolean hasDomain, boolean hasNestedXml) {
    String getValue(String row) {
      return row + "." + Sql.quoteIdentifier(columnName);
    }

    String getInexactCondition(String tableName) {
      return "rowship.is_inexact_value(" + getArguments("t", tableName) + ")";
    }

    /** Returns the arguments of {@code reparse_value} and {@code is_inexact_value}. */
    String getArguments(String row, String tableName) {
      return "%1$s, %2$s, %3$s, %4$s AND rowship.has_table_functions(%2$s)"
          .formatted(
              getValue(row),
              CaptureTriggers.toRegclass(tableName),
              Sql.quoteLiteral(columnName),
              hasDomain);
    }
  }

  private TextFormGuard() {}

  /** Returns PL/pgSQL that checks and adjusts the row {@code NEW}. It is empty for most tables. */
  static String getTriggerStatements(Connection connection, Table table) throws SQLException {
    StringBuilder statements = new StringBuilder();
    for (TypeTraits column : readTraits(connection, table.name())) {
      String value = column.getValue("NEW");
      if (column.hasNestedXml()) {
        statements.append("PERFORM rowship.format_nested_xml(%s, true);".formatted(value));
      }
      if (column.mayBeInexact()) {
        statements.append(
            "%s := rowship.reparse_value(%s);"
                .formatted(value, column.getArguments("NEW", table.name())));
      }
    }
    return statements.toString();
  }

  /**
   * Returns, by column name, the SQL conditions that a value of the alias {@code t} differs from
   * what its text form reads as. Most tables have none.
   */
  public static SortedMap<String, String> getInexactConditions(
      Connection connection, String tableName) throws SQLException {
    SortedMap<String, String> conditions = new TreeMap<>();
    for (TypeTraits column : readTraits(connection, tableName)) {
      if (column.mayBeInexact()) {
        conditions.put(column.columnName(), column.getInexactCondition(tableName));
      }
    }
    return conditions;
  }

  /** Set-up changes no existing value, so it refuses one that other offices would alter. */
  static void checkExistingRows(Connection connection, Table table) throws SQLException {
    for (TypeTraits column : readTraits(connection, table.name())) {
      if (column.hasNestedXml()) {
        Sql.call(
            connection,
            "SELECT count(rowship.format_nested_xml(%s, true)) FROM %s t"
                .formatted(column.getValue("t"), table.name()));
      }
      if (column.mayBeInexact()
          && Sql.queryBoolean(
              connection,
              "SELECT EXISTS (SELECT FROM %s t WHERE %s)"
                  .formatted(table.name(), column.getInexactCondition(table.name())))) {
        throw new IllegalArgumentException(describeRefusal(table, column.columnName()));
      }
    }
  }

  private static List<TypeTraits> readTraits(Connection connection, String tableName)
      throws SQLException {
    return Sql.query(
        connection,
        COLUMNS,
        row ->
            new TypeTraits(
                row.getString(1), row.getBoolean(2), row.getBoolean(3), row.getBoolean(4)),
        tableName);
  }

  private static String describeRefusal(Table table, String columnName) {
    Column column =
        table.schemaVersion().getColumns().stream()
            .filter(candidate -> candidate.name().equals(columnName))
            .findFirst()
            .orElseThrow();
    return "column %1$s of %2$s has a value that its text form alters, as by rounding, so the copies would differ; run UPDATE %2$s SET %1$s = %1$s::text::%3$s"
        .formatted(column.getQuotedName(), table.name(), column.castType());
  }
}

package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;

/**
 * Functions such as {@code xmlelement} can return a value whose text the type {@code xml} rejects,
 * so that no other office could store it. Its origin refuses it instead.
 */
final class XmlGuard {
  private XmlGuard() {}

  /** Returns PL/pgSQL that checks the row {@code NEW}. It is empty for most tables. */
  static String getTriggerCheck(Table table) {
    return findColumns(table).stream()
        .map(
            column ->
                "IF %s THEN RAISE invalid_xml_content USING MESSAGE = %s; END IF;"
                    .formatted(
                        getCondition("NEW", column),
                        Sql.quoteLiteral(describeRefusal(table, column))))
        .collect(Collectors.joining("\n"));
  }

  static void checkExistingRows(Connection connection, Table table) throws SQLException {
    for (Column column : findColumns(table)) {
      if (Sql.queryBoolean(
          connection,
          "SELECT EXISTS (SELECT FROM %s t WHERE %s)"
              .formatted(table.name(), getCondition("t", column)))) {
        throw new IllegalArgumentException(describeRefusal(table, column));
      }
    }
  }

  private static List<Column> findColumns(Table table) {
    return table.schemaVersion().getColumns().stream()
        .filter(column -> List.of("xml", "_xml").contains(column.baseType()))
        .toList();
  }

  private static String getCondition(String row, Column column) {
    String value = row + "." + column.getQuotedName();
    String isMalformed =
        "NOT pg_catalog.xml_is_well_formed_content(%s::pg_catalog.xml::pg_catalog.text)";
    return column.baseType().equals("xml")
        ? isMalformed.formatted(value)
        : "EXISTS (SELECT FROM pg_catalog.unnest(%s) x (element) WHERE %s)"
            .formatted(value, isMalformed.formatted("x.element"));
  }

  private static String describeRefusal(Table table, Column column) {
    return "column %s of %s has XML that is not well-formed, such as text with a control character; no other office could store it"
        .formatted(column.getQuotedName(), table.name());
  }
}

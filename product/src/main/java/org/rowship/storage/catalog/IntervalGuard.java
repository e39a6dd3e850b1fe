package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;

/**
 * PostgreSQL 17 gave the bytes of the largest and the smallest interval to the infinities. Earlier
 * servers refuse those two values, so that they mean the same at every office.
 */
public final class IntervalGuard {
  public static final int FIRST_VERSION_WITH_INFINITY = 17;

  public static final List<String> INFINITIES_HEX =
      List.of("7fffffffffffffff7fffffff7fffffff", "80000000000000008000000080000000");

  private static final String COLUMNS =
      """
      WITH RECURSIVE used (attname, type_oid) AS (
        SELECT attname, atttypid FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND attgenerated = ''
        UNION
        SELECT attname, part.type_oid FROM used, rowship.get_part_types(used.type_oid) part (type_oid))
      SELECT attname FROM used JOIN pg_type t ON t.oid = type_oid
      GROUP BY 1 HAVING bool_or(type_oid = 'interval'::regtype) AND bool_and(typsend <> 0) ORDER BY 1
      """;

  private IntervalGuard() {}

  /** Returns PL/pgSQL that checks the row {@code NEW}. It is empty for most tables. */
  static String getTriggerCheck(Connection connection, Table table) throws SQLException {
    return findColumns(connection, table).stream()
        .map(
            column ->
                "IF %s THEN RAISE datetime_field_overflow USING MESSAGE = %s; END IF;"
                    .formatted(
                        getCondition("NEW", column),
                        Sql.quoteLiteral(describeRefusal(table, column))))
        .collect(Collectors.joining("\n"));
  }

  static void checkExistingRows(Connection connection, Table table) throws SQLException {
    for (String column : findColumns(connection, table)) {
      if (Sql.queryBoolean(
          connection,
          "SELECT EXISTS (SELECT FROM %s t WHERE %s)"
              .formatted(table.name(), getCondition("t", column)))) {
        throw new IllegalArgumentException(describeRefusal(table, column));
      }
    }
  }

  private static List<String> findColumns(Connection connection, Table table) throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion() >= FIRST_VERSION_WITH_INFINITY
        ? List.of()
        : Sql.queryStrings(connection, COLUMNS, table.name());
  }

  /** A trigger outlasts {@code pg_upgrade}, so it checks the version again. */
  private static String getCondition(String row, String column) {
    return INFINITIES_HEX.stream()
            .map(
                hex ->
                    "pg_catalog.position(pg_catalog.record_send(ROW(%s.%s)), pg_catalog.decode('00000010%s', 'hex'))::pg_catalog.bool"
                        .formatted(row, Sql.quoteIdentifier(column), hex))
            .collect(Collectors.joining(" OR ", "(", ")"))
        + " AND pg_catalog.int4lt(pg_catalog.current_setting('server_version_num')::pg_catalog.int4, %s0000)"
            .formatted(FIRST_VERSION_WITH_INFINITY);
  }

  private static String describeRefusal(Table table, String column) {
    return "column %s of %s has the largest or smallest interval, which PostgreSQL %s reads as infinite"
        .formatted(Sql.quoteIdentifier(column), table.name(), FIRST_VERSION_WITH_INFINITY);
  }
}

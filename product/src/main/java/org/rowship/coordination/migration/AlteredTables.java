package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;

/** Finds the users' replicated tables that a migration concerns, so that it visits no others. */
final class AlteredTables {
  private static final String SELECT_IDS =
      "SELECT table_id FROM rowship.replicated_table WHERE relation IN (SELECT unnest(%s)) AND NOT starts_with(relation::text, 'rowship.')";

  private static final String NAMED_TABLES =
      """
      (SELECT rowship.find_altered_tables() || rowship.find_dependent_tables(array_agg(class_id), array_agg(oid)) FROM (
        SELECT tableoid AS class_id, oid FROM pg_class WHERE relname = ANY (?::name[])
        UNION ALL SELECT tableoid, oid FROM pg_type WHERE typname = ANY (?::name[])) object)
      """;

  private AlteredTables() {}

  /** Guesses from the names in {@code script}. */
  static List<Integer> predictIds(Connection connection, String script) throws SQLException {
    String[] names = ScriptText.listNames(script);
    return Sql.queryInts(connection, SELECT_IDS.formatted(NAMED_TABLES), names, names);
  }

  /** Returns at least each table that the current transaction has altered or dropped. */
  static List<Integer> findAlteredIds(Connection connection) throws SQLException {
    return Sql.queryInts(connection, SELECT_IDS.formatted("rowship.find_altered_tables()"));
  }
}

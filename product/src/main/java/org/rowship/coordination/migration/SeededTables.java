package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.TableInstaller;

/** The local tables into which migrations have inserted rows. Each office has run those inserts. */
public final class SeededTables {
  private SeededTables() {}

  /** Must follow {@code script}, with the agent's role. */
  static void recordTables(Connection connection, String script) throws SQLException {
    Sql.call(connection, "SELECT rowship.record_seeded_tables(?)", script);
  }

  /** Refuses a table of which each office would publish the same rows under other keys. */
  static void checkAddedTables(Connection connection, List<TableConfig> tables)
      throws SQLException {
    for (String name : TableInstaller.resolveNames(connection, tables)) {
      if (Sql.queryBoolean(
          connection,
          """
          SELECT EXISTS (
            SELECT FROM rowship.generated_value JOIN pg_constraint ON conrelid = relation AND contype = 'p' AND column_number = ANY (conkey)
            WHERE relation IN (SELECT rowship.get_table_tree(?::regclass)))""",
          name)) {
        throw new IllegalArgumentException(
            "a migration has inserted rows into %s with other keys at each office, so each row would exist once for each office; delete those rows by a migration, add the table, and insert them at one office"
                .formatted(name));
      }
    }
  }

  /** Returns a notice for each table, for an office that starts without the earlier migrations. */
  public static List<String> describeTables(Connection connection) throws SQLException {
    return Sql.queryStrings(
        connection,
        """
        SELECT format('The local table %s starts empty, although migrations have inserted rows into it. Copy those rows from another office.', relation)
        FROM rowship.seeded_table JOIN pg_class ON oid = relation
        WHERE coalesce(pg_partition_root(relation), relation) NOT IN (SELECT relation FROM rowship.replicated_table) ORDER BY 1
        """);
  }
}

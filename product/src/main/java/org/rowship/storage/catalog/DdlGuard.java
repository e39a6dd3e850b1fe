package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;

/** Maintains what the event triggers of {@code ddl_guard.sql} compare and refuse. */
public final class DdlGuard {
  /** Flyway's table can have any name. */
  private static final String IS_MIGRATION_HISTORY =
      "SELECT relname = 'django_migrations' OR ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid) @> '{installed_rank,checksum,installed_by}' FROM pg_class c WHERE oid = ?::regclass";

  private static final String HISTORY_TRIGGER =
      """
      CREATE OR REPLACE TRIGGER rowship_migration_history BEFORE INSERT ON %s WHEN (rowship.is_application_outside_head())
        EXECUTE FUNCTION rowship.refuse_statement('it would mark a migration as done at every office, although only this one has run it; migrate at the head office, with "rowship schema apply"')
      """;

  private DdlGuard() {}

  /** Fails with the cause and the remedy if {@code table} cannot be replicated. */
  public static void checkTable(Connection connection, String table) throws SQLException {
    List<String> problems =
        Sql.queryStrings(
            connection,
            "SELECT problem FROM rowship.find_table_problem(?::regclass) problem WHERE problem IS NOT NULL",
            table);
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(problems.get(0));
    }
  }

  /** Describes each foreign key whose action on a local table would run at the origin only. */
  public static List<String> findLocalCascades(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        """
        SELECT cascade, relation::text FROM (
          SELECT relation FROM rowship.replicated_table WHERE relation IN (
            SELECT coalesce(pg_partition_root(confrelid), confrelid) FROM pg_constraint
            WHERE contype = 'f' AND conrelid NOT IN (SELECT relation FROM rowship.replicated_table)) OFFSET 0) t,
          rowship.get_local_cascades(relation) cascade
        """,
        row ->
            "the foreign key %s cascades from the replicated table %s, but only at the office that makes the change; replicate both tables, or remove the ON DELETE or ON UPDATE action"
                .formatted(row.getString(1), row.getString(2)));
  }

  /** Makes the tables' current definitions the ones that direct DDL must keep. */
  public static void recordDefinitions(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        """
        UPDATE rowship.replicated_table t SET definition = rowship.describe_table(relation)
        FROM pg_class c WHERE c.oid = t.relation AND c.relnamespace <> 'rowship'::regnamespace
        """);
  }

  public static void recordDefinition(Connection connection, Table table) throws SQLException {
    if (!table.isInternal()) {
      Sql.update(
          connection,
          "UPDATE rowship.replicated_table SET definition = rowship.describe_table(relation) WHERE table_id = ?",
          table.id());
    }
  }

  /** Refuses the statements that would change rows or the schema at this office alone. */
  static void installStatementTriggers(Connection connection, String table) throws SQLException {
    if (Sql.queryBoolean(connection, IS_MIGRATION_HISTORY, table)) {
      Sql.execute(connection, HISTORY_TRIGGER.formatted(table));
    }
    for (String member : getTableTree(connection, table)) {
      Sql.execute(
          connection,
          """
          CREATE OR REPLACE TRIGGER rowship_truncate BEFORE TRUNCATE ON %1$s
            EXECUTE FUNCTION rowship.refuse_statement('other offices would keep the rows; use DELETE');
          CREATE OR REPLACE TRIGGER rowship_nested_write BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s
            WHEN (pg_trigger_depth() > 0) EXECUTE FUNCTION rowship.refuse_nested_write('%2$s');
          ALTER TABLE %1$s ENABLE REPLICA TRIGGER rowship_nested_write
          """
              .formatted(member, Database.AGENT_APPLICATION_NAME));
    }
  }

  /** Returns the quoted, qualified names of {@code table} and its partitions. */
  public static List<String> getTableTree(Connection connection, String table) throws SQLException {
    return Sql.queryStrings(
        connection, "SELECT rowship.get_table_tree(?::regclass)::text ORDER BY 1", table);
  }
}

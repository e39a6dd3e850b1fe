package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;

/** Ends the replication of one table and restores its own columns, inside a migration. */
public final class TableRemover {
  /** Lists the triggers with their functions, and the unreplicated state that names the table. */
  private static final String CLEANUP_STATEMENTS =
      """
      WITH target AS (SELECT table_id, relation FROM rowship.replicated_table WHERE table_id = ?)
      SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass), 1
      FROM target, rowship.get_table_tree(relation) member, pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
      WHERE tgrelid = member AND tgparentid = 0 AND p.pronamespace = 'rowship'::regnamespace
      UNION ALL
      SELECT format('DROP FUNCTION %s', p.oid::regprocedure), 2 FROM target, pg_proc p
      WHERE p.pronamespace = 'rowship'::regnamespace AND p.proname ~ ('_' || table_id || '$')
      UNION ALL
      SELECT format('DROP TABLE rowship.tombstone_%s', table_id), 3 FROM target
      UNION ALL
      SELECT format('DROP VIEW IF EXISTS rowship.table_token_queue_%s', table_id), 3 FROM target
      UNION ALL
      SELECT format('DELETE FROM %s WHERE table_id = %s', c.oid::regclass, table_id), 3
      FROM target, pg_class c JOIN pg_attribute a ON a.attrelid = c.oid AND a.attname = 'table_id'
      WHERE c.relnamespace = 'rowship'::regnamespace AND c.relkind = 'r' AND NOT starts_with(c.relname, 'outbox')
        AND c.oid NOT IN (SELECT relation FROM rowship.replicated_table)
      ORDER BY 2
      """;

  private TableRemover() {}

  public static void removeTable(Connection connection, Table table) throws SQLException {
    RelaxedChecks.restoreChecks(connection, table.id());
    SerialColumns.restoreColumns(connection, table.name());
    Sql.executeGenerated(connection, CLEANUP_STATEMENTS, table.id());
    dropStampColumns(connection, table.name());
    Sql.call(connection, "SELECT rowship.validate_foreign_keys(?::regclass)", table.name());
    SchemaVersionHistory.recordRemoval(connection, table.schemaVersion());
  }

  /** Also removes Rowship's condition from the replica triggers of {@code tableName}. */
  public static void dropStampColumns(Connection connection, String tableName) throws SQLException {
    InternalWrite.setTriggerConditions(connection, tableName, false);
    Sql.execute(
        connection,
        StampColumns.NAMES.stream()
            .collect(Collectors.joining(", DROP ", "ALTER TABLE " + tableName + " DROP ", "")));
  }
}

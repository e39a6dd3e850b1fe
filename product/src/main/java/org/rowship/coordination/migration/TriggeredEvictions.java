package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.DuplicateAdmission;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;

/**
 * Lets replica triggers see a migration's evictions. A {@link TableCopy} hides its writes from
 * them, and an evicted row cannot be put back for a delete while the new constraint exists. So the
 * migration is rolled back, those rows are evicted from the complete tables, and it runs again.
 */
final class TriggeredEvictions {
  private static final String TABLES_WITH_DELETE_TRIGGERS =
      """
      SELECT DISTINCT table_id FROM rowship.replicated_table, rowship.get_table_tree(relation) member
        JOIN pg_trigger ON tgrelid = member JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgenabled IN ('A', 'R') AND tgtype & 8 <> 0 AND pronamespace <> 'rowship'::regnamespace
      """;

  /** A table with pending trigger events cannot be altered. */
  private static final String FIRE_DEFERRED_TRIGGERS =
      """
      SELECT DISTINCT format('SET CONSTRAINTS %s.%I IMMEDIATE; SET CONSTRAINTS %1$s.%2$I DEFERRED', connamespace::regnamespace, conname)
      FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint WHERE contype = 't' AND tginitdeferred AND tgenabled IN ('A', 'R')
        AND tgrelid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock')
      """;

  /** Changes the schema, and returns the copies whose rows it has put back. */
  @FunctionalInterface
  interface SchemaUpdate {
    List<TableCopy> run() throws SQLException;
  }

  private TriggeredEvictions() {}

  /** Returns the result of the last run of {@code update}. {@code catalog} precedes it. */
  static List<TableCopy> runUpdate(Connection connection, Catalog catalog, SchemaUpdate update)
      throws SQLException {
    List<Integer> tableIds = Sql.queryInts(connection, TABLES_WITH_DELETE_TRIGGERS);
    if (tableIds.isEmpty()) {
      return update.run();
    }
    Map<Integer, List<RowKey>> keysByTableId = new LinkedHashMap<>();
    Savepoint start = connection.setSavepoint();
    while (true) {
      List<TableCopy> copies = update.run();
      boolean hasHiddenEviction = false;
      for (TableCopy copy : copies) {
        int tableId = copy.readCurrentTable().id();
        if (tableIds.contains(tableId) && !copy.getEvictedKeys().isEmpty()) {
          hasHiddenEviction = true;
          keysByTableId
              .computeIfAbsent(tableId, unused -> new ArrayList<>())
              .addAll(copy.getEvictedKeys());
        }
      }
      if (!hasHiddenEviction) {
        connection.releaseSavepoint(start);
        return copies;
      }
      connection.rollback(start);
      for (Map.Entry<Integer, List<RowKey>> entry : keysByTableId.entrySet()) {
        evictRows(connection, catalog.getTable(entry.getKey()), entry.getValue());
      }
    }
  }

  private static void evictRows(Connection connection, Table table, List<RowKey> keys)
      throws SQLException {
    Sql.execute(
        connection,
        "LOCK TABLE " + table.name() + "; SET LOCAL session_replication_role = replica");
    new DuplicateAdmission(connection, table).evictRows(keys);
    for (String script : Sql.queryStrings(connection, FIRE_DEFERRED_TRIGGERS)) {
      ApplicationSettings.executeScript(connection, script);
    }
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
  }
}

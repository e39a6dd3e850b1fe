package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.config.ScopeConfig;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;

/** The part of a row of {@code rowship.replicated_table} that is equal at all offices. */
public record TableEntry(
    int tableId,
    TableConfig config,
    int migrationId,
    String restoreActions,
    boolean isBeingRemoved) {
  public static List<TableConfig> filterUserTables(List<TableEntry> tables) {
    return tables.stream()
        .map(TableEntry::config)
        .filter(table -> !InternalTables.NAMES.contains(table.name()))
        .toList();
  }

  public static List<TableEntry> readAll(Connection connection) throws SQLException {
    List<String> removedNames = WriteRefusal.readTableNames(connection);
    return Sql.query(
        connection,
        """
        SELECT table_id, relation::text, token, token_condition, migration_id, restore_actions,
          ARRAY(SELECT quote_ident((rowship.get_key_columns(relation))[key_index + 1]) FROM unnest(key_indexes) key_index), writers::text
        FROM rowship.replicated_table LEFT JOIN rowship.table_scope ON scoped_table_id = table_id ORDER BY 2
        """,
        row ->
            new TableEntry(
                row.getInt(1),
                new TableConfig(
                    row.getString(2),
                    row.getBoolean(3),
                    row.getString(4),
                    ScopeConfig.of(Sql.getStrings(row, 7)),
                    WriterStore.decodeWriters(row.getString(8))),
                row.getInt(5),
                row.getString(6),
                removedNames.contains(row.getString(2))));
  }
}

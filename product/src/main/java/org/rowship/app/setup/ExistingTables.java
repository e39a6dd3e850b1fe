package org.rowship.app.setup;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.InternalTables;
import org.rowship.storage.catalog.SchemaDescription;
import org.rowship.storage.catalog.SequenceModes;
import org.rowship.storage.catalog.TableInstaller;
import org.rowship.storage.catalog.WriterStore;

/** What {@code init} and {@code join} both do to the tables of the network file. */
final class ExistingTables {
  private ExistingTables() {}

  static void enableTables(Connection connection, List<TableConfig> tables, ChangeId seed)
      throws SQLException {
    InternalTables.enableMissingTables(connection, seed);
    SequenceModes.assignModes(connection, tables);
    for (TableConfig table : tables) {
      TableInstaller.enableTable(connection, table, seed);
    }
    recordInitialTables(connection, tables);
  }

  static void recordInitialTables(Connection connection, List<TableConfig> tables)
      throws SQLException {
    for (TableConfig table : tables) {
      Sql.update(
          connection,
          "INSERT INTO rowship.initial_table VALUES (?, ?, ?, ?, ?::jsonb)",
          table.name(),
          table.token(),
          table.tokenCondition(),
          table.scope().getColumnNames().toArray(String[]::new),
          WriterStore.encodeWriters(table.writers()));
    }
  }

  /** Returns the qualified names of those {@code tables} that exist. */
  static List<String> findNames(Connection connection, List<TableConfig> tables)
      throws SQLException {
    List<String> names = new ArrayList<>();
    for (TableConfig table : tables) {
      TableInstaller.findName(connection, table.name()).ifPresent(names::add);
    }
    return names;
  }

  static SchemaDescription describeTables(Connection connection, List<TableConfig> tables)
      throws SQLException {
    return SchemaDescription.read(connection, findNames(connection, tables));
  }
}

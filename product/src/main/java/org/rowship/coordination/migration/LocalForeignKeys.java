package org.rowship.coordination.migration;

import com.google.common.collect.ImmutableMap;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/**
 * Lets a statement validate a local table's foreign key while a {@link TableCopy} holds the parent
 * rows. Unlike a replicated child table, a local one cannot be emptied, since scripts write it.
 */
final class LocalForeignKeys {
  private static final String FOREIGN_KEY_VIOLATION = "23503";

  /** The settings that the copies need, and that a script can change. */
  private static final ImmutableMap<String, String> AGENT_SETTINGS =
      ImmutableMap.<String, String>builder()
          .putAll(Database.TEXT_FORMAT_SETTINGS)
          .put("search_path", "pg_catalog, pg_temp")
          .put("row_security", "off")
          .put("standard_conforming_strings", "on")
          .buildOrThrow();

  private LocalForeignKeys() {}

  /**
   * Runs {@code statement} with the script's role. If a local table lacks a parent, it runs again
   * with the rows of {@code copies}, which then leave their tables again.
   */
  static void runStatement(Connection connection, List<TableCopy> copies, Sql.Action statement)
      throws SQLException {
    if (copies.isEmpty()) {
      statement.run();
      return;
    }
    Savepoint start = connection.setSavepoint();
    try {
      statement.run();
    } catch (SQLException e) {
      if (!SqlStates.hasState(e, FOREIGN_KEY_VIOLATION)) {
        throw e;
      }
      connection.rollback(start);
      runAsAgent(
          connection,
          () -> {
            if (TableCopy.namesReplicatedTable(connection, e)) {
              throw e;
            }
            for (TableCopy copy : copies) {
              copy.restoreRows();
            }
          });
      statement.run();
      runAsAgent(
          connection,
          () -> {
            for (TableCopy copy : copies) {
              copy.deleteRestoredRows();
            }
          });
    }
    connection.releaseSavepoint(start);
  }

  private static void runAsAgent(Connection connection, Sql.Action action) throws SQLException {
    String role = readSetting(connection, "role");
    Map<String, String> scriptSettings = new HashMap<>();
    Sql.execute(connection, "RESET ROLE");
    for (Map.Entry<String, String> setting : AGENT_SETTINGS.entrySet()) {
      scriptSettings.put(setting.getKey(), readSetting(connection, setting.getKey()));
      setConfig(connection, setting.getKey(), setting.getValue());
    }
    action.run();
    for (Map.Entry<String, String> setting : scriptSettings.entrySet()) {
      setConfig(connection, setting.getKey(), setting.getValue());
    }
    setConfig(connection, "role", role);
  }

  private static String readSetting(Connection connection, String name) throws SQLException {
    return Sql.queryString(
        connection, "SELECT pg_catalog.current_setting(?::pg_catalog.text)", name);
  }

  private static void setConfig(Connection connection, String name, String value)
      throws SQLException {
    Sql.call(
        connection,
        "SELECT pg_catalog.set_config(?::pg_catalog.text, ?::pg_catalog.text, true)",
        name,
        value);
  }
}

package org.rowship.coordination.migration;

import com.google.common.collect.ImmutableMap;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;

/**
 * Runs the statements of a script in the agent's session, in the same way at each office. After
 * each statement, the agent has its own settings again. A setting or a role that the script resets
 * returns to the script's initial value, since the session's default differs between offices.
 */
final class ScriptSession {
  /** {@code rowship.run_script} keeps the script's value here, since the driver needs ISO. */
  static final String DATE_STYLE_SETTING = "rowship.script_date_style";

  private static final String ROLE_SETTING = "role";

  /** They decide how long the agent holds its locks, and how the guards see its session. */
  private static final Set<String> AGENT_SETTING_NAMES =
      Set.of(
          "application_name",
          "deadlock_timeout",
          "idle_in_transaction_session_timeout",
          "idle_session_timeout",
          "lock_timeout",
          "statement_timeout",
          "synchronous_commit",
          "tcp_keepalives_count",
          "tcp_keepalives_idle",
          "tcp_keepalives_interval",
          "transaction_timeout");

  private static final ImmutableMap<String, String> INITIAL_SETTINGS =
      ImmutableMap.of(
          "search_path", "public", "row_security", "on", "check_function_bodies", "off");

  /** Omits the settings that have their default. The role is among them if it is the agent's. */
  private static final String SETTINGS =
      """
      SELECT name, setting FROM pg_catalog.pg_settings
      WHERE source OPERATOR(pg_catalog.=) 'session' AND NOT pg_catalog.starts_with(name, 'transaction_')
        OR name OPERATOR(pg_catalog.=) 'transaction_timeout'
      UNION ALL SELECT 'role', current_user::pg_catalog.text WHERE current_user OPERATOR(pg_catalog.<>) session_user
      """;

  private final Connection connection;
  private final Map<String, String> agentSettings;
  private final Map<String, String> defaultSettings;
  private boolean isInPrefix = true;
  private boolean hasRestoredDefault;

  /** Starts the script as {@code role}. */
  ScriptSession(Connection connection, String role) throws SQLException {
    this.connection = connection;
    agentSettings = readSettings();
    defaultSettings = new HashMap<>(agentSettings);
    defaultSettings.putAll(INITIAL_SETTINGS);
    defaultSettings.put(ROLE_SETTING, role);
    ScriptRunner.setLocal(connection, DATE_STYLE_SETTING, "");
    restoreSettings();
  }

  void runStatement(String statement) throws SQLException {
    RestrictedSearchPath.runStatement(connection, ScriptRunner.toInnerStatement(statement));
    isInPrefix &= SchemaChange.isSettingPrefix(statement);
    if (isInPrefix) {
      defaultSettings.putAll(readSettings());
    }
    restoreSettings();
  }

  /** Returns whether an office before format 5 would run the statements so far differently. */
  boolean needsFormat5() throws SQLException {
    return hasRestoredDefault
        || Sql.queryBoolean(
            connection,
            "SELECT pg_catalog.texteq(pg_catalog.current_setting('rowship.has_restored_format', true), 'on') IS TRUE");
  }

  /** Runs the deferred triggers, and returns to the agent's role and settings. */
  void finishScript() throws SQLException {
    ScriptRunner.executeSql(connection, "SET CONSTRAINTS ALL IMMEDIATE");
    Sql.execute(connection, "RESET ROLE");
    Database.applySettings(connection);
    ScriptRunner.setLocal(connection, DATE_STYLE_SETTING, "");
    Map<String, String> settings = readSettings();
    for (String name : settings.keySet()) {
      if (!agentSettings.containsKey(name)) {
        Sql.call(connection, "SELECT set_config(?, NULL, false)", name);
      }
    }
    for (Map.Entry<String, String> setting : agentSettings.entrySet()) {
      if (!setting.getValue().equals(settings.get(setting.getKey()))) {
        ScriptRunner.setLocal(connection, setting.getKey(), setting.getValue());
      }
    }
  }

  private void restoreSettings() throws SQLException {
    Map<String, String> settings = readSettings();
    Map<String, String> corrections = new HashMap<>();
    defaultSettings.forEach(
        (name, value) -> {
          boolean isFixed = isInPrefix || AGENT_SETTING_NAMES.contains(name);
          if (isFixed ? !value.equals(settings.get(name)) : !settings.containsKey(name)) {
            corrections.put(name, value);
            hasRestoredDefault |= !isFixed;
          }
        });
    if (corrections.isEmpty()) {
      return;
    }
    // Only the agent's role may change some settings.
    String role = settings.getOrDefault(ROLE_SETTING, "none");
    role = corrections.getOrDefault(ROLE_SETTING, role);
    corrections.remove(ROLE_SETTING);
    ScriptRunner.setLocal(connection, ROLE_SETTING, "none");
    for (Map.Entry<String, String> correction : corrections.entrySet()) {
      ScriptRunner.setLocal(connection, correction.getKey(), correction.getValue());
    }
    ScriptRunner.setLocal(connection, ROLE_SETTING, role);
  }

  private Map<String, String> readSettings() throws SQLException {
    Map<String, String> settings = new HashMap<>();
    Sql.forEachRow(connection, SETTINGS, row -> settings.put(row.getString(1), row.getString(2)));
    return settings;
  }
}

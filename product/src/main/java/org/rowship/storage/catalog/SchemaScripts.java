package org.rowship.storage.catalog;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.rowship.core.change.ChangeKind;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.database.ScriptDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;

/**
 * Runs the scripts that define the schema {@code rowship}, for installations and upgrades alike,
 * inside the caller's transaction. The scripts of a directory run in the order of their names.
 */
public final class SchemaScripts {
  /** Each runs once in a database. */
  public static final String TABLES = "tables";

  /** Functions, views and triggers. They are repeatable. */
  public static final String ROUTINES = "routines";

  /** Repeatable too. After an upgrade they are pending until {@code rowship upgrade} has run. */
  public static final String SUPERUSER = "superuser";

  /**
   * A timed wait adds its time in seconds to this key of a shared advisory lock. The key is
   * negative and arbitrary, so no application's ID or OID equals it.
   */
  private static final long TIMED_WAIT_LOCK_BASE = 0xB7C3_5A19L << Integer.SIZE;

  private static final Map<String, String> CHECKSUMS = new ConcurrentHashMap<>();

  private static final Map<String, List<String>> FUNCTION_NAMES = new ConcurrentHashMap<>();
  private static final Pattern FUNCTION_DEFINITION =
      Pattern.compile("(?m)^CREATE (?:OR REPLACE )?FUNCTION rowship\\.(\\w+)");

  private SchemaScripts() {}

  /** Runs the scripts in {@code directory} that have never run in this database. */
  public static void runNewScripts(Connection connection, String directory, int officeId)
      throws SQLException {
    runNewScripts(connection, ScriptDirectory.listScripts(directory), officeId);
  }

  /** Runs those of {@code names} that have never run in this database. */
  public static void runNewScripts(Connection connection, List<String> names, int officeId)
      throws SQLException {
    // It creates the schema, and the function that column defaults name.
    Sql.execute(connection, SqlTemplate.render("routines/00_keys.sql", getVariables(officeId)));
    for (String name : names) {
      if (!hasRun(connection, name)) {
        runScript(connection, name, getVariables(officeId));
      }
    }
  }

  public static void replaceRoutines(Connection connection, int officeId) throws SQLException {
    for (String name : ScriptDirectory.listScripts(ROUTINES)) {
      runScript(connection, name, getVariables(officeId));
    }
  }

  /** What these scripts create belongs to the superuser unless they change its owner. */
  public static void runSuperuserScripts(Connection connection, int officeId) throws SQLException {
    executeSuperuserScripts(connection, officeId);
    recordSuperuserScripts(connection);
  }

  /** Leaves {@link #recordSuperuserScripts} to the caller. */
  public static void executeSuperuserScripts(Connection superuser, int officeId)
      throws SQLException {
    Map<String, Object> variables = getVariables(officeId);
    variables.putAll(AgentRole.getScriptVariables(superuser));
    variables.put(
        "superuser_function_names",
        ScriptDirectory.listScripts(SUPERUSER).stream()
            .flatMap(name -> listSuperuserFunctions(name).stream())
            .collect(Collectors.joining(",", "'{", "}'")));
    try (var unused = DefaultPrivileges.suspend(superuser)) {
      for (String name : ScriptDirectory.listScripts(SUPERUSER)) {
        Sql.execute(superuser, SqlTemplate.render(name, variables));
      }
    }
  }

  public static void recordSuperuserScripts(Connection connection) throws SQLException {
    recordScripts(connection, SUPERUSER);
  }

  /** Records the scripts in {@code directory} and its subdirectories without running them. */
  public static void recordScripts(Connection connection, String directory) throws SQLException {
    for (String name : ScriptDirectory.listScripts(directory)) {
      recordScript(connection, name);
    }
  }

  /** Returns what the first line of each pending superuser script says is missing without it. */
  public static List<String> findMissingFeatures(Connection connection) throws SQLException {
    List<String> features = new ArrayList<>();
    for (String name : ScriptDirectory.listScripts(SUPERUSER)) {
      if (!isInstalled(connection, name)) {
        features.add(
            Sql.readScript(name).lines().findFirst().orElseThrow().replace("-- Without it: ", ""));
      }
    }
    return features;
  }

  /**
   * Returns whether this release's text of a script such as {@code superuser/x.sql} has run, and a
   * superuser still owns its functions.
   */
  public static boolean isInstalled(Connection connection, String name) throws SQLException {
    return Sql.queryBoolean(
        connection,
        """
        SELECT EXISTS (SELECT FROM rowship.installed_script WHERE name = ? AND checksum = ?) AND NOT EXISTS (
          SELECT FROM pg_proc JOIN pg_roles r ON r.oid = proowner
          WHERE proname = ANY (?::name[]) AND pronamespace = 'rowship'::regnamespace AND NOT rolsuper)
        """,
        name,
        computeChecksum(name),
        listSuperuserFunctions(name).toArray(String[]::new));
  }

  /** Returns the functions that the script defines, and gives to no other role. */
  private static List<String> listSuperuserFunctions(String scriptName) {
    return FUNCTION_NAMES.computeIfAbsent(
        scriptName,
        key -> {
          String script = Sql.readScript(key);
          return FUNCTION_DEFINITION
              .matcher(script)
              .results()
              .map(match -> match.group(1))
              .filter(
                  name ->
                      !Pattern.compile("ALTER FUNCTION rowship\\." + name + "\\b.* OWNER TO")
                          .matcher(script)
                          .find())
              .toList();
        });
  }

  public static boolean hasRun(Connection connection, String name) throws SQLException {
    return Sql.hasRelation(connection, "rowship.installed_script")
        && Sql.queryBoolean(
            connection,
            "SELECT EXISTS (SELECT FROM rowship.installed_script WHERE name = ?)",
            name);
  }

  private static void runScript(Connection connection, String name, Map<String, Object> variables)
      throws SQLException {
    Sql.execute(connection, SqlTemplate.render(name, variables));
    recordScript(connection, name);
  }

  private static void recordScript(Connection connection, String name) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.installed_script VALUES (?, ?) ON CONFLICT (name) DO UPDATE SET checksum = excluded.checksum",
        name,
        computeChecksum(name));
  }

  private static String computeChecksum(String name) {
    return CHECKSUMS.computeIfAbsent(
        name,
        key -> Hashing.sha256().hashString(Sql.readScript(key), StandardCharsets.UTF_8).toString());
  }

  private static Map<String, Object> getVariables(int officeId) {
    Map<String, Object> variables = new HashMap<>(CaptureTriggers.getSupportVariables());
    variables.put("office_id", officeId);
    variables.put("max_new_key_bytes", ChangeKind.MAX_NEW_KEY_BYTES);
    variables.put("table_token_id", TokenSql.TABLE_TOKEN_ID);
    variables.put("revocation_epoch_step", Stamp.REVOCATION_EPOCH_STEP);
    Map<String, Object> effects = Map.of("trigger_effects", Sql.readScript("trigger_effects.sql"));
    variables.put("set_trigger_conditions", SqlTemplate.render("trigger_conditions.sql", effects));
    variables.put("mixed_triggers", SqlTemplate.render("mixed_triggers.sql", effects));
    variables.put("cascade_function", Sql.readScript("cascade_function.sql"));
    variables.put("text_format_settings", CaptureTriggers.getTextFormatSettings());
    variables.put("timed_wait_lock_base", TIMED_WAIT_LOCK_BASE);
    variables.put("format_version", FormatVersion.CURRENT);
    variables.put("stamp_column_names", "'{" + String.join(",", StampColumns.NAMES) + "}'");
    return variables;
  }
}

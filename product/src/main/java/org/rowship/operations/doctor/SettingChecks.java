package org.rowship.operations.doctor;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.rowship.platform.database.Sql;

/** Checks the server's version and the settings that a saved edit depends on. */
public final class SettingChecks {
  private static final int MIN_MAJOR_VERSION = 15;
  private static final int MAX_TESTED_MAJOR_VERSION = 18;
  private static final Set<String> FALSE_SPELLINGS = Set.of("off", "false", "no", "0");
  private static final String RELOAD = "; SELECT pg_reload_conf()";
  private static final String RESTART = ", then restart PostgreSQL";

  private SettingChecks() {}

  /** Describes each setting under which the agent must not run, with its fix. */
  public static List<String> findErrors(Connection connection) throws SQLException {
    return checkSettings(connection).stream()
        .filter(check -> check.level() == Check.Level.ERROR)
        .map(Check::formatFailure)
        .toList();
  }

  static List<Check> checkSettings(Connection connection) throws SQLException {
    List<Check> checks = new ArrayList<>();
    checks.add(checkVersion(connection));
    checks.add(checkRole(connection));
    checks.add(checkEquals(connection, "fsync", "on", RELOAD));
    checks.add(checkEquals(connection, "full_page_writes", "on", RELOAD));
    checks.add(checkEquals(connection, "wal_level", "logical", RESTART));
    checks.add(checkEquals(connection, "track_commit_timestamp", "on", RESTART));
    checks.addAll(checkSessionDefault(connection, "synchronous_commit", "on", FALSE_SPELLINGS));
    checks.add(checkPublications(connection));
    // Triggers do not fire in the replica role, so such a session's edits would not be captured.
    checks.addAll(
        checkSessionDefault(connection, "session_replication_role", "origin", Set.of("replica")));
    for (String name : List.of("max_replication_slots", "max_wal_senders")) {
      String value = readSetting(connection, name);
      checks.add(
          Check.require(
              name,
              Integer.parseInt(value) >= 2,
              "at least 2",
              value,
              formatFix(name, "10") + RESTART));
    }
    String autovacuum = readSetting(connection, "autovacuum");
    checks.add(
        Check.recommend(
            "autovacuum",
            autovacuum.equals("on"),
            "on",
            autovacuum,
            formatFix("autovacuum", "on") + RELOAD));
    return checks;
  }

  private static Check checkVersion(Connection connection) throws SQLException {
    int major = connection.getMetaData().getDatabaseMajorVersion();
    String expected = MIN_MAJOR_VERSION + " to " + MAX_TESTED_MAJOR_VERSION;
    String actual = connection.getMetaData().getDatabaseProductVersion();
    return major > MAX_TESTED_MAJOR_VERSION
        ? Check.recommend("server_version", false, expected, actual, "use a tested version")
        : Check.require(
            "server_version", major >= MIN_MAJOR_VERSION, expected, actual, "upgrade PostgreSQL");
  }

  /** PostgreSQL cannot exclude Rowship's own tables, and a subscriber that lacks one stops. */
  private static Check checkPublications(Connection connection) throws SQLException {
    List<String> names =
        Sql.queryStrings(
            connection,
            "SELECT quote_ident(pubname) FROM pg_publication WHERE puballtables ORDER BY 1");
    return Check.recommendNone(
        "publications of all tables",
        names,
        "such a publication includes the schema rowship, which its subscribers lack; create it FOR TABLES IN SCHEMA with your own schemas");
  }

  private static Check checkRole(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT quote_ident(rolname), rolsuper OR rolreplication AND rolbypassrls FROM pg_roles WHERE rolname = current_user",
        row ->
            Check.require(
                "role " + row.getString(1),
                row.getBoolean(2),
                "REPLICATION and BYPASSRLS",
                row.getBoolean(2) ? "REPLICATION and BYPASSRLS" : "lacks at least one",
                "ALTER ROLE " + row.getString(1) + " REPLICATION BYPASSRLS"));
  }

  private static Check checkEquals(
      Connection connection, String name, String expected, String activation) throws SQLException {
    String actual = readSetting(connection, name);
    return Check.require(
        name, actual.equals(expected), expected, actual, formatFix(name, expected) + activation);
  }

  /** Checks the server's default, and each override for a role or for this database. */
  private static List<Check> checkSessionDefault(
      Connection connection, String name, String expected, Set<String> unsafeValues)
      throws SQLException {
    List<Check> checks = new ArrayList<>();
    Sql.forEachRow(
        connection,
        """
        SELECT split_part(entry, '=', 2), CASE WHEN setrole = 0 AND setdatabase <> 0 THEN format('DATABASE %I', current_database())
          ELSE 'ROLE ' || coalesce(nullif(setrole, 0)::regrole::text, 'ALL')
            || CASE WHEN setdatabase = 0 THEN '' ELSE format(' IN DATABASE %I', current_database()) END END
        FROM pg_db_role_setting, unnest(setconfig) entry
        WHERE split_part(entry, '=', 1) = ?
          AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        """,
        row -> {
          String value = row.getString(1);
          String scope = row.getString(2);
          if (unsafeValues.contains(value.toLowerCase(Locale.ROOT))) {
            checks.add(
                Check.require(
                    name + " of " + scope,
                    false,
                    expected,
                    value,
                    "ALTER " + scope + " RESET " + name));
          }
        },
        name);
    if (checks.isEmpty()) {
      String actual = readSetting(connection, name);
      checks.add(
          Check.require(
              name,
              !unsafeValues.contains(actual),
              expected,
              actual,
              formatFix(name, expected) + RELOAD));
    }
    return checks;
  }

  /** Returns the value that a new session gets, since the agent's sessions set their own. */
  private static String readSetting(Connection connection, String name) throws SQLException {
    return Sql.queryString(connection, "SELECT reset_val FROM pg_settings WHERE name = ?", name);
  }

  private static String formatFix(String name, String value) {
    return "ALTER SYSTEM SET " + name + " = " + value;
  }
}

package org.rowship.coordination.enrolment;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;

/** Writes the application's schema with pg_dump. Of Rowship's objects, the stamp columns remain. */
final class PgDump {
  /**
   * Rowship's triggers and policies, and the local tables that the agent cannot lock, with all that
   * depends on those. Each has its key in the archive's list, and a relation also its name.
   */
  private static final String OMITTED_OBJECTS =
      """
      WITH RECURSIVE omitted (catalog, oid) AS (
        SELECT g.tableoid, g.oid FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid WHERE pronamespace::regnamespace::text IN ('rowship', 'rowship_shadow')
        UNION SELECT tableoid, oid FROM pg_event_trigger WHERE starts_with(evtname, 'rowship_')
        UNION SELECT tableoid, oid FROM pg_policy WHERE starts_with(polname, 'rowship_')
        UNION SELECT tableoid, oid FROM pg_class WHERE relkind IN ('r', 'p') AND oid >= 16384
          AND NOT (has_table_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE'))
        UNION SELECT CASE WHEN r.oid IS NULL THEN classid ELSE 'pg_class'::regclass END, coalesce(ev_class, objid)
        FROM omitted o JOIN pg_depend ON refclassid = catalog AND refobjid = o.oid
          LEFT JOIN pg_rewrite r ON classid = r.tableoid AND r.oid = objid AND rulename = '_RETURN')
      SELECT catalog || ' ' || oid, CASE WHEN catalog = 'pg_class'::regclass THEN oid::regclass::text END FROM omitted
      """;

  private static final Pattern LIST_ENTRY = Pattern.compile("^\\d+; (\\d+ \\d+) (?!USER MAPPING)");
  private static final Pattern PASSWORD = Pattern.compile("(?<=//)([^:/@]*):([^/]*)@");

  /** psql's commands, and a setting that older servers lack. */
  private static final Pattern CLIENT_LINE =
      Pattern.compile("(?m)^(\\\\(un)?restrict \\w+|SET transaction_timeout = 0;)$");

  private final Database database;
  private final Connection connection;

  PgDump(Database database, Connection connection) {
    this.database = database;
    this.connection = connection;
  }

  String dumpSchema() throws SQLException, IOException {
    Path directory = Files.createTempDirectory("rowship-schema-");
    try {
      String archive = directory.resolve("archive").toString();
      Set<String> omittedKeys = writeArchive(archive);
      Path list = directory.resolve("list");
      Path script = directory.resolve("script");
      runProgram("pg_restore", List.of("--list", "--file=" + list, archive));
      List<String> entries = new ArrayList<>(Files.readAllLines(list));
      entries.removeIf(
          line -> {
            Matcher entry = LIST_ENTRY.matcher(line);
            return !entry.find() || omittedKeys.contains(entry.group(1));
          });
      Files.write(list, entries);
      runProgram(
          "pg_restore",
          List.of("--use-list=" + list, "--no-tablespaces", "--file=" + script, archive));
      return CLIENT_LINE.matcher(Files.readString(script)).replaceAll("");
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Returns the keys of the entries that no option of pg_dump excludes. */
  private Set<String> writeArchive(String archive) throws SQLException, IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--schema-only",
                "--format=custom",
                "--encoding=UTF8",
                "--exclude-schema=rowship|rowship_shadow",
                "--no-publications",
                "--no-subscriptions",
                "--no-password",
                "--lock-wait-timeout=10000",
                "--file=" + archive,
                "--dbname=" + PASSWORD.matcher(database.getUrl()).replaceFirst("$1@")));
    Set<String> omittedKeys = new HashSet<>();
    Sql.forEachRow(
        connection,
        OMITTED_OBJECTS,
        row -> {
          omittedKeys.add(row.getString(1));
          if (row.getString(2) != null) {
            arguments.add("--exclude-table=" + row.getString(2));
          }
        });
    runProgram("pg_dump", arguments);
    return omittedKeys;
  }

  /** The password goes in the environment, because other users can read arguments. */
  private void runProgram(String name, List<String> arguments) throws SQLException, IOException {
    ProcessBuilder builder = new ProcessBuilder(findProgram(name)).redirectErrorStream(true);
    builder.command().addAll(arguments);
    Matcher login = PASSWORD.matcher(database.getUrl());
    if (login.find()) {
      String encoded = login.group(2).replace("+", "%2B");
      builder.environment().put("PGPASSWORD", URLDecoder.decode(encoded, StandardCharsets.UTF_8));
    }
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(name + " could not write the schema: " + output);
    }
  }

  /** Prefers the server's own program to that on the PATH, which may be too old for it. */
  private String findProgram(String name) throws SQLException {
    if (!Sql.queryBoolean(connection, "SELECT has_function_privilege('pg_config()', 'EXECUTE')")) {
      return name;
    }
    Path program =
        Sql.queryOne(
            connection,
            "SELECT setting FROM pg_config() WHERE name = 'BINDIR'",
            row -> Path.of(row.getString(1), name));
    return Files.isExecutable(program) ? program.toString() : name;
  }
}

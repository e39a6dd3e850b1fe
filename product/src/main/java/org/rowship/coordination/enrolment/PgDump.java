package org.rowship.coordination.enrolment;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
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
import org.rowship.platform.database.ClientPrograms;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.LibpqLogin;
import org.rowship.platform.database.Sql;

/** Writes the application's schema with pg_dump. Of Rowship's objects, the stamp columns remain. */
final class PgDump {
  /**
   * Rowship's triggers and policies, and the local tables that the agent cannot lock, with all that
   * depends on those.
   */
  private static final String OMITTED_OBJECTS =
      """
      WITH RECURSIVE omitted (catalog, oid) AS (
        SELECT g.tableoid, g.oid FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid WHERE pronamespace::regnamespace::text IN ('rowship', 'rowship_shadow')
        UNION SELECT tableoid, oid FROM pg_event_trigger WHERE starts_with(evtname, 'rowship_')
        UNION SELECT tableoid, oid FROM pg_policy WHERE starts_with(polname, 'rowship_first_copy')
        UNION SELECT tableoid, oid FROM pg_class WHERE relkind IN ('r', 'p') AND oid >= 16384
          AND NOT (has_table_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE'))
        UNION SELECT CASE WHEN r.oid IS NULL THEN classid ELSE 'pg_class'::regclass END, coalesce(ev_class, objid)
        FROM omitted o JOIN pg_depend ON refclassid = catalog AND refobjid = o.oid
          LEFT JOIN pg_rewrite r ON classid = r.tableoid AND r.oid = objid AND rulename = '_RETURN')
      """;

  /** The key of each omitted object in the archive's list, and for a relation also its name. */
  private static final String OMITTED_KEYS =
      OMITTED_OBJECTS
          + "SELECT catalog || ' ' || oid, CASE WHEN catalog = 'pg_class'::regclass THEN oid::regclass::text END FROM omitted";

  /** Without a restrictive policy, its table would admit more rows than at this office. */
  private static final String SUBSTITUTE_POLICIES =
      OMITTED_OBJECTS
          + """
      SELECT format('CREATE POLICY %I ON %s AS RESTRICTIVE FOR %s TO %s %s (false);', polname, polrelid::regclass,
          CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
          (SELECT string_agg(coalesce(nullif(role, 0)::regrole::text, 'PUBLIC'), ', ') FROM unnest(polroles) role),
          CASE polcmd WHEN 'a' THEN 'WITH CHECK' ELSE 'USING' END),
        format('The restrictive policy %I on %s admits no row, because it uses a table that the agent of the inviting office cannot read. Create that table, and correct the policy with ALTER POLICY.',
          polname, polrelid::regclass)
      FROM pg_policy p WHERE NOT polpermissive AND NOT starts_with(polname, 'rowship_first_copy')
        AND (p.tableoid, p.oid) IN (TABLE omitted) AND ('pg_class'::regclass::oid, polrelid) NOT IN (TABLE omitted)
      ORDER BY 1
      """;

  /**
   * A dump creates its indexes without a search path, and omits the one that an extension's indexed
   * function got from Rowship.
   */
  private static final String EXTENSION_FUNCTION_PATHS =
      """
      SELECT concat(string_agg(format(' ALTER FUNCTION %s SET search_path = %s;', p.oid::regprocedure, (
        SELECT string_agg(quote_literal(coalesce(replace(part[1], '""', '"'), part[2])), ', ')
        FROM regexp_matches(substr(setting, 13), '"((?:[^"]|"")*)"|([^", ]+)', 'g') part)), ''))
      FROM pg_proc p JOIN pg_depend e ON (e.classid, e.objid, e.deptype) = (p.tableoid, p.oid, 'e'), unnest(p.proconfig) setting
      WHERE setting LIKE 'search_path=%pg_temp' AND EXISTS (
        SELECT FROM pg_depend d WHERE (d.classid, d.refclassid, d.refobjid) = ('pg_class'::regclass, p.tableoid, p.oid))
      """;

  private static final Pattern LIST_ENTRY = Pattern.compile("^\\d+; (\\d+ \\d+) (?!USER MAPPING)");

  /** {@code notice} tells the joining office's operator about {@code statement}. */
  record SubstitutePolicy(String statement, String notice) {}

  private final Database database;
  private final Connection connection;

  PgDump(Database database, Connection connection) {
    this.database = database;
    this.connection = connection;
  }

  List<SubstitutePolicy> readSubstitutePolicies() throws SQLException {
    return Sql.query(
        connection,
        SUBSTITUTE_POLICIES,
        row -> new SubstitutePolicy(row.getString(1), row.getString(2)));
  }

  String dumpSchema() throws SQLException, IOException {
    Path directory = Files.createTempDirectory("rowship-schema-");
    try {
      String archive = directory.resolve("archive").toString();
      Set<String> omittedKeys = writeArchive(archive, directory);
      Path list = directory.resolve("list");
      Path script = directory.resolve("script");
      runProgram(createBuilder("pg_restore", List.of("--list", "--file=" + list, archive)));
      List<String> entries = new ArrayList<>(Files.readAllLines(list));
      entries.removeIf(
          line -> {
            Matcher entry = LIST_ENTRY.matcher(line);
            return !entry.find() || omittedKeys.contains(entry.group(1));
          });
      Files.write(list, entries);
      runProgram(
          createBuilder(
              "pg_restore",
              List.of("--use-list=" + list, "--no-tablespaces", "--file=" + script, archive)));
      return DumpScript.insertAfterExtensions(
          DumpScript.removeClientCommands(Files.readString(script)),
          Sql.queryString(connection, EXTENSION_FUNCTION_PATHS));
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Returns the keys of the entries that no option of pg_dump excludes. */
  private Set<String> writeArchive(String archive, Path directory)
      throws SQLException, IOException {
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
                "--file=" + archive));
    Set<String> omittedKeys = new HashSet<>();
    Sql.forEachRow(
        connection,
        OMITTED_KEYS,
        row -> {
          omittedKeys.add(row.getString(1));
          if (row.getString(2) != null) {
            arguments.add("--exclude-table=" + row.getString(2));
          }
        });
    ProcessBuilder builder = createBuilder("pg_dump", arguments);
    // The joining office parses the whole script before the script's own setting takes effect.
    LibpqLogin.addLogin(builder, database, "-c standard_conforming_strings=on", directory);
    runProgram(builder);
    return omittedKeys;
  }

  private ProcessBuilder createBuilder(String name, List<String> arguments) throws SQLException {
    ProcessBuilder builder =
        new ProcessBuilder(ClientPrograms.findProgram(connection, name)).redirectErrorStream(true);
    builder.command().addAll(arguments);
    return builder;
  }

  private static void runProgram(ProcessBuilder builder) throws IOException {
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(builder.command().get(0) + " could not write the schema: " + output);
    }
  }
}

package org.rowship.storage.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.platform.text.TextTable;
import org.rowship.storage.catalog.IncompatibilityReport.SchemaIncompatibility;

/** Checks a set of tables without changing or locking them, and orders the fixes into a script. */
public final class IncompatibilityFinder {
  private final Connection connection;
  private final List<TableConfig> addedTables;
  private final Set<String> tableNames = new LinkedHashSet<>();
  private final List<SchemaIncompatibility> obstacles = new ArrayList<>();

  /** Two tables can report the same fix. */
  private final Set<String> scriptParts = new LinkedHashSet<>();

  private record DependentObject(String dropStatement, String createScript) {}

  private IncompatibilityFinder(Connection connection, List<TableConfig> addedTables)
      throws SQLException {
    this.connection = connection;
    this.addedTables = addedTables;
    resolveNames(addedTables);
  }

  /** Checks the tables that are replicated, together with {@code addedTables}. */
  public static IncompatibilityReport findObstacles(
      Connection connection, List<TableConfig> addedTables) throws SQLException {
    IncompatibilityFinder finder = new IncompatibilityFinder(connection, addedTables);
    return finder.createReport(finder.tableNames, true);
  }

  /** Returns only the findings that {@code addedTables} add. */
  public static IncompatibilityReport findAddedObstacles(
      Connection connection, List<TableConfig> addedTables) throws SQLException {
    IncompatibilityFinder before = new IncompatibilityFinder(connection, List.of());
    IncompatibilityFinder after = new IncompatibilityFinder(connection, addedTables);
    return after
        .createReport(Sets.difference(after.tableNames, before.tableNames), true)
        .subtract(before.createReport(Set.of(), true));
  }

  /** Omits the unsafe columns and sequences that an upgraded network already has at each office. */
  public static IncompatibilityReport findJoinObstacles(
      Connection connection, List<TableConfig> tables) throws SQLException {
    IncompatibilityFinder finder = new IncompatibilityFinder(connection, tables);
    return finder.createReport(finder.tableNames, false);
  }

  /**
   * Describes each column that is too narrow for its keys, draws them from a sequence without a
   * range, or names large objects, each name that is a keyword, and each replica trigger that an
   * eviction would make wrong. It checks {@code tableIds} and the tables from which their keys
   * come, or all tables if that is null.
   */
  public static List<String> findMigrationObstacles(
      Connection connection, @Nullable List<Integer> tableIds) throws SQLException {
    return Sql.queryStrings(
        connection,
        """
        WITH RECURSIVE source (relation) AS (
          SELECT relation FROM rowship.replicated_table WHERE (table_id = ANY (?::int[])) IS NOT FALSE
          UNION SELECT confrelid::regclass FROM source JOIN pg_constraint ON conrelid = relation AND contype = 'f')
        SELECT message FROM (SELECT ARRAY(
          SELECT relation FROM source JOIN rowship.replicated_table USING (relation) WHERE definition IS NOT NULL)) t (tables), LATERAL (
          SELECT message FROM rowship.find_column_obstacles(tables)
          UNION ALL SELECT message FROM rowship.find_keyword_names(tables, ?)
          UNION ALL SELECT rowship.find_mixed_triggers(tables)
          UNION ALL SELECT message FROM rowship.find_sequence_obstacles(tables, is_bound_only => true)) obstacle
        """,
        tableIds == null ? null : (Object) Ints.toArray(tableIds),
        SchemaDescription.NEW_KEYWORDS);
  }

  private void resolveNames(List<TableConfig> addedTables) throws SQLException {
    tableNames.addAll(
        Sql.queryStrings(connection, "SELECT unnest(rowship.list_root_tables())::text"));
    for (TableConfig table : addedTables) {
      try {
        tableNames.add(TableInstaller.resolveName(connection, table.name()));
      } catch (IllegalArgumentException e) {
        addIncompatibility(new SchemaIncompatibility(String.valueOf(e.getMessage()), null));
      }
    }
  }

  /** The checks of a single table run only for {@code checkedNames}. */
  private IncompatibilityReport createReport(Set<String> checkedNames, boolean areTablesNew)
      throws SQLException {
    Object tables = tableNames.toArray(String[]::new);
    addIncompatibilitys(
        "SELECT format('table %s %s', t, problem), fix FROM unnest(?::regclass[]) t, rowship.find_table_problems(t)",
        checkedNames.toArray(String[]::new));
    List<DependentObject> dependents =
        Sql.query(
            connection,
            Sql.readScript("dependent_objects.sql"),
            row -> new DependentObject(row.getString(1), row.getString(2)),
            tables,
            tables);
    Lists.reverse(dependents).forEach(dependent -> scriptParts.add(dependent.dropStatement()));
    addIncompatibilitys(
        "SELECT o.* FROM (SELECT ?::regclass[]) t (tables), rowship.find_column_obstacles(tables) o WHERE %s OR relation <> ALL (tables) OR column_name IN (SELECT attname FROM rowship.get_unique_serial_columns(relation)) ORDER BY 1"
            .formatted(areTablesNew),
        tables);
    Sql.forEachRow(
        connection,
        "SELECT * FROM rowship.find_implied_references(?::regclass[]) WHERE fix IS NOT NULL ORDER BY 1",
        row -> addToScript(new SchemaIncompatibility(row.getString(1), row.getString(2))),
        tables);
    dependents.forEach(dependent -> scriptParts.add("\n" + dependent.createScript()));
    if (areTablesNew) {
      addIncompatibilitys("SELECT rowship.find_mixed_triggers(?::regclass[]), NULL", tables);
      addIncompatibilitys(
          "SELECT * FROM rowship.find_keyword_names(?::regclass[], '%s')"
              .formatted(SchemaDescription.NEW_KEYWORDS),
          tables);
      addIncompatibilitys(
          "SELECT * FROM rowship.find_path_obstacles(?::regclass[]) ORDER BY 1", tables);
      addIncompatibilitys(
          "SELECT * FROM rowship.find_sequence_obstacles(?::regclass[], is_bound_only => false) ORDER BY 1",
          tables);
    }
    addIncompatibilitys("SELECT rowship.find_subscriber_obstacles(?::regclass[]), NULL", tables);
    ScopeChecks.findObstacles(connection, addedTables).forEach(this::addIncompatibility);
    // Renames come last, because the other fixes use the old names.
    addIncompatibilitys(
        "SELECT * FROM rowship.find_table_obstacles(?::regclass[]) ORDER BY fix ~ ' RENAME ', 1",
        tables);
    return new IncompatibilityReport(
        obstacles,
        Sql.queryStrings(
            connection, "SELECT rowship.find_warnings(?::regclass[]) ORDER BY 1", tables),
        "BEGIN;\nSET LOCAL check_function_bodies = off;\n%s\nCOMMIT;\n"
            .formatted(String.join("\n", scriptParts)));
  }

  private void addIncompatibilitys(String query, Object tables) throws SQLException {
    Sql.forEachRow(
        connection,
        query,
        row -> addIncompatibility(new SchemaIncompatibility(row.getString(1), row.getString(2))),
        tables);
  }

  private void addIncompatibility(SchemaIncompatibility obstacle) {
    obstacles.add(obstacle);
    addToScript(obstacle);
  }

  private void addToScript(SchemaIncompatibility obstacle) {
    String comment = TextTable.escapeControls(obstacle.message());
    if (obstacle.fix() == null) {
      scriptParts.add("\n-- NOT FIXED: " + comment);
    } else {
      scriptParts.add("\n-- " + comment.replaceFirst("; run .*", ""));
      scriptParts.add(obstacle.fix());
    }
  }
}

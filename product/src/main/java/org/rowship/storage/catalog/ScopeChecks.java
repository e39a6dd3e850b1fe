package org.rowship.storage.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rowship.core.subset.Scope;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;

/** Finds the scopes, and the foreign keys, with which a partial office could not hold its rows. */
public final class ScopeChecks {
  private static final Set<String> SCOPE_TYPES = Set.of("int2", "int4", "int8", "text", "varchar");

  private static final String COLUMN =
      """
      SELECT format_type(atttypid, atttypmod),
        coalesce((SELECT typname FROM pg_type WHERE oid = (rowship.get_base_type(atttypid, -1)).base_oid AND typnamespace = 'pg_catalog'::regnamespace), ''),
        attname::text = ANY (rowship.get_key_columns(attrelid)), attnotnull
      FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND attname = ?
      """;

  /** The views and functions that select other columns while they group by the primary key. */
  private static final String KEY_DEPENDENTS =
      """
      SELECT coalesce('view ' || (SELECT ev_class::regclass FROM pg_rewrite r WHERE r.oid = objid AND classid = r.tableoid), pg_describe_object(classid, objid, 0))
      FROM pg_constraint k JOIN pg_depend ON refclassid = k.tableoid AND refobjid = k.oid AND deptype = 'n'
      WHERE conrelid = ?::regclass AND contype = 'p' AND NOT rowship.get_key_columns(conrelid) @> ?::text[] ORDER BY 1
      """;

  private final Connection connection;

  /** Each replicated or added table, by its qualified name. */
  private final Map<String, TableConfig> tablesByName = new LinkedHashMap<>();

  /** The names of each scoped table's scope columns, as the catalog spells them. */
  private final Map<String, List<String>> scopesByTableName = new LinkedHashMap<>();

  private final List<Obstacle> obstacles = new ArrayList<>();

  /** {@code isConvertible} is set if a {@link ScopeConversion} of the table removes it. */
  private record Obstacle(String tableName, String predicate, boolean isConvertible) {}

  private record ScopeColumn(
      String declaredType, String baseType, boolean isInKey, boolean isRequired) {}

  private ScopeChecks(Connection connection) {
    this.connection = connection;
  }

  /** Checks the replicated tables together with {@code addedTables}. Each message has a remedy. */
  public static List<IncompatibilityReport.SchemaIncompatibility> findObstacles(
      Connection connection, List<TableConfig> addedTables) throws SQLException {
    return addedTables.stream().anyMatch(table -> !table.scope().isEmpty())
            || SubsetStore.isInUse(connection)
        ? new ScopeChecks(connection).checkTables(addedTables)
        : List.of();
  }

  /** Like {@link #findObstacles} for the replicated tables alone. */
  public static List<String> describeObstacles(Connection connection) throws SQLException {
    return Lists.transform(
        findObstacles(connection, List.of()), IncompatibilityReport.SchemaIncompatibility::message);
  }

  /** Refuses the scopes of tables that a migration is about to add. */
  public static void checkAddedTables(Connection connection, List<TableConfig> addedTables)
      throws SQLException {
    if (addedTables.stream().anyMatch(table -> !table.scope().isEmpty())) {
      checkReleases(connection, "--scope");
      new IncompatibilityReport(findObstacles(connection, addedTables), List.of(), "")
          .subtract(new IncompatibilityReport(findObstacles(connection, List.of()), List.of(), ""))
          .requireNoObstacles();
    }
  }

  /**
   * Refuses the first scope or subscription while an office may have a release that would ignore
   * it. An office that is invited later has announced no release, and can join only with this one.
   */
  public static void checkReleases(Connection connection, String optionName) throws SQLException {
    if (!SubsetStore.isInUse(connection)) {
      OfficeReleases.requireFormat5(connection, optionName);
    }
  }

  private List<IncompatibilityReport.SchemaIncompatibility> checkTables(
      List<TableConfig> addedTables) throws SQLException {
    for (TableConfig table : TableEntry.filterUserTables(TableEntry.readAll(connection))) {
      checkTable(table);
    }
    Set<String> replicatedNames = Set.copyOf(tablesByName.keySet());
    for (TableConfig table : addedTables) {
      checkTable(table);
    }
    Set<String> inconvertibleNames =
        obstacles.stream()
            .filter(obstacle -> !obstacle.isConvertible())
            .map(Obstacle::tableName)
            .collect(Collectors.toSet());
    Set<String> invalidNames =
        obstacles.stream().map(Obstacle::tableName).collect(Collectors.toSet());
    List<ForeignKeyColumns> foreignKeys = ForeignKeyColumns.readAll(connection);
    for (ForeignKeyColumns key : foreignKeys) {
      checkForeignKey(
          key, invalidNames.contains(key.child()) || invalidNames.contains(key.parent()));
    }
    if (obstacles.isEmpty()) {
      return List.of();
    }
    ScopeConversion conversion =
        new ScopeConversion(
            connection,
            scopesByTableName,
            Sets.difference(tablesByName.keySet(), Sets.union(replicatedNames, inconvertibleNames)),
            foreignKeys);
    return obstacles.stream()
        .map(
            obstacle ->
                new IncompatibilityReport.SchemaIncompatibility(
                    requireNonNull(tablesByName.get(obstacle.tableName()))
                        .scope()
                        .describeError(
                            "the scope of table "
                                + obstacle.tableName()
                                + " "
                                + obstacle.predicate()),
                    obstacle.isConvertible() ? conversion.findScript(obstacle.tableName()) : null))
        .toList();
  }

  /** Other checks report a table that is missing, or is replicated with the same scope. */
  private void checkTable(TableConfig table) throws SQLException {
    String tableName = TableInstaller.findName(connection, table.name()).orElse(null);
    if (tableName == null) {
      return;
    }
    TableConfig replicated = tablesByName.putIfAbsent(tableName, table);
    if (table.scope().isEmpty()) {
      return;
    } else if (replicated != null) {
      if (!parseNames(replicated).equals(parseNames(table))) {
        addObstacle(
            tableName,
            false,
            "cannot change while the table is replicated; stop its writers, run 'rowship table remove' for it and the tables that reference it, and add them with --scope");
      }
      return;
    }
    List<String> columnNames = new ArrayList<>();
    for (String configuredName : table.scope().getColumnNames()) {
      String name = parseName(configuredName);
      if (columnNames.contains(name)) {
        addObstacle(
            tableName, false, "names the column %s twice; remove one".formatted(configuredName));
      } else {
        columnNames.add(name);
        checkColumn(tableName, name);
      }
    }
    if (columnNames.size() > Scope.MAX_COLUMN_COUNT) {
      addObstacle(
          tableName,
          false,
          "has %d columns; name at most %d".formatted(columnNames.size(), Scope.MAX_COLUMN_COUNT));
    }
    for (String dependent :
        Sql.queryStrings(
            connection, KEY_DEPENDENTS, tableName, columnNames.toArray(String[]::new))) {
      addObstacle(
          tableName,
          false,
          "needs a new primary key, but the %s groups by the present one; list all its selected columns in GROUP BY"
              .formatted(dependent));
    }
    if (table.token()) {
      addObstacle(
          tableName,
          false,
          "cannot be combined with tokens, because a token's first holder may not hold its row; omit the scope or the tokens");
    }
    scopesByTableName.put(tableName, columnNames);
  }

  private static Set<String> parseNames(TableConfig table) {
    return table.scope().getColumnNames().stream()
        .map(ScopeChecks::parseName)
        .collect(Collectors.toSet());
  }

  /** Reads a column's name as SQL does. */
  static String parseName(String configuredName) {
    return configuredName.matches("(?s)\".+\"")
        ? configuredName.substring(1, configuredName.length() - 1).replace("\"\"", "\"")
        : Ascii.toLowerCase(configuredName);
  }

  private void checkColumn(String tableName, String name) throws SQLException {
    ScopeColumn column =
        Sql.queryFirst(
                connection,
                COLUMN,
                row ->
                    new ScopeColumn(
                        row.getString(1), row.getString(2), row.getBoolean(3), row.getBoolean(4)),
                tableName,
                name)
            .orElse(null);
    if (column == null) {
      addObstacle(
          tableName,
          true,
          "names the column %s, which does not exist; correct the name, or add the column. The fix script adds it to a table that has a NOT NULL foreign key to a scoped table"
              .formatted(name));
    } else if (!SCOPE_TYPES.contains(column.baseType())) {
      addObstacle(
          tableName,
          false,
          "has the column %s of type %s; use a smallint, integer, bigint, text or varchar column"
              .formatted(name, column.declaredType()));
    } else if (!column.isRequired()) {
      addObstacle(
          tableName,
          false,
          "has the column %s, which allows NULL and so cannot be in the primary key; make it NOT NULL, with a default such as 0 for rows that belong to no site yet"
              .formatted(name));
    } else if (!column.isInKey()) {
      addObstacle(
          tableName,
          true,
          "has the column %s, which is not in the primary key; add it to that key, and keep the earlier key as a UNIQUE constraint"
              .formatted(name));
    }
  }

  /** The pairing of the columns is checked only once both scopes are valid. */
  private void checkForeignKey(ForeignKeyColumns key, boolean hasInvalidScope) {
    List<String> childScope = scopesByTableName.get(key.child());
    List<String> parentScope = scopesByTableName.get(key.parent());
    if (parentScope == null || !tablesByName.containsKey(key.child())) {
      return;
    } else if (childScope == null) {
      addObstacle(
          key.parent(),
          false,
          "would leave rows of the shared table %s without the rows that its foreign key %s references; give %1$s the same scope, or drop that foreign key"
              .formatted(key.child(), key.name()));
    } else if (!hasInvalidScope && !key.pairsScopes(childScope, parentScope)) {
      addObstacle(
          key.child(),
          false,
          "must be paired with that of %s in the foreign key %s; make it reference (%s) with (%s), besides the other key columns"
              .formatted(
                  key.parent(),
                  key.name(),
                  String.join(", ", parentScope),
                  String.join(", ", childScope)));
    }
  }

  private void addObstacle(String tableName, boolean isConvertible, String predicate) {
    obstacles.add(new Obstacle(tableName, predicate, isConvertible));
  }
}

package org.rowship.storage.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.subset.Scope;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;

/** Finds the scopes, and the foreign keys, with which a partial office could not hold its rows. */
public final class ScopeChecks {
  private static final Set<String> SCOPE_TYPES = Set.of("int2", "int4", "int8", "text", "varchar");

  private static final String COLUMN =
      """
      SELECT attname, format_type(atttypid, atttypmod),
        (SELECT typname FROM pg_type WHERE oid = (rowship.get_base_type(atttypid, -1)).base_oid AND typnamespace = 'pg_catalog'::regnamespace),
        attname::text = ANY (rowship.get_key_columns(attrelid))
      FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped AND ARRAY[attname::text] = parse_ident(?, false)
      """;

  private static final String FOREIGN_KEYS =
      """
      SELECT quote_ident(conname), coalesce(pg_partition_root(conrelid), conrelid)::regclass::text,
        coalesce(pg_partition_root(confrelid), confrelid)::regclass::text,
        ARRAY(SELECT (SELECT attname::text FROM pg_attribute WHERE (attrelid, attnum) = (conrelid, number)) FROM unnest(conkey) number),
        ARRAY(SELECT (SELECT attname::text FROM pg_attribute WHERE (attrelid, attnum) = (confrelid, number)) FROM unnest(confkey) number)
      FROM pg_constraint WHERE contype = 'f' AND conparentid = 0 ORDER BY 2, 1
      """;

  private final Connection connection;

  /** Each replicated or added table, by its qualified name. */
  private final Map<String, TableConfig> tablesByName = new LinkedHashMap<>();

  /** The scope columns of those tables whose scope is valid or empty. */
  private final Map<String, Set<String>> columnsByTableName = new HashMap<>();

  private final List<String> obstacles = new ArrayList<>();

  private record ScopeColumn(String name, String declaredType, String baseType, boolean isInKey) {}

  private record ForeignKey(
      String name,
      String child,
      String parent,
      List<String> childColumns,
      List<String> parentColumns) {}

  private ScopeChecks(Connection connection) {
    this.connection = connection;
  }

  /** Checks the replicated tables together with {@code addedTables}. Each message has a remedy. */
  public static List<String> findObstacles(Connection connection, List<TableConfig> addedTables)
      throws SQLException {
    if (addedTables.stream().allMatch(table -> table.scope().isEmpty())
        && !Sql.queryBoolean(connection, "SELECT EXISTS (TABLE rowship.table_scope)")) {
      return List.of();
    }
    ScopeChecks checks = new ScopeChecks(connection);
    for (TableConfig table :
        Iterables.concat(
            TableEntry.filterUserTables(TableEntry.readAll(connection)), addedTables)) {
      TableInstaller.findName(connection, table.name())
          .ifPresent(name -> checks.tablesByName.putIfAbsent(name, table));
    }
    for (Map.Entry<String, TableConfig> table : checks.tablesByName.entrySet()) {
      checks.checkTable(table.getKey(), table.getValue());
    }
    Sql.forEachRow(
        connection,
        FOREIGN_KEYS,
        row ->
            checks.checkForeignKey(
                new ForeignKey(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    Sql.getStrings(row, 4),
                    Sql.getStrings(row, 5))));
    return checks.obstacles;
  }

  /** Refuses the scopes of tables that a migration is about to add. */
  public static void checkAddedTables(Connection connection, List<TableConfig> addedTables)
      throws SQLException {
    if (addedTables.stream().anyMatch(table -> !table.scope().isEmpty())) {
      checkReleases(connection, "--scope");
      List<String> obstacles = new ArrayList<>(findObstacles(connection, addedTables));
      obstacles.removeAll(findObstacles(connection, List.of()));
      if (!obstacles.isEmpty()) {
        throw new IllegalArgumentException(String.join("\n", obstacles));
      }
    }
  }

  /**
   * Refuses the first scope or subscription while an office may have a release that would ignore
   * it. An office that is invited later has announced no release, and can join only with this one.
   */
  public static void checkReleases(Connection connection, String optionName) throws SQLException {
    List<String> names =
        Sql.queryStrings(connection, "SELECT unnest(rowship.get_outdated_offices(4)) ");
    if (!names.isEmpty() && !SubsetStore.isInUse(connection)) {
      throw new IllegalArgumentException(
          "%s needs release 0.4.0 at every office, and %s may have an earlier one; upgrade or retire each, and let it connect"
              .formatted(optionName, String.join(", ", names)));
    }
  }

  private void checkTable(String tableName, TableConfig table) throws SQLException {
    int obstacleCount = obstacles.size();
    Set<String> columnNames = new LinkedHashSet<>();
    for (String name : table.scope().getColumnNames()) {
      ScopeColumn column = findColumn(tableName, name);
      if (column == null) {
        addObstacle(
            tableName,
            "names the column %s, which does not exist; name columns of the primary key"
                .formatted(name));
      } else if (!columnNames.add(column.name())) {
        addObstacle(tableName, "names the column %s twice; remove one".formatted(name));
      } else if (!SCOPE_TYPES.contains(column.baseType())) {
        addObstacle(
            tableName,
            "has the column %s of type %s; use a smallint, integer, bigint, text or varchar column"
                .formatted(name, column.declaredType()));
      } else if (!column.isInKey()) {
        addObstacle(
            tableName,
            "has the column %s, which is not in the primary key; add it to that key, and keep the earlier key as a UNIQUE constraint"
                .formatted(name));
      }
    }
    if (columnNames.size() > Scope.MAX_COLUMN_COUNT) {
      addObstacle(
          tableName,
          "has %d columns; name at most %d".formatted(columnNames.size(), Scope.MAX_COLUMN_COUNT));
    }
    if (table.token() && !table.scope().isEmpty()) {
      addObstacle(
          tableName,
          "cannot be combined with tokens, because a token's first holder may not hold its row; omit the scope or the tokens");
    }
    if (obstacles.size() == obstacleCount) {
      columnsByTableName.put(tableName, columnNames);
    }
  }

  private @Nullable ScopeColumn findColumn(String tableName, String name) throws SQLException {
    return Sql.queryFirst(
            connection,
            COLUMN,
            row ->
                new ScopeColumn(
                    row.getString(1),
                    row.getString(2),
                    String.valueOf(row.getString(3)),
                    row.getBoolean(4)),
            tableName,
            name)
        .orElse(null);
  }

  /**
   * An office must hold a referenced row wherever it holds the referencing one, and between scoped
   * tables also the reverse.
   */
  private void checkForeignKey(ForeignKey key) {
    Set<String> childScope = columnsByTableName.get(key.child());
    Set<String> parentScope = columnsByTableName.get(key.parent());
    if (childScope == null || parentScope == null || parentScope.isEmpty()) {
      return;
    }
    Set<String> unpairedChildColumns = new HashSet<>(childScope);
    Set<String> unpairedParentColumns = new HashSet<>(parentScope);
    for (int index = 0; index < key.childColumns().size(); index++) {
      String childColumn = key.childColumns().get(index);
      String parentColumn = key.parentColumns().get(index);
      if (childScope.contains(childColumn) && parentScope.contains(parentColumn)) {
        unpairedChildColumns.remove(childColumn);
        unpairedParentColumns.remove(parentColumn);
      }
    }
    if (childScope.isEmpty()) {
      addObstacle(
          key.parent(),
          "would leave rows of the shared table %s without the rows that its foreign key %s references; give %1$s the same scope, or drop that foreign key"
              .formatted(key.child(), key.name()));
    } else if (!unpairedChildColumns.isEmpty() || !unpairedParentColumns.isEmpty()) {
      addObstacle(
          key.child(),
          "must be paired with that of %s in the foreign key %s; make it reference (%s) with (%s), besides the other key columns"
              .formatted(
                  key.parent(),
                  key.name(),
                  String.join(", ", parentScope),
                  String.join(", ", childScope)));
    }
  }

  private void addObstacle(String tableName, String predicate) {
    obstacles.add(
        requireNonNull(tablesByName.get(tableName))
            .scope()
            .describeError("the scope of table " + tableName + " " + predicate));
  }
}

package org.rowship.storage.catalog;

import static java.util.Objects.requireNonNull;
import static org.rowship.storage.catalog.ScopeCopy.joinColumns;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;

/**
 * Writes the script that gives tables a scope before they are replicated. Each primary key gains
 * the scope columns, and the earlier one stays as a UNIQUE constraint. A table without those
 * columns gets them by a {@link ScopeCopy}, so the application's statements need not name them.
 */
final class ScopeConversion {
  private final Connection connection;
  private final Map<String, List<String>> scopesByTableName;
  private final Set<String> alterableNames;
  private final List<ForeignKeyColumns> foreignKeys;
  private final Set<String> visitedNames = new HashSet<>();

  /**
   * For each table whose key has its scope after the script, the types for a copy of those columns.
   * They are the widest ones, because another fix or a later migration can widen the originals.
   */
  private final Map<String, List<String>> typesByTableName = new HashMap<>();

  private final Map<ForeignKeyColumns, String> newDefinitions = new LinkedHashMap<>();
  private final Set<String> statements = new LinkedHashSet<>();

  /**
   * Plans the script.
   *
   * @param scopesByTableName the scope columns' names of each scoped table, replicated or added
   * @param alterableNames the tables that the script may alter
   */
  ScopeConversion(
      Connection connection,
      Map<String, List<String>> scopesByTableName,
      Set<String> alterableNames,
      List<ForeignKeyColumns> foreignKeys)
      throws SQLException {
    this.connection = connection;
    this.scopesByTableName = scopesByTableName;
    this.alterableNames = alterableNames;
    this.foreignKeys = foreignKeys;
    for (String tableName : scopesByTableName.keySet()) {
      convertTable(tableName);
    }
  }

  /** Returns the script if it gives the table its scope, or null if that takes a decision. */
  @Nullable String findScript(String tableName) {
    if (!alterableNames.contains(tableName) || !typesByTableName.containsKey(tableName)) {
      return null;
    }
    List<String> script = new ArrayList<>();
    newDefinitions
        .keySet()
        .forEach(
            key ->
                script.add(
                    "ALTER TABLE %s DROP CONSTRAINT %s;".formatted(key.child(), key.name())));
    script.addAll(statements);
    newDefinitions.forEach(
        (key, definition) ->
            script.add(
                "ALTER TABLE %s ADD CONSTRAINT %s %s;"
                    .formatted(key.child(), key.name(), definition)));
    return String.join("\n", script);
  }

  /** Converts the referenced tables first. Tables that reference each other stay as they are. */
  private void convertTable(String tableName) throws SQLException {
    if (!visitedNames.add(tableName)) {
      return;
    }
    List<String> scope = getScope(tableName);
    List<ForeignKeyColumns> unpaired =
        foreignKeys.stream()
            .filter(
                key ->
                    key.child().equals(tableName)
                        && scopesByTableName.containsKey(key.parent())
                        && !key.pairsScopes(scope, getScope(key.parent())))
            .toList();
    for (ForeignKeyColumns key : unpaired) {
      convertTable(key.parent());
    }
    List<String> types =
        Sql.queryStrings(
            connection,
            "SELECT CASE typcategory WHEN 'N' THEN 'bigint' ELSE 'text' END FROM unnest(?::text[]) WITH ORDINALITY s (name, number) JOIN pg_attribute ON attrelid = ?::regclass AND attname = name JOIN pg_type t ON t.oid = atttypid ORDER BY number",
            scope.toArray(String[]::new),
            tableName);
    List<String> keyColumns = readKeyColumns(tableName);
    boolean isAlterable = alterableNames.contains(tableName);
    Optional<ForeignKeyColumns> source =
        unpaired.stream()
            .filter(key -> key.isRequired() && !key.parent().equals(tableName))
            .findFirst();
    if (keyColumns.isEmpty()
        || foreignKeys.stream()
            .anyMatch(key -> key.isOnPartition() && key.parent().equals(tableName))) {
      return;
    } else if (isAlterable
        && types.isEmpty()
        && source.isPresent()
        && unpaired.stream().allMatch(this::canPairScopes)) {
      String parentName = source.get().parent();
      types = requireNonNull(typesByTableName.get(parentName));
      statements.add(
          new ScopeCopy(
                  source.get(), scope, getScope(parentName), !alterableNames.contains(parentName))
              .createScript(connection, types));
    } else if (types.size() < scope.size()
        || !unpaired.isEmpty()
        || !(isAlterable || keyColumns.containsAll(scope))) {
      return;
    }
    if (!keyColumns.containsAll(scope)) {
      extendPrimaryKey(tableName, keyColumns);
    }
    for (ForeignKeyColumns key : unpaired) {
      pairScopes(key);
    }
    typesByTableName.put(tableName, types);
  }

  private boolean canPairScopes(ForeignKeyColumns key) {
    List<String> parentScope = getScope(key.parent());
    return !key.isOnPartition()
        && (typesByTableName.containsKey(key.parent()) || key.parent().equals(key.child()))
        && parentScope.size() == getScope(key.child()).size()
        && Collections.disjoint(parentScope, key.parentColumns());
  }

  /** A new scope of the referenced row then moves the referencing rows with it. */
  private void pairScopes(ForeignKeyColumns key) throws SQLException {
    List<String> parentScope = getScope(key.parent());
    List<String> parentColumns = concatenate(key.parentColumns(), parentScope);
    if (!Set.copyOf(parentColumns)
        .equals(Set.copyOf(concatenate(readKeyColumns(key.parent()), parentScope)))) {
      statements.add(
          "ALTER TABLE %s ADD UNIQUE (%s);"
              .formatted(key.parent(), joinColumns("", parentColumns)));
    }
    newDefinitions.put(
        key,
        "FOREIGN KEY (%s) REFERENCES %s (%s) ON UPDATE CASCADE%s"
            .formatted(
                joinColumns("", concatenate(key.childColumns(), getScope(key.child()))),
                key.parent(),
                joinColumns("", parentColumns),
                key.deleteAndTimingOptions()));
  }

  /** The UNIQUE constraint keeps the name, which ON CONFLICT and error handlers may use. */
  private void extendPrimaryKey(String tableName, List<String> keyColumns) throws SQLException {
    // The foreign keys that depend on its index use the UNIQUE constraint afterwards.
    foreignKeys.stream()
        .filter(
            key ->
                key.parent().equals(tableName)
                    && Set.copyOf(key.parentColumns()).equals(Set.copyOf(keyColumns)))
        .forEach(key -> newDefinitions.putIfAbsent(key, key.definition()));
    String constraintName =
        Sql.queryString(
            connection,
            "SELECT quote_ident(conname) FROM pg_constraint WHERE conrelid = ?::regclass AND contype = 'p'",
            tableName);
    statements.add(
        """
        -- A query that groups by the earlier key must also group by the columns that it selects.
        ALTER TABLE %s DROP CONSTRAINT %s, ADD CONSTRAINT %2$s UNIQUE (%s);
        ALTER TABLE %1$s ADD PRIMARY KEY (%s);"""
            .formatted(
                tableName,
                constraintName,
                joinColumns("", keyColumns),
                joinColumns("", concatenate(keyColumns, getScope(tableName)))));
  }

  private List<String> getScope(String tableName) {
    return requireNonNull(scopesByTableName.get(tableName));
  }

  private List<String> readKeyColumns(String tableName) throws SQLException {
    return Sql.queryStrings(
        connection, "SELECT unnest(rowship.get_key_columns(?::regclass))", tableName);
  }

  private static List<String> concatenate(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}

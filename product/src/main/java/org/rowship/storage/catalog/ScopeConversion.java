package org.rowship.storage.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;

/**
 * Writes the script that gives tables a scope before they are replicated. Each primary key gains
 * the scope columns and stays as a UNIQUE constraint. A table without those columns gets them from
 * the one scoped table that it references, through a trigger, so the application's statements need
 * not name them.
 */
final class ScopeConversion {
  private static final String COPY_SCOPE =
      """
      ALTER TABLE %1$s %2$s;
      -- This fires the table's own UPDATE triggers.
      UPDATE %1$s c SET (%3$s) = ROW(%4$s) FROM %5$s p WHERE %6$s;
      CREATE FUNCTION %7$s() RETURNS trigger LANGUAGE plpgsql AS %8$s;
      CREATE TRIGGER copy_scope BEFORE INSERT OR UPDATE OF %9$s ON %1$s FOR EACH ROW EXECUTE FUNCTION %7$s();""";

  /** The end of a foreign key's definition. */
  private static final Pattern KEPT_OPTIONS =
      Pattern.compile(
          "( ON DELETE (CASCADE|RESTRICT))?( DEFERRABLE( INITIALLY DEFERRED)?)?(?=( NOT VALID)?$)");

  private final Connection connection;
  private final Map<String, List<String>> scopesByTableName;
  private final Set<String> addedNames;
  private final List<ForeignKeyColumns> foreignKeys;
  private final Set<String> visitedNames = new HashSet<>();

  /**
   * The type of each scope column after the script, for each table that then has them in its key.
   */
  private final Map<String, List<String>> typesByTableName = new HashMap<>();

  private final Map<ForeignKeyColumns, String> newDefinitions = new LinkedHashMap<>();
  private final List<String> statements = new ArrayList<>();

  /**
   * Plans the script.
   *
   * @param scopesByTableName the scope columns' names of each scoped table, replicated or added
   * @param addedNames the tables that the script may alter
   */
  ScopeConversion(
      Connection connection,
      Map<String, List<String>> scopesByTableName,
      Set<String> addedNames,
      List<ForeignKeyColumns> foreignKeys)
      throws SQLException {
    this.connection = connection;
    this.scopesByTableName = scopesByTableName;
    this.addedNames = addedNames;
    this.foreignKeys = foreignKeys;
    for (String tableName : scopesByTableName.keySet()) {
      convertTable(tableName);
    }
  }

  /** Returns the script if it gives the table its scope, or null if that takes a decision. */
  @Nullable String findScript(String tableName) {
    if (!addedNames.contains(tableName) || !typesByTableName.containsKey(tableName)) {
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

  /** Converts the referenced tables first. A table in a cycle of foreign keys is left as it is. */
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
            "SELECT format_type(atttypid, atttypmod) FROM unnest(?::text[]) WITH ORDINALITY s (name, number) JOIN pg_attribute ON attrelid = ?::regclass AND attname = name ORDER BY number",
            scope.toArray(String[]::new),
            tableName);
    List<String> keyColumns = readKeyColumns(tableName);
    boolean isAdded = addedNames.contains(tableName);
    if (keyColumns.isEmpty()
        || foreignKeys.stream()
            .anyMatch(key -> key.isOnPartition() && key.parent().equals(tableName))) {
      return;
    } else if (isAdded
        && types.isEmpty()
        && unpaired.size() == 1
        && canCopyScope(unpaired.get(0))) {
      types = requireNonNull(typesByTableName.get(unpaired.get(0).parent()));
      copyScope(unpaired.get(0), types);
    } else if (types.size() < scope.size() || !unpaired.isEmpty()) {
      return;
    }
    if (isAdded && !keyColumns.containsAll(scope)) {
      extendPrimaryKey(tableName, keyColumns);
    }
    typesByTableName.put(tableName, types);
  }

  private boolean canCopyScope(ForeignKeyColumns key) throws SQLException {
    List<String> parentScope = getScope(key.parent());
    return key.isRequired()
        && !key.isOnPartition()
        && typesByTableName.containsKey(key.parent())
        && parentScope.size() == getScope(key.child()).size()
        && Collections.disjoint(parentScope, key.parentColumns())
        && Set.copyOf(concatenate(key.parentColumns(), parentScope))
            .equals(Set.copyOf(concatenate(readKeyColumns(key.parent()), parentScope)));
  }

  private void copyScope(ForeignKeyColumns key, List<String> types) throws SQLException {
    List<String> scope = getScope(key.child());
    List<String> parentScope = getScope(key.parent());
    String functionName =
        Sql.queryString(
            connection,
            "SELECT format('%s.%I', relnamespace::regnamespace, 'copy_scope_' || relname) FROM pg_class WHERE oid = ?::regclass",
            key.child());
    String body =
        "BEGIN SELECT %s INTO %s FROM %s p WHERE %s; RETURN NEW; END"
            .formatted(
                joinColumns("p.", parentScope),
                joinColumns("NEW.", scope),
                key.parent(),
                formatMatch(key, "NEW"));
    statements.add(
        COPY_SCOPE.formatted(
            key.child(),
            Streams.zip(
                    scope.stream(),
                    types.stream(),
                    (name, type) -> "ADD " + Sql.quoteIdentifier(name) + " " + type)
                .collect(Collectors.joining(", ")),
            joinColumns("", scope),
            joinColumns("p.", parentScope),
            key.parent(),
            formatMatch(key, "c"),
            functionName,
            Sql.quoteLiteral(body),
            joinColumns("", key.childColumns())));
    // A new scope of the referenced row moves the referencing rows with it.
    Matcher options = KEPT_OPTIONS.matcher(key.definition());
    newDefinitions.put(
        key,
        "FOREIGN KEY (%s) REFERENCES %s (%s) ON UPDATE CASCADE%s"
            .formatted(
                joinColumns("", concatenate(key.childColumns(), scope)),
                key.parent(),
                joinColumns("", concatenate(key.parentColumns(), parentScope)),
                options.find() ? options.group() : ""));
  }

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
        "ALTER TABLE %s DROP CONSTRAINT %s, ADD CONSTRAINT %2$s PRIMARY KEY (%s), ADD UNIQUE (%s);"
            .formatted(
                tableName,
                constraintName,
                joinColumns("", concatenate(keyColumns, getScope(tableName))),
                joinColumns("", keyColumns)));
  }

  private List<String> getScope(String tableName) {
    return requireNonNull(scopesByTableName.get(tableName));
  }

  private List<String> readKeyColumns(String tableName) throws SQLException {
    return Sql.queryStrings(
        connection, "SELECT unnest(rowship.get_key_columns(?::regclass))", tableName);
  }

  /** Returns the condition that {@code childRow} references the row {@code p}. */
  private static String formatMatch(ForeignKeyColumns key, String childRow) {
    return "(%s) = (%s)"
        .formatted(
            joinColumns("p.", key.parentColumns()),
            joinColumns(childRow + ".", key.childColumns()));
  }

  private static List<String> concatenate(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  private static String joinColumns(String prefix, List<String> names) {
    return names.stream()
        .map(name -> prefix + Sql.quoteIdentifier(name))
        .collect(Collectors.joining(", "));
  }
}

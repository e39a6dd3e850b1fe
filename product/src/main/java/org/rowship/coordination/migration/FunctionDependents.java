package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;

/**
 * Refuses a script that changes a function, a text search configuration or a dictionary under a
 * generated column, an index, a check or a partition key of a replicated table. PostgreSQL does not
 * evaluate those again, so a row's values and its validity would depend on whether it reached an
 * office before or after the migration.
 */
final class FunctionDependents {
  private final Connection connection;
  private final String tableOids;

  /** Each object as it was before the script, or after the statement that created it. */
  private final Map<String, Dependent> firstStatesById = new HashMap<>();

  private record Dependent(String description, Map<String, String> functionNamesByDigest) {}

  /** Must precede the script. */
  FunctionDependents(Connection connection, String tableOids) throws SQLException {
    this.connection = connection;
    this.tableOids = tableOids;
    recordNewDependents();
  }

  /** Must follow each statement. */
  void recordNewDependents() throws SQLException {
    firstStatesById.putAll(readDependents(firstStatesById.keySet()));
  }

  /** Must follow the script, which can drop an object after it has changed the function. */
  void checkFunctions() throws SQLException {
    for (Map.Entry<String, Dependent> entry : readDependents(Set.of()).entrySet()) {
      Dependent dependent = entry.getValue();
      Map<String, String> current = dependent.functionNamesByDigest();
      Map<String, String> first =
          firstStatesById.getOrDefault(entry.getKey(), dependent).functionNamesByDigest();
      String changedName = findChangedFunction(first, current);
      if (changedName != null) {
        throw new IllegalArgumentException(
            "the migration changes the %s, which %s calls, so a row's values or its validity would differ between offices; in this migration, drop that object, make the change, and create the object again, or give the new definition another name"
                .formatted(changedName, dependent.description()));
      }
    }
  }

  /**
   * A new function matches a string body by its name alone. It counts only as an overload that can
   * take over an earlier function's calls.
   */
  private static @Nullable String findChangedFunction(
      Map<String, String> first, Map<String, String> current) {
    for (Map.Entry<String, String> function : first.entrySet()) {
      if (!current.containsKey(function.getKey())) {
        return function.getValue();
      }
    }
    List<String> signatures =
        first.values().stream().map(FunctionDependents::removeArgumentTypes).toList();
    return current.entrySet().stream()
        .filter(function -> !first.containsKey(function.getKey()))
        .map(Map.Entry::getValue)
        .filter(name -> signatures.contains(removeArgumentTypes(name)))
        .findFirst()
        .orElse(null);
  }

  private static String removeArgumentTypes(String functionName) {
    return functionName.replaceAll("(?<=[(,])[^(),]+", "_");
  }

  private Map<String, Dependent> readDependents(Set<String> omittedIds) throws SQLException {
    Map<String, Dependent> dependentsById = new TreeMap<>();
    Sql.forEachRow(
        connection,
        "SELECT * FROM rowship.list_function_dependents(?::pg_catalog.oid[], ?::pg_catalog.text[])",
        row -> {
          String description = row.getString(2);
          dependentsById
              .computeIfAbsent(row.getString(1), id -> new Dependent(description, new TreeMap<>()))
              .functionNamesByDigest()
              .put(row.getString(4), row.getString(3));
        },
        tableOids,
        omittedIds.toArray(String[]::new));
    return dependentsById;
  }
}

package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;

/**
 * The types that a script gives each existing column of the replicated tables. Stored rows pass
 * through all of them, while an offline office's change is converted from the first to the last.
 * {@link StepPlanner} checks that conversion, and this class that both have the same result.
 */
final class TypeHistory {
  private final Connection connection;
  private final String tableOids;
  private final Map<String, List<State>> statesByColumnId = new HashMap<>();

  private record State(String description, String declaredType, ColumnType type) {}

  /** Must precede the script. */
  TypeHistory(Connection connection, String tableOids) throws SQLException {
    this.connection = connection;
    this.tableOids = tableOids;
    readStates(false)
        .forEach((id, state) -> statesByColumnId.put(id, new ArrayList<>(List.of(state))));
  }

  /** Must follow each statement. One statement cannot alter a column's type twice. */
  void recordTypes() throws SQLException {
    readStates(true)
        .forEach(
            (id, state) -> {
              List<State> states = statesByColumnId.get(id);
              if (states != null && !states.get(states.size() - 1).type().equals(state.type())) {
                states.add(state);
              }
            });
  }

  /** Must follow the script. It ignores the dropped columns. */
  void checkTypes() throws SQLException {
    for (Map.Entry<String, State> column : readStates(true).entrySet()) {
      List<State> states = statesByColumnId.getOrDefault(column.getKey(), List.of());
      if (states.size() > 2 && !equalsDirectConversion(states)) {
        throw new IllegalArgumentException(
            "the migration changes %s from %s, which an offline office's changes would not follow; change the type in one statement"
                .formatted(
                    column.getValue().description(),
                    states.stream().map(State::declaredType).collect(Collectors.joining(" to "))));
      }
    }
  }

  private static boolean equalsDirectConversion(List<State> states) {
    // A numeric without a declared scale keeps the trailing zeros of an earlier one.
    int maxScale =
        Math.max(states.get(0).type().getScale(), states.get(states.size() - 1).type().getScale());
    ColumnType firstType = states.get(0).type();
    return states.stream()
        .map(State::type)
        .allMatch(type -> firstType.canWidenTo(type) && type.getScale() <= maxScale);
  }

  private Map<String, State> readStates(boolean isOwnOnly) throws SQLException {
    Map<String, State> statesById = new TreeMap<>();
    Sql.forEachRow(
        connection,
        "SELECT * FROM rowship.list_column_types(?::pg_catalog.oid[], ?)",
        row ->
            statesById.put(
                row.getString(1),
                new State(
                    row.getString(2),
                    row.getString(3),
                    new ColumnType(
                        row.getLong(4), row.getString(5), row.getInt(6), row.getBoolean(7)))),
        tableOids,
        isOwnOnly);
    return statesById;
  }
}

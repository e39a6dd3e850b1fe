package org.rowship.operations.comparison;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TombstoneTable;

/**
 * Consecutive entries of one of the indexes that hold a table's heads. A bound is the text of each
 * index column, and null where the range is open.
 *
 * @param after the exclusive lower bound
 * @param last the inclusive upper bound
 */
public record KeyRange(Index index, @Nullable List<String> after, @Nullable List<String> last) {
  /** The indexes order keys differently, so each has its own ranges. */
  public enum Index {
    ROWS,
    TOMBSTONES,
    LOSERS;

    public @Nullable Index getNext() {
      return switch (this) {
        case ROWS -> TOMBSTONES;
        case TOMBSTONES -> LOSERS;
        case LOSERS -> null;
      };
    }
  }

  /**
   * Returns the range of up to {@code entryCount} entries that follow {@code after} at this office.
   */
  public static KeyRange findRange(
      Connection connection,
      SchemaVersion table,
      Index index,
      @Nullable List<String> after,
      int entryCount)
      throws SQLException {
    KeyRange rest = new KeyRange(index, after, null);
    List<String> columns = rest.getColumns(table);
    String relation =
        switch (index) {
          case ROWS -> table.tableName();
          case TOMBSTONES -> new TombstoneTable(table).getName();
          case LOSERS ->
              "(SELECT key FROM rowship.conflict_entry WHERE is_head AND table_id = "
                  + table.tableId()
                  + ")";
        };
    return Sql.queryFirst(
            connection,
            "SELECT ARRAY[%1$s] FROM (SELECT %2$s FROM %3$s t WHERE %4$s ORDER BY %2$s OFFSET %5$s LIMIT 1) t"
                .formatted(
                    columns.stream()
                        .map(column -> "concat(" + column + ") COLLATE \"C\"")
                        .collect(Collectors.joining(", ")),
                    String.join(", ", columns),
                    relation,
                    rest.getCondition(table, index),
                    entryCount - 1),
            row -> new KeyRange(index, after, Sql.getStrings(row, 1)))
        .orElse(rest);
  }

  /** Returns the condition that the entry {@code t} of {@code scannedIndex} is in this range. */
  String getCondition(SchemaVersion table, Index scannedIndex) {
    return scannedIndex == index
        ? compareKey(table, ">", after) + " AND " + compareKey(table, "<=", last)
        : "false";
  }

  private String compareKey(SchemaVersion table, String operator, @Nullable List<String> bound) {
    return bound == null
        ? "true"
        : "(%s) %s (%s)"
            .formatted(
                String.join(", ", getColumns(table)),
                operator,
                bound.stream().map(Sql::quoteLiteral).collect(Collectors.joining(", ")));
  }

  private List<String> getColumns(SchemaVersion table) {
    return switch (index) {
      case ROWS ->
          table.keyColumns().stream().map(column -> "t." + column.getQuotedName()).toList();
      case TOMBSTONES -> List.of("t.compact_key");
      case LOSERS -> List.of("t.key");
    };
  }
}

package org.rowship.storage.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;

/**
 * The condition with which the agent finds a row {@code t} by its primary key's index, also under
 * stale statistics.
 *
 * @param values SQL for the value of each key column
 */
public record KeyProbe(SchemaVersion schemaVersion, List<String> values) {
  /** Takes the key from the wire values {@code u.k0}, {@code u.k1} and so on. */
  public static KeyProbe forWireKey(SchemaVersion schemaVersion) {
    List<String> values = new ArrayList<>();
    for (Column column : schemaVersion.keyColumns()) {
      values.add(column.keyFromWire("u.k" + values.size()));
    }
    return new KeyProbe(schemaVersion, values);
  }

  /** Takes the key from the equally named columns of {@code alias}. */
  public static KeyProbe forAlias(SchemaVersion schemaVersion, String alias) {
    return new KeyProbe(
        schemaVersion,
        schemaVersion.keyColumns().stream()
            .map(column -> alias + "." + column.getQuotedName())
            .toList());
  }

  /** With {@code isJoin}, the planner also cannot make {@code t} the outer relation. */
  public String getCondition(boolean isJoin) {
    List<String> comparisons = new ArrayList<>();
    for (Column column : schemaVersion.keyColumns()) {
      String value = values.get(comparisons.size());
      // ANY forces an index probe for each change, as in ChangeRelation.KEY_MATCH.
      String operand =
          isJoin && comparisons.isEmpty() && column.isScalar()
              ? "ANY (ARRAY[" + value + "])"
              : value;
      comparisons.add("t." + column.getQuotedName() + " = " + operand);
    }
    String equality = String.join(" AND ", comparisons);
    return comparisons.size() == 1
        ? equality
        : chooseIfIndexed(schemaVersion.keyColumns(), getKeyRange(), equality);
  }

  /**
   * Like {@link #getCondition} for a join, but may miss a row that another transaction has replaced
   * since the statement began. It suits a write that requires the row's version anyway.
   *
   * <p>An index on several key columns can promise one row even for {@link #getKeyRange}. So this
   * finds the first row in the order of the whole key, which only the primary key's index has.
   */
  public String getVersionCondition() {
    List<Column> columns = schemaVersion.keyColumns();
    if (columns.size() < 3 || !columns.stream().allMatch(Column::isScalar)) {
      return getCondition(true);
    }
    return """
        CASE WHEN rowship.needs_key_order(%1$s, %2$s)
          THEN t.ctid = (SELECT p.ctid FROM %3$s p WHERE (%4$s) >= (%5$s) AND p.%6$s <= %7$s ORDER BY %4$s LIMIT 1)
            AND ((%8$s) = (%5$s)) IS TRUE
          ELSE %9$s END"""
        .formatted(
            Sql.quoteLiteral(schemaVersion.tableName()),
            formatNames(columns),
            schemaVersion.tableName(),
            schemaVersion.joinKeyColumns("p.%s", ", "),
            String.join(", ", values),
            columns.get(0).getQuotedName(),
            values.get(0),
            schemaVersion.joinKeyColumns("t.%s", ", "),
            getCondition(true));
  }

  /**
   * The planner keeps {@code condition} if an index on part of the key has one of {@code columns}.
   */
  private String chooseIfIndexed(List<Column> columns, String condition, String equality) {
    return "CASE WHEN rowship.needs_key_range(%s, %s, %s) THEN %s ELSE %s END"
        .formatted(
            Sql.quoteLiteral(schemaVersion.tableName()),
            formatNames(schemaVersion.keyColumns()),
            formatNames(columns),
            condition,
            equality);
  }

  private static String formatNames(List<Column> columns) {
    return columns.stream()
        .map(column -> Sql.quoteLiteral(column.name()))
        .collect(Collectors.joining(", ", "ARRAY[", "]"));
  }

  /**
   * Returns an equivalent of the key's equality. Statistics can promise one row from an index on
   * part of the key, and each probe then reads all rows that share that part. Here the planner
   * expects several rows from any one column, and a high cost to filter each.
   */
  private String getKeyRange() {
    List<String> comparisons = new ArrayList<>();
    for (Column column : schemaVersion.keyColumns()) {
      int index = comparisons.size();
      String format = "t.%1$s = %3$s";
      if (index == schemaVersion.keyColumns().size() - 1) {
        format = "t.%1$s BETWEEN %2$s AND %3$s";
      } else if (column.isScalar()) {
        format = "t.%1$s = ANY (ARRAY[%2$s, %3$s])";
      }
      String value = values.get(index);
      String costlyValue = "coalesce(%1$s, rowship.add_planner_cost(%1$s))".formatted(value);
      String comparison = format.formatted(column.getQuotedName(), value, costlyValue);
      // Before PostgreSQL 17, the planner may not probe a later column for an array.
      comparisons.add(
          index == 0 || index == schemaVersion.keyColumns().size() - 1
              ? comparison
              : chooseIfIndexed(
                  List.of(column),
                  comparison,
                  "t." + column.getQuotedName() + " = " + costlyValue));
    }
    return String.join(" AND ", comparisons);
  }
}

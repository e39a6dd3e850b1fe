package org.rowship.storage.store;

import com.google.common.base.Joiner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;

/**
 * The text of {@link RowStore}'s writes, from a {@link ChangeRelation} {@code u} to a table {@code
 * t}.
 *
 * @param keepsEpoch whether updates leave the token epoch unassigned. An assignment makes each
 *     statement parse and evaluate the conditions of {@code restamp_triggers.sql}.
 */
record RowSql(SchemaVersion schemaVersion, UniqueColumns uniqueColumns, boolean keepsEpoch) {
  static RowSql forSuccessors(Table table, List<Change> changes) {
    return new RowSql(table.schemaVersion(), UniqueColumns.of(table), keepsEpoch(changes));
  }

  /**
   * Returns whether each change certainly has the token epoch of its base, which is never higher.
   */
  static boolean keepsEpoch(List<Change> changes) {
    for (Change change : changes) {
      if (change.stamp().tokenEpoch() != 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the condition that joins {@code t} to the key columns of {@code u}. */
  String getKeyMatch() {
    return getKeyMatch(true);
  }

  private String getKeyMatch(boolean isJoin) {
    List<String> comparisons = new ArrayList<>();
    for (Column column : schemaVersion.keyColumns()) {
      String value = column.keyFromWire("u.k" + comparisons.size());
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
      String value = column.keyFromWire("u.k" + index);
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

  /**
   * Returns the condition that {@code t} has the change ID and values of {@code u}. Both sides are
   * printed here, because the origin's server can have another text form.
   */
  String getRowMatch() {
    List<String> items = new ArrayList<>();
    for (Column column : schemaVersion.valueColumns()) {
      items.add(
          "(%s)::%s AS %s"
              .formatted(
                  column.fromWire("u.v" + items.size()),
                  column.declaredType(),
                  column.getQuotedName()));
    }
    return "(t._origin, t._origin_counter) = (u.origin, u.counter) AND %s = (SELECT %s FROM (SELECT %s) c)"
        .formatted(
            schemaVersion.getValuesImage("t"),
            schemaVersion.getValuesImage("c"),
            String.join(", ", items));
  }

  String getInsert(@Nullable ChangeRelation relation) {
    Map<String, String> values = getInsertValues();
    return "INSERT INTO %s AS t (%s) OVERRIDING SYSTEM VALUE SELECT %s%s"
        .formatted(
            schemaVersion.tableName(),
            String.join(", ", values.keySet()),
            String.join(", ", values.values()),
            formatSource(" FROM ", relation));
  }

  /** With {@code keepsUniqueValues}, it skips the rows in which a unique column would change. */
  String getUpdate(ChangeRelation relation, String condition, boolean keepsUniqueValues) {
    Map<String, String> assignments = getUpdateAssignments(true);
    String uniqueCondition =
        keepsUniqueValues ? " AND " + uniqueColumns.removeAssignments(assignments) : "";
    return selectWritten(
        "UPDATE " + schemaVersion.tableName() + " t SET " + joinAssignments(assignments) + " FROM ",
        relation,
        condition + uniqueCondition);
  }

  String getDelete(ChangeRelation relation, String condition) {
    return selectWritten(
        "DELETE FROM " + schemaVersion.tableName() + " t USING ", relation, condition);
  }

  /** Returns an unconditional write of {@code relation}, or else of a PL/pgSQL record {@code u}. */
  String getWrite(RowWrite.Operation operation, @Nullable ChangeRelation relation) {
    String table = schemaVersion.tableName() + " t";
    String condition = " WHERE " + getKeyMatch(relation != null);
    return switch (operation) {
      case INSERT -> getInsert(relation);
      case DELETE -> "DELETE FROM " + table + formatSource(" USING ", relation) + condition;
      case UPDATE, UPDATE_UNIQUE ->
          "UPDATE "
              + table
              + " SET "
              + joinAssignments(getUpdateAssignments(operation == RowWrite.Operation.UPDATE_UNIQUE))
              + formatSource(" FROM ", relation)
              + condition;
    };
  }

  private static String formatSource(String keyword, @Nullable ChangeRelation relation) {
    return relation == null ? "" : keyword + relation.toSql();
  }

  private Map<String, String> getUpdateAssignments(boolean assignsUniqueColumns) {
    Map<String, String> assignments = getAssignments();
    if (keepsEpoch) {
      assignments.remove("_token_epoch");
    }
    if (!assignsUniqueColumns) {
      uniqueColumns.removeAssignments(assignments);
    }
    return assignments;
  }

  /** Completes {@code write} to a query for the array of the indexes that it wrote. */
  private String selectWritten(String write, ChangeRelation relation, String condition) {
    return "WITH written AS ("
        + write
        + relation.toSql()
        + " WHERE "
        + getKeyMatch()
        + " AND "
        + condition
        + " RETURNING u.n) SELECT array_agg(n) FROM written";
  }

  private static String joinAssignments(Map<String, String> assignments) {
    return Joiner.on(", ").withKeyValueSeparator(" = ").join(assignments);
  }

  private Map<String, String> getInsertValues() {
    Map<String, String> assignments = getAssignments();
    for (int index = 0; index < schemaVersion.keyColumns().size(); index++) {
      Column column = schemaVersion.keyColumns().get(index);
      assignments.put(column.getQuotedName(), column.fromWire("u.k" + index));
    }
    return assignments;
  }

  /** Returns the expression for each column outside the key. */
  private Map<String, String> getAssignments() {
    Map<String, String> assignments = new LinkedHashMap<>();
    for (Column column : schemaVersion.valueColumns()) {
      assignments.put(column.getQuotedName(), column.fromWire("u.v" + assignments.size()));
    }
    assignments.put("_counter", "u.position");
    assignments.put("_source", "u.source");
    assignments.put("_origin", "u.origin");
    assignments.put("_origin_counter", "u.counter");
    assignments.put("_version", "u.version");
    assignments.put("_edited_at", "u.edited_at");
    assignments.put("_token_epoch", "u.token_epoch");
    assignments.put("_token_holder", "u.token_holder");
    return assignments;
  }
}

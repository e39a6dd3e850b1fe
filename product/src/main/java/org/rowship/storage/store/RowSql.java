package org.rowship.storage.store;

import com.google.common.base.Joiner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * The text of {@link RowStore}'s writes, from a {@link ChangeRelation} {@code u} to a table {@code
 * t}.
 */
record RowSql(SchemaVersion schemaVersion, UniqueColumns uniqueColumns) {
  /** Returns the condition that joins {@code t} to the key columns of {@code u}. */
  String getKeyMatch() {
    List<String> comparisons = new ArrayList<>();
    for (Column column : schemaVersion.keyColumns()) {
      String value = column.fromWire("u.k" + comparisons.size());
      // ANY forces an index probe for each change, as in ChangeRelation.KEY_MATCH.
      String operand =
          comparisons.isEmpty() && column.isScalar() ? "ANY (ARRAY[" + value + "])" : value;
      comparisons.add("t." + column.getQuotedName() + " = " + operand);
    }
    return String.join(" AND ", comparisons);
  }

  String getInsert(ChangeRelation relation) {
    Map<String, String> values = getInsertValues();
    return "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s"
        .formatted(
            schemaVersion.tableName(),
            String.join(", ", values.keySet()),
            String.join(", ", values.values()),
            relation.toSql());
  }

  /** With {@code keepsUniqueValues}, it skips the rows in which a unique column would change. */
  String getUpdate(ChangeRelation relation, String condition, boolean keepsUniqueValues) {
    Map<String, String> assignments = getAssignments();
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

  /** {@code source} also has the column {@code is_delete}. */
  String getMerge(String source, Set<RowStore.Operation> operations) {
    StringBuilder sql =
        new StringBuilder(
            "MERGE INTO "
                + schemaVersion.tableName()
                + " t USING "
                + source
                + " ON "
                + getKeyMatch());
    if (operations.contains(RowStore.Operation.DELETE)) {
      sql.append(" WHEN MATCHED AND u.is_delete = 1 THEN DELETE");
    }
    boolean changesUniqueValues = operations.contains(RowStore.Operation.UPDATE_UNIQUE);
    if (changesUniqueValues || operations.contains(RowStore.Operation.UPDATE)) {
      Map<String, String> assignments = getAssignments();
      if (!changesUniqueValues) {
        uniqueColumns.removeAssignments(assignments);
      }
      sql.append(" WHEN MATCHED THEN UPDATE SET ").append(joinAssignments(assignments));
    }
    if (operations.contains(RowStore.Operation.INSERT)) {
      Map<String, String> values = getInsertValues();
      sql.append(
          " WHEN NOT MATCHED THEN INSERT (%s) OVERRIDING SYSTEM VALUE VALUES (%s)"
              .formatted(String.join(", ", values.keySet()), String.join(", ", values.values())));
    }
    return sql.toString();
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

package org.rowship.storage.store;

import com.google.common.base.Joiner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.KeyProbe;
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
    return KeyProbe.forWireKey(schemaVersion).getCondition(true);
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

  /** Returns an update of the rows that are their changes' bases and keep their unique values. */
  String getSuccessorUpdate(String source) {
    Map<String, String> assignments = getUpdateAssignments(true);
    String keepsUniqueValues = uniqueColumns.removeAssignments(assignments);
    return "UPDATE %s t SET %s FROM %s WHERE %s AND %s AND %s"
        .formatted(
            schemaVersion.tableName(),
            joinAssignments(assignments),
            source,
            getKeyMatch(),
            RowStore.IS_BASE,
            keepsUniqueValues);
  }

  String getDelete(ChangeRelation relation, String condition) {
    return selectWritten(
        "DELETE FROM " + schemaVersion.tableName() + " t USING ", relation, condition);
  }

  /** Returns an unconditional write of {@code relation}, or else of a PL/pgSQL record {@code u}. */
  String getWrite(RowWrite.Operation operation, @Nullable ChangeRelation relation) {
    String table = schemaVersion.tableName() + " t";
    String condition =
        " WHERE " + KeyProbe.forWireKey(schemaVersion).getCondition(relation != null);
    return switch (operation) {
      case INSERT -> getInsert(relation);
      case QUEUED_UPDATE -> QueuedUpdates.INSERT;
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
    for (int index = 0; index < schemaVersion.valueColumns().size(); index++) {
      Column column = schemaVersion.valueColumns().get(index);
      assignments.put(column.getQuotedName(), column.fromWireUnlessStored("u.v" + index, "t"));
    }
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
        + KeyProbe.forWireKey(schemaVersion).getVersionCondition()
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

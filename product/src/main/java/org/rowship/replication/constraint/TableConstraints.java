package org.rowship.replication.constraint;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.KeyProbe;
import org.rowship.storage.catalog.RelaxedChecks;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * The constraints of one replicated table that span rows. SQL fragments are ready for a prepared
 * statement, and name the table's columns without a qualifier.
 *
 * @param indexes its unique and exclusion constraints, without the primary key
 * @param foreignKeys those of this table
 * @param incomingKeys the foreign keys that reference this table
 * @param relaxedChecks those whose violations are reported
 * @param collations the {@code COLLATE} clause of each collatable column
 * @param generatedColumns select list items that compute the generated columns
 */
record TableConstraints(
    SchemaVersion schemaVersion,
    List<Index> indexes,
    List<ForeignKey> foreignKeys,
    List<ForeignKey> incomingKeys,
    List<RelaxedCheck> relaxedChecks,
    Map<String, String> collations,
    List<String> generatedColumns) {
  /** Two rows collide if both satisfy the predicate and each term's operator holds between them. */
  record Index(
      List<Term> terms,
      String predicate,
      boolean matchesNulls,
      boolean isExclusion,
      boolean isDeferrable) {}

  record Term(String expression, String operator) {}

  /**
   * @param childTableId {@link #LOCAL_TABLE_ID} if the referencing table is not replicated
   * @param childCondition selects the rows of {@code t} that have the constraint, which can be
   *     those of one partition
   * @param hasPeriod whether the last reference is a range that the parents must cover together
   */
  record ForeignKey(
      String name,
      int childTableId,
      String childName,
      String childCondition,
      String parentName,
      boolean isParentLockable,
      boolean hasPeriod,
      List<Reference> references) {
    static final int LOCAL_TABLE_ID = 0;

    boolean hasLocalChild() {
      return childTableId == LOCAL_TABLE_ID;
    }

    /** Returns the condition that the row {@code t} needs a parent and fails {@code hasParent}. */
    String getViolationCondition(String hasParent) {
      return "(%s AND %s AND NOT %s)"
          .formatted(
              childCondition, joinChildColumns("t.%s IS DISTINCT FROM NULL", " AND "), hasParent);
    }

    /** Returns the condition that {@code t} has its parents, with a suffix for their query. */
    String matchParents(String suffix) {
      String parents = getParentClause() + suffix;
      if (!hasPeriod) {
        return "EXISTS (SELECT FROM " + parents + ")";
      }
      Reference period = references.get(references.size() - 1);
      return "coalesce(t.%s <@ (SELECT range_agg(period) FROM (SELECT p.%s FROM %s) parent (period)), false)"
          .formatted(period.childColumn(), period.parentColumn(), parents);
    }

    String selectOrphans(String selectList) {
      return "SELECT %s FROM %s t WHERE %s"
          .formatted(selectList, childName, getViolationCondition(matchParents("")));
    }

    /** Joins {@code format} with each quoted child column. */
    String joinChildColumns(String format, String separator) {
      return references.stream()
          .map(reference -> format.formatted(reference.childColumn()))
          .collect(Collectors.joining(separator));
    }

    /**
     * Returns the FROM clause, with a condition, for the parents {@code p} of the row {@code t}.
     */
    String getParentClause() {
      return references.stream()
          .map(reference -> reference.getComparison("p." + reference.parentColumn()))
          .collect(Collectors.joining(" AND ", parentName + " p WHERE ", ""));
    }
  }

  /**
   * One of the {@link RelaxedChecks}. A row that violates it is logged like an orphan.
   *
   * @param violationCondition whether the row {@code t} violates it
   */
  record RelaxedCheck(String name, String violationCondition) {
    /** The view {@code rowship.conflict_log} tells it from a foreign key by the prefix. */
    static String formatName(RelaxedChecks.Check check) {
      return "CHECK " + check.memberName() + "." + check.name();
    }
  }

  /** The column names are quoted. */
  record Reference(
      String childColumn,
      String parentColumn,
      String parentType,
      String operator,
      String collation,
      String parentCast,
      String childCast) {
    String getComparison(String parentValue) {
      return parentValue
          + parentCast
          + collation
          + " "
          + operator
          + " t."
          + childColumn
          + childCast;
    }
  }

  boolean isEmpty() {
    return indexes.isEmpty() && !needsRowChecks() && incomingKeys.isEmpty();
  }

  /** Returns whether the {@link OrphanChecker} must see each row that Rowship writes. */
  boolean needsRowChecks() {
    return !foreignKeys.isEmpty() || !relaxedChecks.isEmpty();
  }

  /** Returns the names of the foreign keys, and then those of the relaxed checks. */
  List<String> listRowCheckNames() {
    return Stream.concat(
            foreignKeys.stream().map(ForeignKey::name),
            relaxedChecks.stream().map(RelaxedCheck::name))
        .toList();
  }

  /** Takes the lock under which no writer misses a row that is deleted and inserted again. */
  void lockOutWriters(Connection connection) throws SQLException {
    try {
      Sql.execute(connection, "LOCK TABLE " + schemaVersion.tableName() + " IN EXCLUSIVE MODE");
    } catch (SQLException e) {
      if (!SqlStates.isLockFailure(e)) {
        throw e;
      }
      throw SqlStates.createLockTimeout(
          "open writers of %s could miss a row that these changes evict and return"
              .formatted(schemaVersion.tableName()));
    }
  }

  List<Index> getIndexes(boolean isDeferrable) {
    return indexes.stream().filter(index -> index.isDeferrable() == isDeferrable).toList();
  }

  boolean hasDeferrableIndex() {
    return indexes.stream().anyMatch(Index::isDeferrable);
  }

  /** Returns the relation {@code c}: the key in {@code u} as columns of the table. */
  String selectKey() {
    return "LATERAL (SELECT "
        + String.join(", ", selectTyped(schemaVersion.keyColumns(), "u.k"))
        + ") c";
  }

  /** Returns the relation {@code c}: the change in {@code u} as a row of the table. */
  String selectRow() {
    List<String> columns = selectTyped(schemaVersion.keyColumns(), "u.k");
    columns.addAll(selectTyped(schemaVersion.valueColumns(), "u.v"));
    String generated =
        generatedColumns.stream().map(item -> ", " + item).collect(Collectors.joining());
    return "LATERAL (SELECT b.*"
        + generated
        + " FROM (SELECT "
        + String.join(", ", columns)
        + ") b) c";
  }

  /** Returns the condition that {@code t} has the key of {@code c}. */
  String matchKey() {
    return schemaVersion.getKeyMatch("c");
  }

  /** Like {@link #matchKey}, for a statement that finds {@code t} by that key. */
  String probeKey() {
    return KeyProbe.forAlias(schemaVersion, "c").getCondition(false);
  }

  private List<String> selectTyped(List<Column> columns, String prefix) {
    List<String> items = new ArrayList<>();
    for (Column column : columns) {
      items.add(
          "("
              + column.fromWire(prefix + items.size())
              + ")"
              + collations.getOrDefault(column.name(), "")
              + " AS "
              + Sql.quoteIdentifier(column.name()));
    }
    return items;
  }
}

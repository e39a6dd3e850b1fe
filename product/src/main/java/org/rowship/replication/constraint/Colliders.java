package org.rowship.replication.constraint;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.constraint.CollisionRule;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.TableConstraints.Index;
import org.rowship.replication.constraint.TableConstraints.Term;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.StoredChanges;

/** The rows in the table that collide with one change, in descending rank and without values. */
record Colliders(List<Collider> list) {
  /** The number of a statement's branches doubles with each such column. */
  private static final int MAX_PROBED_NULL_COUNT = 4;

  private static final int KEY_GROUP_SIZE = 1000;

  record Collider(Change row, String keyJson, boolean isExclusion) {}

  /** Returns the colliders of each change under {@code indexes}, with one probe of each index. */
  static List<Colliders> findColliders(
      Connection connection, TableConstraints table, List<Index> indexes, List<Change> changes)
      throws SQLException {
    List<Colliders> result =
        changes.stream().map(change -> new Colliders(new ArrayList<>(0))).toList();
    if (indexes.isEmpty() || changes.isEmpty()) {
      return result;
    }
    SchemaVersion schemaVersion = table.schemaVersion();
    ChangeRelation relation = ChangeRelation.ofRows(schemaVersion, changes);
    Sql.forEachRow(
        connection,
        "SELECT x.*, u.n FROM %s, %s, LATERAL (%s) x ORDER BY 3"
            .formatted(relation.toSql(), table.selectRow(), selectColliders(table, indexes)),
        row -> {
          Change collider = StoredChanges.readChange(row);
          List<Collider> list = result.get(row.getInt(4)).list;
          if (list.stream().noneMatch(other -> other.row().key().equals(collider.key()))) {
            list.add(new Collider(collider, row.getString(2), row.getBoolean(3)));
          }
        },
        relation.getParameters());
    result.forEach(
        colliders ->
            colliders.list.sort(
                Comparator.comparing(Collider::row, CollisionRule.RANK.reversed())));
    return result;
  }

  /**
   * Returns those of {@code keys} whose stored rows collide under {@code indexes}, which must not
   * be empty. The rows' values stay in the server.
   */
  static List<Change> findCollidingKeys(
      Connection connection, TableConstraints table, List<Index> indexes, List<Change> keys)
      throws SQLException {
    SchemaVersion schemaVersion = table.schemaVersion();
    Set<RowKey> collidingKeys = new LinkedHashSet<>();
    for (List<Change> group : Lists.partition(keys, KEY_GROUP_SIZE)) {
      ChangeRelation relation = ChangeRelation.ofKeys(schemaVersion, group);
      Sql.forEachRow(
          connection,
          "SELECT u.n FROM %s, LATERAL (SELECT t.* FROM %s, LATERAL (SELECT * FROM %s t WHERE %s OFFSET 0) t) c, LATERAL (%s) x ORDER BY 1"
              .formatted(
                  relation.toSql(),
                  table.selectKey(),
                  schemaVersion.tableName(),
                  table.probeKey(),
                  selectColliders(table, indexes)),
          row -> collidingKeys.add(group.get(row.getInt(1)).key()),
          relation.getParameters());
    }
    return collidingKeys.stream().map(key -> Change.ofKey(key, schemaVersion.id())).toList();
  }

  List<Change> getRows() {
    return list.stream().map(Collider::row).toList();
  }

  /** Returns the value of {@code rowship.violation.colliders}. */
  String toJson() {
    return list.stream()
        .map(
            collider ->
                "{\"key\": %s, \"origin\": %s, \"counter\": %s}"
                    .formatted(
                        collider.keyJson(),
                        collider.row().id().origin(),
                        collider.row().id().counter()))
        .collect(Collectors.joining(", ", "[", "]"));
  }

  /**
   * Returns the alternative conditions for a collision with the values {@code k}. An index cannot
   * be probed for "equal or both null", so each combination of nulls has its own.
   */
  private static List<String> listMatches(Index index) {
    List<List<String>> alternatives = new ArrayList<>();
    for (Term term : index.terms()) {
      String value = "k.e" + alternatives.size();
      String areEqual = term.expression() + " " + term.operator() + " " + value;
      String areNull = "%s IS NULL AND %s IS NULL".formatted(value, term.expression());
      if (!index.matchesNulls()) {
        alternatives.add(List.of(areEqual));
      } else if (alternatives.size() < MAX_PROBED_NULL_COUNT) {
        alternatives.add(List.of(value + " IS DISTINCT FROM NULL AND " + areEqual, areNull));
      } else {
        alternatives.add(List.of("(%s OR %s)".formatted(areEqual, areNull)));
      }
    }
    return Lists.transform(
        Lists.cartesianProduct(alternatives), terms -> String.join(" AND ", terms));
  }

  /** Returns the query for the rows that collide with the row {@code c}. */
  private static String selectColliders(TableConstraints table, List<Index> indexes) {
    return indexes.stream()
        .flatMap(
            index -> listMatches(index).stream().map(match -> selectColliders(table, index, match)))
        .collect(Collectors.joining(" UNION ALL "));
  }

  /** An unqualified column in an index expression binds to the innermost relation, s or t. */
  private static String selectColliders(TableConstraints table, Index index, String match) {
    List<String> values = new ArrayList<>();
    for (Term term : index.terms()) {
      values.add(term.expression() + " AS e" + values.size());
    }
    SchemaVersion schemaVersion = table.schemaVersion();
    return """
        (SELECT y.* FROM (SELECT %1$s FROM (SELECT c.*) s WHERE %2$s OFFSET 0) k, LATERAL (
          SELECT %3$s, (SELECT to_jsonb(j.*) FROM (SELECT %4$s) j)::text, %5$s FROM %6$s t
          WHERE %2$s AND %7$s AND NOT (%8$s) OFFSET 0) y)"""
        .formatted(
            String.join(", ", values),
            index.predicate(),
            StoredChanges.getRowStampRecord(schemaVersion),
            schemaVersion.joinKeyColumns("t.%s", ", "),
            index.isExclusion(),
            schemaVersion.tableName(),
            match,
            table.matchKey());
  }
}

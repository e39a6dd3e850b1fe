package org.rowship.replication.constraint;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.DependencyVectorCodec;
import org.rowship.core.version.DependencyVector;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.replication.constraint.TableConstraints.ForeignKey;
import org.rowship.replication.constraint.TableConstraints.Reference;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.ChangeRelation;

/**
 * The queue {@code rowship.pending_check}. The replica role checks no foreign key and no deferrable
 * constraint, so an apply transaction records here what it may have violated. The capture triggers
 * add the rows whose primary key changes, with negative IDs.
 */
final class PendingChecks {
  private static final int PAGE_KEY_COUNT = 10_000;
  private static final int PAGE_CHECK_COUNT = 500;

  /**
   * Keys of rows that were written or, if {@code foreignKey} is set, removed values that rows of
   * the table may reference.
   */
  record Check(
      long id, int tableId, @Nullable String foreignKey, DependencyVector dependencyVector) {}

  private final Connection connection;

  PendingChecks(Connection connection) {
    this.connection = connection;
  }

  /** Returns the ID of the new check. */
  long addRows(List<Change> rows, DependencyVector dependencyVector) throws SQLException {
    BinaryArray keys = new BinaryArray(WireType.BYTEA, rows.size());
    rows.forEach(row -> keys.addBytes(row.key().image()));
    return Sql.queryLong(
        connection,
        "INSERT INTO rowship.pending_check (table_id, item_count, frontier, keys) VALUES (?, ?, ?, ?) RETURNING check_id",
        rows.get(0).key().tableId(),
        rows.size(),
        DependencyVectorCodec.encode(dependencyVector),
        keys);
  }

  /** Records the referenced values that {@code changes} of {@code parent} are about to remove. */
  void addRemovedReferences(
      TableConstraints parent, List<Change> changes, DependencyVector dependencyVector)
      throws SQLException {
    SchemaVersion schemaVersion = parent.schemaVersion();
    Set<String> keyNames =
        schemaVersion.keyColumns().stream().map(Column::getQuotedName).collect(Collectors.toSet());
    List<Change> deletes = changes.stream().filter(Change::isDelete).toList();
    List<Change> updates = changes.stream().filter(change -> !change.isDelete()).toList();
    for (ForeignKey key : parent.incomingKeys()) {
      boolean referencesKey =
          key.references().stream().map(Reference::parentColumn).allMatch(keyNames::contains);
      String stored = " JOIN " + schemaVersion.tableName() + " t ON " + parent.probeKey();
      if (!deletes.isEmpty()) {
        ChangeRelation relation = ChangeRelation.ofKeys(schemaVersion, deletes);
        addReferences(
            key,
            referencesKey ? "c" : "t",
            relation,
            parent.selectKey() + (referencesKey ? "" : stored),
            dependencyVector);
      }
      if (!updates.isEmpty() && !referencesKey) {
        ChangeRelation relation = ChangeRelation.ofRows(schemaVersion, updates);
        addReferences(
            key,
            "t",
            relation,
            parent.selectRow()
                + stored
                + " WHERE "
                + selectValues(key, "t")
                + " <> "
                + selectValues(key, "c"),
            dependencyVector);
      }
    }
  }

  private void addReferences(
      ForeignKey key,
      String alias,
      ChangeRelation relation,
      String source,
      DependencyVector dependencyVector)
      throws SQLException {
    List<Object> parameters =
        new ArrayList<>(
            List.of(
                key.childTableId(), key.name(), DependencyVectorCodec.encode(dependencyVector)));
    parameters.addAll(Arrays.asList(relation.getParameters()));
    Sql.update(
        connection,
        "INSERT INTO rowship.pending_check (table_id, foreign_key, frontier, item_count, removed_values) SELECT ?, ?, ?, count(*), jsonb_agg(%s) FROM %s, %s HAVING count(*) > 0"
            .formatted(selectValues(key, alias), relation.toSql(), source),
        parameters.toArray());
  }

  private static String selectValues(ForeignKey key, String alias) {
    return key.references().stream()
        .map(
            reference ->
                "CASE WHEN num_nulls(%1$s.%2$s) = 0 THEN concat(%1$s.%2$s) END"
                    .formatted(alias, reference.parentColumn()))
        .collect(Collectors.joining(", ", "jsonb_build_array(", ")"));
  }

  /** Records that any row may violate the foreign key or relaxed check {@code name}. */
  void addWholeTable(int tableId, String name) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.pending_check (table_id, foreign_key, frontier, item_count) VALUES (?, ?, ?, 0)",
        tableId,
        name,
        DependencyVectorCodec.encode(DependencyVector.EMPTY));
  }

  /** Returns the highest ID in the queue, or 0. */
  long readLastId() throws SQLException {
    return Sql.queryLong(connection, "SELECT max(check_id) FROM rowship.pending_check");
  }

  /** Returns the first checks of one type up to {@code lastId}, as many as fit in memory. */
  List<Check> readPage(boolean isRemoval, long lastId) throws SQLException {
    return Sql.query(
        connection,
        """
        SELECT check_id, table_id, foreign_key, frontier FROM (
          SELECT *, sum(item_count) OVER (ORDER BY check_id) - item_count AS preceding_count FROM (
            SELECT check_id, table_id, foreign_key, frontier, item_count FROM rowship.pending_check
            WHERE check_id <= ? AND (foreign_key IS NOT NULL) = ? ORDER BY check_id LIMIT ?) page) counted
        WHERE preceding_count < ?
        """,
        row ->
            new Check(
                row.getLong(1),
                row.getInt(2),
                row.getString(3),
                DependencyVectorCodec.decode(row.getBytes(4))),
        lastId,
        isRemoval,
        PAGE_CHECK_COUNT,
        PAGE_KEY_COUNT);
  }

  /** Returns changes of which only the key is set. */
  List<Change> readKeys(SchemaVersion schemaVersion, long... checkIds) throws SQLException {
    return Sql.query(
        connection,
        "SELECT DISTINCT unnest(keys) FROM rowship.pending_check WHERE check_id = ANY (?)",
        row ->
            Change.ofKey(new RowKey(schemaVersion.tableId(), row.getBytes(1)), schemaVersion.id()),
        (Object) checkIds);
  }

  /** Queues the rows of {@code child} that reference the removed values of {@code checkIds}. */
  void addReferencingRows(
      SchemaVersion child, ForeignKey key, long[] checkIds, DependencyVector dependencyVector)
      throws SQLException {
    addSelectedRows(
        child, selectCandidates(key, child.getKeyImage("t"), checkIds), dependencyVector);
  }

  void addViolatingRows(SchemaVersion table, TableConstraints.RelaxedCheck check)
      throws SQLException {
    addSelectedRows(
        table,
        "SELECT %s FROM %s t WHERE %s"
            .formatted(table.getKeyImage("t"), table.tableName(), check.violationCondition()),
        DependencyVector.EMPTY);
  }

  private void addSelectedRows(
      SchemaVersion table, String keyQuery, DependencyVector dependencyVector) throws SQLException {
    Sql.update(
        connection,
        """
        INSERT INTO rowship.pending_check (table_id, frontier, item_count, keys) SELECT ?, ?, count(*), array_agg(key)
        FROM (SELECT key, row_number() OVER () AS n FROM (%s) candidate (key)) referencing GROUP BY n / %s
        """
            .formatted(keyQuery, PAGE_KEY_COUNT),
        table.tableId(),
        DependencyVectorCodec.encode(dependencyVector));
  }

  /**
   * Returns a query of the rows {@code t} that the removals of {@code checkIds} can have orphaned.
   */
  String selectCandidates(ForeignKey key, String selectList, long[] checkIds) throws SQLException {
    if (Sql.queryBoolean(
        connection,
        "SELECT bool_or(removed_values IS NULL) FROM rowship.pending_check WHERE check_id = ANY (?)",
        (Object) checkIds)) {
      return key.selectOrphans(selectList);
    }
    List<String> values = new ArrayList<>();
    List<String> comparisons = new ArrayList<>();
    for (Reference reference : key.references()) {
      comparisons.add(reference.getComparison("r.v" + values.size()));
      values.add(
          "(removed ->> %1$s)::%2$s AS v%1$s".formatted(values.size(), reference.parentType()));
    }
    // Materialized, so that a column without an index costs one hash join and not a scan for each
    // value.
    return """
        WITH r AS MATERIALIZED (SELECT %s FROM rowship.pending_check, jsonb_array_elements(removed_values) removed WHERE check_id = ANY ('{%s}'))
        %s AND EXISTS (SELECT FROM r WHERE %s)"""
        .formatted(
            String.join(", ", values),
            Longs.join(",", checkIds),
            key.hasLocalChild()
                ? key.selectOrphans(selectList)
                : "SELECT %s FROM %s t WHERE %s"
                    .formatted(selectList, key.childName(), key.childCondition()),
            String.join(" AND ", comparisons));
  }

  /** Returns what the origins of all queued changes had applied. */
  DependencyVector readDependencyVector() throws SQLException {
    return Sql.query(
            connection,
            "SELECT DISTINCT frontier FROM rowship.pending_check",
            row -> DependencyVectorCodec.decode(row.getBytes(1)))
        .stream()
        .reduce(DependencyVector.EMPTY, DependencyVector::union);
  }

  void deleteChecks(long[] checkIds) throws SQLException {
    Sql.update(
        connection,
        "DELETE FROM rowship.pending_check WHERE check_id = ANY (?)",
        (Object) checkIds);
  }
}

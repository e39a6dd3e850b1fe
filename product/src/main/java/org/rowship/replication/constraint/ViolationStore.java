package org.rowship.replication.constraint;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.rowship.core.change.Change;
import org.rowship.core.codec.DependencyVectorCodec;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.StoredChanges;

/** Set-based statements on the entries of one table and one cause in {@code rowship.violation}. */
final class ViolationStore {
  static final String EVICTION = "eviction";
  static final String ORPHAN = "orphan";
  private static final int PAGE_SIZE = 1000;
  private static final int PAGE_BYTES = 2 << 20;

  /** Limits the row count and the bytes, and keeps the entries of one key together. */
  private static final String PAGE =
      """
      SELECT %s, t.is_reported, t.frontier, t.detected_at < now() - interval '1 day' FROM (
        SELECT *, sum(length(row_values)) OVER (ORDER BY key) - sum(length(row_values)) OVER (PARTITION BY key) AS preceding_bytes
        FROM (SELECT * FROM %s t WHERE %s AND t.is_head AND %s AND t.key > ? ORDER BY t.key FETCH FIRST %s ROWS WITH TIES) t) t
      WHERE coalesce(preceding_bytes, 0) < %s ORDER BY t.key
      """;

  /**
   * An open entry.
   *
   * @param isOverdue whether it has waited so long for its dependency vector that the changes may
   *     be lost
   */
  record Entry(
      Change change, boolean isReported, DependencyVector dependencyVector, boolean isOverdue) {
    boolean needsReport(VersionVector applied) {
      return !isReported && (isOverdue || dependencyVector.isCoveredBy(applied));
    }
  }

  @FunctionalInterface
  interface PageConsumer {
    void accept(List<Entry> page) throws SQLException;
  }

  private final Connection connection;
  private final SchemaVersion schemaVersion;
  private final String tableName;
  private final String cause;
  private final String condition;

  ViolationStore(Connection connection, SchemaVersion schemaVersion, String cause) {
    this.connection = connection;
    this.schemaVersion = schemaVersion;
    this.cause = cause;
    tableName = schemaVersion.getSideSchema() + ".violation";
    condition = "t.table_id = " + schemaVersion.tableId() + " AND t.cause = '" + cause + "'";
  }

  /**
   * Adds unreported entries, which wait for {@code dependencyVector} and the {@link
   * AwaitedDependencies}. A reported entry stays reported.
   */
  void insertEntries(List<Change> changes, DependencyVector dependencyVector) throws SQLException {
    if (!changes.isEmpty()) {
      byte[] awaited =
          DependencyVectorCodec.encode(
              dependencyVector.union(AwaitedDependencies.readDependencyVector(connection)));
      new ConflictStore(connection)
          .insertEntries(
              tableName,
              schemaVersion,
              changes,
              Map.of("cause", "'" + cause + "'", "is_head", "true", "is_reported", "false"));
      updateEntries(
          new ChangeRelation(changes).withBytes("frontier", change -> awaited),
          "is_head = true, frontier = u.frontier",
          "true");
    }
  }

  /** Passes the open entries in the order of their keys. */
  void forEachPage(boolean includesReported, PageConsumer consumer) throws SQLException {
    byte[] lastKey = new byte[0];
    while (true) {
      List<Entry> page =
          Sql.query(
              connection,
              PAGE.formatted(
                  StoredChanges.LOSER_RECORD,
                  tableName,
                  condition,
                  includesReported ? "true" : "NOT t.is_reported",
                  PAGE_SIZE,
                  PAGE_BYTES),
              row ->
                  new Entry(
                      StoredChanges.readChange(row),
                      row.getBoolean(2),
                      DependencyVectorCodec.decode(row.getBytes(3)),
                      row.getBoolean(4)),
              (Object) lastKey);
      if (page.isEmpty()) {
        return;
      }
      if (page.stream().anyMatch(entry -> entry.change().schemaVersionId() != schemaVersion.id())) {
        throw new RetryException("the columns of " + schemaVersion.tableName() + " have changed");
      }
      consumer.accept(page);
      lastKey = page.get(page.size() - 1).change().key().image();
    }
  }

  void markReported(List<Change> changes) throws SQLException {
    if (!changes.isEmpty()) {
      updateEntries(new ChangeRelation(changes), "is_reported = true", "true");
    }
  }

  /** Closes the entries of evicted rows that a later change has replaced. */
  void markSuperseded(List<Change> changes) throws SQLException {
    if (!changes.isEmpty()) {
      TombstoneTable tombstones = new TombstoneTable(schemaVersion);
      updateEntries(
          new ChangeRelation(changes),
          "is_head = false",
          "NOT EXISTS (SELECT FROM %s d WHERE (d.compact_key, d.origin, d.counter) = (%s, t.origin, t.counter))"
              .formatted(tombstones.getName(), tombstones.compactImage("t.key")));
      deleteEntries(changes, "NOT t.is_head AND NOT t.is_reported");
    }
  }

  /** Stores what blocks each evicted row. Only entries for which that has changed are written. */
  void updateColliders(Map<Change, Colliders> colliders) throws SQLException {
    if (colliders.isEmpty()) {
      return;
    }
    ChangeRelation relation =
        new ChangeRelation(List.copyOf(colliders.keySet()))
            .withBytes(
                "colliders",
                change -> getColliders(colliders, change).toJson().getBytes(StandardCharsets.UTF_8))
            .withNumber(
                "is_exclusion",
                WireType.INT4,
                change -> getColliders(colliders, change).list().get(0).isExclusion() ? 1 : 0);
    String json = "convert_from(u.colliders, 'UTF8')::jsonb";
    updateEntries(
        relation,
        "colliders = " + json + ", is_exclusion = u.is_exclusion = 1",
        "t.colliders <> " + json);
  }

  private static Colliders getColliders(Map<Change, Colliders> colliders, Change change) {
    return Objects.requireNonNull(colliders.get(change));
  }

  void deleteEntries(List<Change> changes) throws SQLException {
    deleteEntries(changes, "true");
  }

  private void deleteEntries(List<Change> changes, String filter) throws SQLException {
    if (!changes.isEmpty()) {
      executeUpdate("DELETE FROM " + tableName + " t USING ", new ChangeRelation(changes), filter);
    }
  }

  private void updateEntries(ChangeRelation relation, String assignments, String filter)
      throws SQLException {
    executeUpdate("UPDATE " + tableName + " t SET " + assignments + " FROM ", relation, filter);
  }

  /** {@code ANY} forces an index probe for each key, as in {@link ChangeRelation#KEY_MATCH}. */
  private void executeUpdate(String statementStart, ChangeRelation relation, String filter)
      throws SQLException {
    relation.withRowKey().withId();
    Sql.update(
        connection,
        statementStart
            + relation.toSql()
            + " WHERE "
            + condition
            + " AND t.key = ANY (ARRAY[u.key]) AND t.origin = u.origin AND t.counter = u.counter AND "
            + filter,
        relation.getParameters());
  }
}

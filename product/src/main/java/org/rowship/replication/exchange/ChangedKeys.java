package org.rowship.replication.exchange;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionWorkers;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.StoredChanges;

/**
 * Passes over the keys whose shadows may be outdated. A pass has each key in one batch, so its
 * batches can run in parallel.
 */
record ChangedKeys(Catalog catalog, KeyMerger merger) {
  private static final int BATCH_KEY_COUNT = 1000;
  private static final String QUEUE = "TABLE rowship_shadow.changed_key";

  private record Batch(
      SchemaVersion schemaVersion, List<Change> keys, ListMultimap<RowKey, Long> conflictIds) {}

  @FunctionalInterface
  private interface BatchConsumer {
    void accept(Batch batch) throws SQLException, InterruptedException;
  }

  /** Merges the keys for which the snapshot's winner does not simply replace the live version. */
  void mergeContestedKeys(Connection control, ConnectionWorkers workers)
      throws SQLException, InterruptedException {
    VersionVector covered = merger.source().covered();
    List<String> queries =
        new ArrayList<>(List.of("SELECT table_id, key FROM rowship_shadow.saved_version"));
    for (ShadowSet.ShadowTable table : merger.shadows().getTables()) {
      SchemaVersion live = table.getLive();
      if (merger.source().isTransaction()) {
        queries.add(
            "SELECT table_id, key FROM rowship_shadow.contested_base WHERE table_id = "
                + live.tableId());
        continue;
      }
      // The copy has queued the rows. A tombstone is missing from the shadow if the snapshot has
      // its key.
      queries.add(
          "SELECT table_id, key FROM %s t WHERE %s AND NOT EXISTS (SELECT FROM %s s WHERE (s.compact_key, s.origin, s.counter) = (t.compact_key, t.origin, t.counter))"
              .formatted(
                  new TombstoneTable(live).getSubquery(),
                  StoredChanges.getUnknownCondition(covered, "t.origin", "t.counter"),
                  table.tombstones().getRoot().shadowName()));
      queries.add(
          "SELECT table_id, key FROM rowship.conflict_entry WHERE is_head AND table_id = "
              + live.tableId());
      queries.add(
          "SELECT table_id, key FROM rowship.missing_base WHERE table_id = " + live.tableId());
    }
    Sql.execute(control, KeyMerger.COPY_RECEIVED_LOSERS + " ON CONFLICT DO NOTHING");
    // Unlike a cursor, this statement can use parallel workers.
    Sql.execute(
        control,
        "CREATE UNLOGGED TABLE rowship_shadow.contested_key AS "
            + String.join(" UNION ALL ", queries));
    mergeInParallel(
        control,
        workers,
        QUEUE + " UNION ALL SELECT *, false, NULL FROM rowship_shadow.contested_key");
  }

  /**
   * Empties the queue, and returns whether the writers had already mirrored all of it correctly.
   */
  boolean mergeQueuedKeys(Connection control, ConnectionWorkers workers)
      throws SQLException, InterruptedException {
    return mergeInParallel(control, workers, QUEUE);
  }

  /** Like {@link #mergeQueuedKeys}, inside the transaction that has locked all tables. */
  boolean mergeLastKeys(Connection connection) throws SQLException, InterruptedException {
    AtomicBoolean hasWritten = new AtomicBoolean();
    return forEachBatch(connection, QUEUE, batch -> mergeBatch(connection, batch, hasWritten))
        && !hasWritten.get();
  }

  private boolean mergeInParallel(Connection control, ConnectionWorkers workers, String query)
      throws SQLException, InterruptedException {
    AtomicBoolean hasWritten = new AtomicBoolean();
    Sql.execute(control, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    boolean isMirrored =
        forEachBatch(
            control,
            query,
            batch -> workers.submit(connection -> mergeOrRequeue(connection, batch, hasWritten)));
    workers.finish();
    Sql.execute(control, "DELETE FROM rowship_shadow.changed_key; COMMIT");
    Sql.execute(control, "VACUUM (TRUNCATE off) rowship_shadow.changed_key");
    return isMirrored && !hasWritten.get();
  }

  /** A batch gives way to a writer that mirrors one of its keys. */
  private void mergeOrRequeue(Connection connection, Batch batch, AtomicBoolean hasWritten)
      throws SQLException {
    try {
      Sql.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL lock_timeout = 25");
      mergeBatch(connection, batch, hasWritten);
      Sql.execute(connection, "COMMIT");
    } catch (SQLException e) {
      if (!ShadowConstraints.isLostRace(e)) {
        throw e;
      }
      hasWritten.set(true);
      Sql.execute(connection, "ROLLBACK");
      if (batch.keys.size() == 1 || SqlStates.isLockFailure(e)) {
        requeueBatch(connection, batch);
        return;
      }
      for (List<Change> half : Lists.partition(batch.keys, (batch.keys.size() + 1) / 2)) {
        mergeOrRequeue(
            connection, new Batch(batch.schemaVersion, half, batch.conflictIds), hasWritten);
      }
    }
  }

  private static void requeueBatch(Connection connection, Batch batch) throws SQLException {
    for (Change change : batch.keys) {
      Sql.update(
          connection,
          "INSERT INTO rowship_shadow.changed_key SELECT ?, ?, false, unnest(?::int8[] || NULL::int8)",
          change.key().tableId(),
          change.key().image(),
          Longs.toArray(batch.conflictIds.get(change.key())));
    }
  }

  private void mergeBatch(Connection connection, Batch batch, AtomicBoolean hasWritten)
      throws SQLException {
    if (merger.mergeKeys(
        connection,
        batch.schemaVersion,
        batch.keys,
        batch.keys.stream()
            .flatMap(change -> batch.conflictIds.get(change.key()).stream())
            .mapToLong(id -> id)
            .toArray())) {
      hasWritten.set(true);
    }
  }

  /** Returns whether each entry of {@code query} is marked as mirrored. */
  private boolean forEachBatch(Connection connection, String query, BatchConsumer consumer)
      throws SQLException, InterruptedException {
    Sql.execute(
        connection,
        "DECLARE keys CURSOR FOR SELECT table_id, key, bool_and(is_mirrored), array_remove(array_agg(conflict_id), NULL) FROM (%s) k GROUP BY 1, 2 ORDER BY 1, 2"
            .formatted(query));
    AtomicBoolean isMirrored = new AtomicBoolean(true);
    Map<Integer, Batch> batches = new HashMap<>();
    do {
      batches.clear();
      Sql.forEachRow(
          connection,
          "FETCH " + BATCH_KEY_COUNT + " FROM keys",
          row -> {
            SchemaVersion live = catalog.getTable(row.getInt(1)).schemaVersion();
            Batch batch =
                batches.computeIfAbsent(
                    live.tableId(),
                    id -> new Batch(live, new ArrayList<>(), ArrayListMultimap.create()));
            RowKey key = new RowKey(live.tableId(), row.getBytes(2));
            batch.keys.add(ConflictStore.createMissingBase(key, live.id(), ChangeId.NONE, 0));
            isMirrored.compareAndSet(true, row.getBoolean(3));
            batch.conflictIds.putAll(key, List.of((Long[]) row.getArray(4).getArray()));
          });
      for (Batch batch : batches.values()) {
        consumer.accept(batch);
      }
    } while (!batches.isEmpty());
    Sql.execute(connection, "CLOSE keys");
    return isMirrored.get();
  }
}

package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionWorkers;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.PageRanges;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.VisibleVersionVector;

/**
 * Completes loaded shadows: copies what the snapshot omits from the live tables, and builds the
 * indexes.
 */
record ShadowBuilder(
    Connection control,
    ConnectionWorkers workers,
    ShadowSet shadows,
    ShadowConstraints constraints) {
  /** The shadows have no indexes yet. */
  private static final String HASH_JOIN_SETTINGS =
      "SET LOCAL enable_nestloop = off; SET LOCAL enable_mergejoin = off; SET LOCAL work_mem = '32MB'";

  /**
   * Copies the rows and tombstones whose keys the snapshot lacks, and the conflict entries, from
   * one MVCC snapshot.
   *
   * @return the versions that {@code source} replaces. For a transaction, that holds only for keys
   *     without a contested base
   */
  VersionVector copyLiveRows(ExchangeSource source) throws SQLException, InterruptedException {
    for (ShadowSet.ShadowTable table : shadows.getTables()) {
      // The hash joins need only the row counts, for which the smallest sample is sufficient.
      Sql.execute(
          control,
          "BEGIN; SET LOCAL default_statistics_target = 1; ANALYZE "
              + table.getShadow().tableName()
              + "; COMMIT");
    }
    VersionVector replaced = source.covered();
    if (source.isTransaction()) {
      replaced = replaced.union(VisibleVersionVector.beginSnapshot(control));
    }
    control.setAutoCommit(false);
    Sql.execute(
        control,
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; LOCK TABLE %s IN ACCESS SHARE MODE"
            .formatted(String.join(", ", shadows.getLiveNames())));
    String begin = PageRanges.exportSnapshot(control);
    for (ShadowSet.ShadowTable table : shadows.getTables()) {
      TombstoneTable tombstones = new TombstoneTable(table.getShadow());
      String lacksTombstone =
          "NOT EXISTS (SELECT FROM " + tombstones.getName() + " s WHERE s.compact_key = ";
      for (ShadowRelation.Member leaf : table.rows().getLeaves()) {
        copyOmittedRows(
            begin,
            leaf,
            "NOT EXISTS (SELECT FROM %s s WHERE %s) AND %s%s)"
                .formatted(
                    leaf.shadowName(),
                    ChangeMirror.matchKeys(table.getLive(), "s"),
                    lacksTombstone,
                    tombstones.getCompactKey("t")));
      }
      copyRows(
          begin,
          table.tombstones().getRoot().liveName(),
          table.tombstones().getRoot(),
          lacksTombstone + "t.compact_key)");
    }
    for (ShadowRelation relation : shadows.getSideRelations()) {
      copyRows(begin, relation.getRoot().liveName(), relation.getRoot(), "true");
    }
    workers.finish();
    if (source.isTransaction()) {
      Sql.execute(control, getParallelJoinSettings());
      for (ShadowSet.ShadowTable table : shadows.getTables()) {
        new TransactionBases(control).findContestedBases(table.getLive());
      }
    }
    control.setAutoCommit(true);
    return replaced;
  }

  /** No row has been updated yet, so no index gets {@code indcheckxmin}. */
  void buildIndexes() throws SQLException, InterruptedException {
    Queue<ConnectionWorkers.Task> repairs = new ConcurrentLinkedQueue<>();
    List<String> partitionedIndexes = new ArrayList<>();
    for (ShadowSet.ShadowTable table : shadows.getTables()) {
      for (ShadowRelation.Index index : table.rows().indexes()) {
        if (index.isPartitioned()) {
          partitionedIndexes.add(index.getDdl());
        } else {
          workers.submit(connection -> buildIndex(connection, table, index, repairs));
        }
      }
      workers.submit(
          connection -> {
            deleteReplacedTombstones(connection, table.getShadow());
            buildAllIndexes(connection, table.tombstones());
          });
    }
    for (ShadowRelation relation : shadows.getSideRelations()) {
      workers.submit(connection -> buildAllIndexes(connection, relation));
    }
    workers.finish();
    for (ConnectionWorkers.Task repair : repairs) {
      repair.run(control);
    }
    // These only attach the indexes of the partitions.
    for (String ddl : partitionedIndexes) {
      Sql.execute(control, ddl);
    }
  }

  /**
   * Each page range would hash all loaded keys, so for many of them one parallel join first
   * collects the rows.
   */
  private void copyOmittedRows(String begin, ShadowRelation.Member leaf, String condition)
      throws SQLException, InterruptedException {
    if (!Sql.queryBoolean(
        control,
        "SELECT pg_relation_size(?::regclass) > pg_relation_size(?::regclass) / 4",
        leaf.shadowName(),
        leaf.liveName())) {
      copyRows(begin, leaf.liveName(), leaf, condition);
      return;
    }
    String script =
        "%s; %s; CREATE UNLOGGED TABLE %s_omitted AS SELECT %s FROM %s t WHERE %s; COMMIT"
            .formatted(
                begin,
                getParallelJoinSettings(),
                leaf.shadowName(),
                leaf.writableColumns(),
                leaf.liveName(),
                condition);
    workers.submit(connection -> Sql.execute(connection, script));
    workers.finish();
    copyRows("BEGIN", leaf.shadowName() + "_omitted", leaf, "true");
  }

  /** Small batches of a parallel hash join fit the processor's cache. */
  private String getParallelJoinSettings() {
    return HASH_JOIN_SETTINGS
        + "; SET LOCAL work_mem = '4MB'; SET LOCAL parallel_tuple_cost = 0; SET LOCAL max_parallel_workers_per_gather = "
        + (workers.getConnections().size() - 1);
  }

  private void copyRows(
      String begin, String sourceName, ShadowRelation.Member leaf, String condition)
      throws SQLException, InterruptedException {
    for (String range :
        PageRanges.splitTable(control, sourceName, workers.getConnections().size())) {
      String script =
          "%1$s; %2$s; INSERT INTO %3$s (%4$s) SELECT %4$s FROM %5$s t WHERE %6$s AND %7$s; COMMIT"
              .formatted(
                  begin,
                  HASH_JOIN_SETTINGS,
                  leaf.shadowName(),
                  leaf.writableColumns(),
                  sourceName,
                  range,
                  condition);
      workers.submit(connection -> Sql.execute(connection, script));
    }
  }

  /** Deletes the copied tombstones of the keys for which the snapshot has a row. */
  private static void deleteReplacedTombstones(Connection connection, SchemaVersion shadow)
      throws SQLException {
    TombstoneTable tombstones = new TombstoneTable(shadow);
    Sql.execute(
        connection,
        "BEGIN; %s; DELETE FROM %s d USING %s t WHERE d.compact_key = %s; COMMIT"
            .formatted(
                HASH_JOIN_SETTINGS,
                tombstones.getName(),
                shadow.tableName(),
                tombstones.getCompactKey("t")));
  }

  private static void buildAllIndexes(Connection connection, ShadowRelation relation)
      throws SQLException {
    for (ShadowRelation.Index index : relation.indexes()) {
      Sql.execute(connection, index.getDdl());
    }
  }

  /** A repair deletes rows, which the locks of the other builds prevent. */
  private void buildIndex(
      Connection connection,
      ShadowSet.ShadowTable table,
      ShadowRelation.Index index,
      Queue<ConnectionWorkers.Task> repairs)
      throws SQLException {
    try {
      Sql.execute(connection, index.getDdl());
    } catch (SQLException e) {
      if (index.isPrimary() || !ShadowConstraints.isCollision(e)) {
        throw e;
      }
      repairs.add(
          repairConnection -> buildWithoutColliders(repairConnection, table.getShadow(), index));
    }
  }

  /** The colliding rows become changed keys, which {@link KeyMerger} inserts or evicts. */
  private void buildWithoutColliders(
      Connection connection, SchemaVersion shadow, ShadowRelation.Index index) throws SQLException {
    Sql.execute(
        connection,
        "CREATE INDEX collision_search ON "
            + index.shadowName()
            + index.definition()
            + "; ANALYZE "
            + shadow.tableName());
    for (String query : constraints.getColliderQueries(shadow)) {
      Sql.update(
          connection,
          """
          WITH removed AS (DELETE FROM %1$s t WHERE (t.tableoid, t.ctid) IN (%2$s) RETURNING %3$s AS table_id, %4$s AS key, %5$s AS record),
            saved AS (INSERT INTO rowship_shadow.saved_version TABLE removed)
          INSERT INTO rowship_shadow.changed_key SELECT table_id, key, false FROM removed
          """
              .formatted(
                  shadow.tableName(),
                  query,
                  shadow.tableId(),
                  shadow.getKeyImage("t"),
                  StoredChanges.getRowRecord(shadow)));
    }
    Sql.execute(connection, "DROP INDEX rowship_shadow.collision_search; " + index.getDdl());
  }
}

package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.rowship.platform.database.ConnectionWorkers;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.StoredChanges;

/** Builds the indexes of shadows that have all their rows. */
record IndexBuilder(
    Connection control,
    ConnectionWorkers workers,
    ShadowSet shadows,
    ShadowConstraints constraints) {
  /** The shadows have no indexes yet. */
  private static final String HASH_JOIN_SETTINGS =
      "SET LOCAL enable_nestloop = off; SET LOCAL enable_mergejoin = off; SET LOCAL work_mem = '32MB'";

  /** No row has been updated yet, so no index gets {@code indcheckxmin}. */
  void buildIndexes() throws SQLException, InterruptedException {
    Queue<ConnectionWorkers.Task> repairs = new ConcurrentLinkedQueue<>();
    List<String> partitionedIndexes = new ArrayList<>();
    for (ShadowSet.ShadowTable table : shadows.getTables()) {
      table.rows().enableParallelBuilds(control);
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

package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.codec.Decoder;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.StoredChanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds this office's changes that are in the tables but in no log or outbox. A dump has them if
 * the outbox was truncated after its snapshot, as in a dump from a standby. Their bases are lost,
 * so they are added to the log start, and neighbors get them by snapshot transfer.
 *
 * <p>A change that a neighbor already has is not added, because its replay also tells which earlier
 * changes it replaced.
 */
public final class UnloggedChanges {
  /** The rows that a table had when it was added have counter 0. */
  private static final String UNKNOWN_RANGES =
      """
      SELECT origin, min(counter), max(counter) FROM (
        SELECT s.*, s.counter - dense_rank() OVER (PARTITION BY s.origin ORDER BY s.counter) AS run
        FROM (SELECT %s) s (origin, counter) WHERE s.origin >> 48 = %s AND s.counter > 0 AND %s
          AND NOT EXISTS (SELECT FROM rowship.outbox o WHERE o.origin = s.origin AND o.counter = s.counter)) s
      GROUP BY origin, run ORDER BY 1, 2
      """;

  /** Without this, a replaced change that a neighbor sends back would become a conflict. */
  private static final String INSERT_MISSING_BASES =
      """
      INSERT INTO rowship.missing_base SELECT base_origin, base_counter, version - 1, table_id, key
      FROM rowship.outbox o WHERE version > 0 AND NOT %s ON CONFLICT DO NOTHING
      """;

  private static final Logger LOG = LoggerFactory.getLogger(UnloggedChanges.class);

  private final long origin;
  private final SegmentLog log;
  private final AppliedVersionVector applied;
  private final ConnectionPool pool;
  private final Map<Integer, VersionVector> loggedByPeer = new HashMap<>();
  private VersionVector pending = VersionVector.EMPTY;

  public UnloggedChanges(
      long origin, SegmentLog log, AppliedVersionVector applied, ConnectionPool pool)
      throws SQLException {
    this.origin = origin;
    this.log = log;
    this.applied = applied;
    this.pool = pool;
    pool.run(
        connection ->
            Sql.forEachRow(
                connection,
                "TABLE rowship.unlogged_change",
                row -> pending = new Decoder(row.getBytes(1)).readVersionVector()));
  }

  /** Must precede all shipping to a peer that has stated {@code peerLogged} in its hello. */
  public synchronized void recordHello(int peerId, VersionVector peerLogged) throws SQLException {
    if (!pending.isEmpty()) {
      loggedByPeer.put(peerId, peerLogged);
      pool.run(connection -> addToLogStart(connection, getUndelivered()));
    }
  }

  synchronized VersionVector getPending() {
    return pending;
  }

  /** Reads all replicated tables. Neither capture nor a link may be running. */
  void scanStamps(Connection connection) throws SQLException {
    if (!applied.hasRows()) {
      return;
    }
    // An edit after the restore can have replaced such a change, and names it as its base.
    List<String> sources =
        new ArrayList<>(
            List.of(
                "origin, counter FROM rowship.conflict_entry",
                "base_origin, base_counter FROM rowship.outbox"));
    for (Table table : CatalogReader.readCatalog(connection).getTables()) {
      sources.add("_origin, _origin_counter FROM " + table.name());
      sources.add("origin, counter FROM " + new TombstoneTable(table.schemaVersion()).getName());
    }
    int officeId = ChangeId.getOfficeId(origin);
    String isUnknown =
        StoredChanges.getUnknownCondition(
            log.getLogged().filterOffice(officeId), "s.origin", "s.counter");
    connection.setAutoCommit(false);
    Sql.execute(connection, "SET LOCAL enable_nestloop = off");
    VersionVector.Builder found = new VersionVector.Builder();
    Sql.forEachRow(
        connection,
        UNKNOWN_RANGES.formatted(String.join(" UNION ALL SELECT ", sources), officeId, isUnknown),
        row -> found.add(row.getLong(1), CounterSet.ofRange(row.getLong(2), row.getLong(3))));
    recordFound(connection, found.build());
  }

  private synchronized void recordFound(Connection connection, VersionVector found)
      throws SQLException {
    if (!found.isEmpty()) {
      LOG.warn(
          "{} of this office's changes are in the tables but in no log; neighbors that lack them will get a snapshot transfer",
          found.getCount());
      pending = pending.union(found);
      Sql.execute(
          connection,
          INSERT_MISSING_BASES.formatted(
              StoredChanges.getUnknownCondition(found, "o.base_origin", "o.base_counter")));
      // No neighbor sends changes of the current origin, and its gaps would be closed meanwhile.
      addToLogStart(connection, pending.filterOrigin(origin));
    }
  }

  private VersionVector getUndelivered() {
    return loggedByPeer.values().stream().reduce(pending, VersionVector::subtract);
  }

  private void addToLogStart(Connection connection, VersionVector addition) throws SQLException {
    pending = pending.subtract(addition);
    if (!loggedByPeer.isEmpty()) {
      pending = pending.subtract(applied.get());
    }
    connection.setAutoCommit(false);
    Sql.execute(
        connection,
        "DELETE FROM rowship.missing_base m WHERE NOT "
            + StoredChanges.getUnknownCondition(addition, "m.origin", "m.counter"));
    VersionVectorStore.APPLIED.append(connection, addition);
    VersionVectorStore.LOG_START.append(connection, addition);
    Sql.update(
        connection,
        "WITH old AS (DELETE FROM rowship.unlogged_change) INSERT INTO rowship.unlogged_change VALUES (?)",
        VersionVectorStore.encode(pending));
    connection.commit();
    log.raiseLogStart(addition);
    applied.add(addition);
  }
}

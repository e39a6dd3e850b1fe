package org.rowship.replication.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.segment.KnownHeads;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.segment.SnapshotRole;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionWorkers;
import org.rowship.platform.database.CopyReader;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.ScopeSql;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.log.ChunkWriter;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.store.ComparisonRequests;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.CopyCodec;
import org.rowship.storage.store.PageRanges;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.VisibleVersionVector;
import org.rowship.storage.store.WinnerReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes snapshots from one scan, each to a chunked payload: each row that has a loser or a missing
 * base, as far as {@link KnownHeads} requires, each other row or tombstone that the receiver does
 * not know, and the superseded losers.
 */
final class SnapshotBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotBuilder.class);
  private static final int FORKED_PAGE_SIZE = 500;
  private static final int EXPIRY_POLL_MILLIS = 200;

  /** Each reader occupies a backend and a thread, and live traffic needs the remaining cores. */
  private static final int READER_COUNT =
      Ints.constrainToRange(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  /** A scan that sends few of its rows ends within seconds, and other neighbors may wait for it. */
  private static final int SPARSE_READER_COUNT = 2 * READER_COUNT;

  /**
   * A scoped table is read by one query if the snapshots have less than this share of all rows. The
   * server can then use an index of the scope, which it cannot for a range of pages.
   */
  private static final double MAX_INDEXED_SHARE = 1.0 / 8;

  /** For all snapshots together. */
  private static final int MAX_QUEUED_CHUNK_COUNT = 32;

  private static final String FORKED_KEYS =
      "(SELECT key FROM rowship.conflict_entry WHERE table_id = %1$s AND is_head UNION SELECT key FROM rowship.missing_base WHERE table_id = %1$s)";

  private final SnapshotContext context;
  private final Connection connection;
  private final VersionVector since;
  private final List<SnapshotSource.Output> requests;
  private final List<Subscription> subscriptions;

  /** Holds the keys of all snapshots. */
  private final Subscription subscription;

  /** The scans of large tables, and those tables. */
  private final List<ConnectionWorkers.Task> parallelScans = new ArrayList<>();

  private final List<String> largeTables = new ArrayList<>();

  /** The heads that need no values. A receiver before format 5 could take them for deletes. */
  private VersionVector stampOnlyHeads = VersionVector.EMPTY;

  /** {@code connection} is in auto-commit mode before and after the build. */
  SnapshotBuilder(
      SnapshotContext context,
      Connection connection,
      VersionVector since,
      List<SnapshotSource.Output> requests) {
    this.requests = requests;
    subscriptions = requests.stream().map(SnapshotSource.Output::subscription).toList();
    subscription = Subscription.union(subscriptions);
    this.context = context;
    this.connection = connection;
    this.since = since;
  }

  List<SnapshotHeader> buildSnapshots(LogWriter writer) throws SQLException, InterruptedException {
    if (requests.size() > 1) {
      LOG.info("building {} snapshots from one scan", requests.size());
    }
    lockTables();
    VersionVector covered =
        VisibleVersionVector.beginSnapshot(connection)
            .subtract(ComparisonRequests.readDoubtfulClaims(connection).intersect(since));
    Catalog catalog = CatalogReader.readCatalog(connection);
    if (!subscription.isPartial()
        && Sql.queryBoolean(connection, "SELECT rowship.get_outdated_offices(5) = '{}'")) {
      stampOnlyHeads = since;
    }
    long[] estimates =
        SnapshotEstimator.estimateSnapshotRowCounts(connection, catalog, since, subscriptions);
    double share =
        (double) Arrays.stream(estimates).sum()
            / (double) Math.max(1, SnapshotEstimator.estimateTableRowCount(connection));
    List<SnapshotOutput> outputs = new ArrayList<>();
    for (SnapshotSource.Output request : requests) {
      ChunkWriter chunks = new ChunkWriter(writer, context.getOfficeId());
      outputs.add(
          new SnapshotOutput(
              chunks,
              1 + MAX_QUEUED_CHUNK_COUNT / requests.size(),
              new SnapshotHeader(
                  since,
                  covered,
                  estimates[outputs.size()],
                  0,
                  chunks.getLoggedPrefix(),
                  false,
                  request.subscription()),
              request.listener()));
    }
    // The changes of one forked row can span blocks, so no other thread writes meanwhile.
    SnapshotBuffer buffer = new SnapshotBuffer(outputs, catalog);
    for (Table table : catalog.getTables()) {
      boolean mayUseIndex =
          subscription.isPartial() && !table.scope().isShared() && share < MAX_INDEXED_SHARE;
      writeTable(table, mayUseIndex, () -> new SnapshotBuffer(outputs, catalog), buffer);
    }
    writeQuery(
        SnapshotRole.SUPERSEDED_LOSER,
        "SELECT " + StoredChanges.ENTRY_RECORD + " FROM rowship.conflict_entry t WHERE NOT is_head",
        buffer);
    buffer.flush();
    for (SnapshotOutput output : outputs) {
      output.flush();
    }
    if (!parallelScans.isEmpty()) {
      runParallelScans(share < 1.0 / 3 ? SPARSE_READER_COUNT : READER_COUNT);
    }
    connection.setAutoCommit(true);
    List<SnapshotHeader> headers = new ArrayList<>();
    for (SnapshotOutput output : outputs) {
      headers.add(output.finish());
    }
    return headers;
  }

  /**
   * A rewrite such as that of pg_repack hides rows from an earlier MVCC snapshot, so the locks
   * precede it. The first one keeps migrations from changing the names, which another connection
   * reads because any query would take that snapshot.
   */
  private void lockTables() throws SQLException, InterruptedException {
    connection.setAutoCommit(false);
    lockMigrations();
    List<String> names =
        Lists.newArrayList(
            "rowship.conflict_entry",
            "rowship.missing_base",
            "rowship.violation",
            "rowship.knowledge");
    for (Table table : context.pool().call(CatalogReader::readCatalog).getTables()) {
      names.add(table.name());
      names.add(new TombstoneTable(table.schemaVersion()).getName());
    }
    Sql.execute(connection, "LOCK TABLE " + String.join(", ", names) + " IN ACCESS SHARE MODE");
  }

  /** A snapshot must not cover the late edits of an expired partition before they are saved. */
  private void lockMigrations() throws SQLException, InterruptedException {
    while (true) {
      Sql.execute(connection, "LOCK TABLE rowship.migration_column IN ACCESS SHARE MODE");
      if (!context.pool().call(MigrationProgress::hasDetachedPartition)) {
        return;
      }
      connection.rollback();
      Thread.sleep(EXPIRY_POLL_MILLIS);
    }
  }

  /**
   * The lock timeout ends a wait behind DDL that itself waits for this builder's own connection.
   */
  private void runParallelScans(int readerCount) throws SQLException, InterruptedException {
    try (ConnectionWorkers readers =
        ConnectionWorkers.open(
            "snapshot-reader",
            context.database(),
            context.tasks(),
            readerCount,
            "%s; SET lock_timeout = '10s'; SET max_parallel_workers_per_gather = 0; LOCK TABLE %s IN ACCESS SHARE MODE"
                .formatted(
                    PageRanges.exportSnapshot(connection), String.join(", ", largeTables)))) {
      for (ConnectionWorkers.Task scan : parallelScans) {
        readers.submit(scan);
      }
      readers.finish();
    }
  }

  private void writeTable(
      Table table,
      boolean mayUseIndex,
      Supplier<SnapshotBuffer> bufferFactory,
      SnapshotBuffer buffer)
      throws SQLException, InterruptedException {
    SchemaVersion schemaVersion = table.schemaVersion();
    String forkedKeys = FORKED_KEYS.formatted(schemaVersion.tableId());
    TombstoneTable tombstones = new TombstoneTable(schemaVersion);
    // A compact key costs a fraction of a key image.
    String isNotForked =
        writeForkedRows(schemaVersion, forkedKeys, buffer)
            ? " AND NOT EXISTS (SELECT FROM "
                + forkedKeys
                + " f WHERE "
                + tombstones.compactImage("f.key")
                + " = %s)"
            : "";
    for (String leaf :
        Sql.queryStrings(
            connection,
            "SELECT oid::regclass::text FROM rowship.get_table_tree(?::regclass) member JOIN pg_class ON oid = member WHERE relkind = 'r'",
            schemaVersion.tableName())) {
      String query =
          "SELECT "
              + CopyCodec.getSelectList(schemaVersion)
              + " FROM "
              + leaf
              + " t WHERE "
              + StoredChanges.getUnknownCondition(since, "t._origin", "t._origin_counter")
              + " AND "
              + ScopeSql.getRowCondition(table, subscription, "t")
              + isNotForked.formatted(tombstones.getCompactKey("t"));

      List<String> ranges =
          PageRanges.splitTable(
              connection, leaf, mayUseIndex || hasLargeValues(leaf) ? 1 : SPARSE_READER_COUNT);
      if (ranges.size() == 1) {
        writeRows(connection, schemaVersion, query, buffer);
        continue;
      }
      largeTables.add(leaf);
      for (String range : ranges) {
        parallelScans.add(
            reader ->
                writeRows(reader, schemaVersion, query + " AND " + range, bufferFactory.get()));
      }
    }
    writeQuery(
        SnapshotRole.HEAD,
        "SELECT "
            + StoredChanges.getTombstoneRecord(schemaVersion)
            + " FROM "
            + tombstones.getSubquery()
            + " t WHERE "
            + StoredChanges.getUnknownCondition(since, "t.origin", "t.counter")
            + " AND "
            + ScopeSql.getKeyCondition(table, subscription, "t.key")
            + isNotForked.formatted("t.compact_key"),
        buffer);
  }

  /** Several readers of rows near the size limit would not fit the agent's memory. */
  private boolean hasLargeValues(String tableName) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT coalesce(pg_relation_size(nullif(reltoastrelid, 0)) > 0, false) FROM pg_class WHERE oid = ?::regclass",
        tableName);
  }

  private static void writeRows(
      Connection reader, SchemaVersion schemaVersion, String query, SnapshotBuffer buffer)
      throws SQLException, InterruptedException {
    CopyReader rows = new CopyReader(reader, query);
    for (ByteBuffer row = rows.readRow(); row != null; row = rows.readRow()) {
      buffer.addChange(SnapshotRole.HEAD.assignTo(CopyCodec.decodeRow(schemaVersion, row)));
    }
    buffer.flush();
  }

  /** Returns whether there were any. */
  private boolean writeForkedRows(
      SchemaVersion schemaVersion, String forkedKeys, SnapshotBuffer buffer)
      throws SQLException, InterruptedException {
    Sql.execute(connection, "DECLARE forked CURSOR FOR SELECT key FROM " + forkedKeys + " f");
    for (boolean hasForks = false; ; hasForks = true) {
      List<Change> keys =
          Sql.query(
              connection,
              "FETCH " + FORKED_PAGE_SIZE + " FROM forked",
              row ->
                  ConflictStore.createMissingBase(
                      new RowKey(schemaVersion.tableId(), row.getBytes(1)),
                      schemaVersion.id(),
                      ChangeId.NONE,
                      0));
      if (keys.isEmpty()) {
        Sql.execute(connection, "CLOSE forked");
        return hasForks;
      }
      new WinnerReader(connection, schemaVersion)
          .forEachGroup(keys, group -> writeForkedGroup(schemaVersion, group, buffer));
    }
  }

  private void writeForkedGroup(
      SchemaVersion schemaVersion, WinnerReader.Group group, SnapshotBuffer buffer)
      throws SQLException, InterruptedException {
    List<Change> changes = new ArrayList<>(group.rows());
    changes.addAll(group.tombstones());
    changes.replaceAll(winner -> KnownHeads.removeValues(winner, stampOnlyHeads));
    new ConflictStore(connection)
        .readMissingBases(group.keys())
        .forEach(base -> changes.add(SnapshotRole.MISSING_BASE.assignTo(base)));
    ListMultimap<RowKey, Change> unwritten =
        ArrayListMultimap.create(Multimaps.index(changes, Change::key));
    Set<RowKey> keys = new LinkedHashSet<>(Lists.transform(group.keys(), Change::key));
    for (RowKey key : findOmittedKeys(schemaVersion.tableId(), unwritten)) {
      keys.remove(key);
      unwritten.removeAll(key);
    }
    // One key can have more losers than fit in memory.
    CopyReader losers =
        new CopyReader(
            connection,
            "SELECT %s FROM %s"
                .formatted(
                    StoredChanges.ENTRY_RECORD, getLoserRelation(schemaVersion.tableId(), keys)));
    for (byte[] image = losers.read(); image != null; image = losers.read()) {
      Change loser = KnownHeads.removeValues(StoredChanges.decodeRecord(image), stampOnlyHeads);
      for (Change change : Iterables.concat(unwritten.removeAll(loser.key()), List.of(loser))) {
        buffer.addChange(change);
      }
    }
    for (Change change : unwritten.values()) {
      buffer.addChange(change);
    }
  }

  /** Takes the winners and the missing bases of some keys. */
  private List<RowKey> findOmittedKeys(int tableId, ListMultimap<RowKey, Change> changesByKey)
      throws SQLException {
    Map<RowKey, Long> winnerVersions = new HashMap<>();
    for (Change change : changesByKey.values()) {
      if (changesByKey.get(change.key()).size() == 1
          && SnapshotRole.of(change) == SnapshotRole.HEAD
          && since.contains(change.id())) {
        winnerVersions.put(change.key(), change.stamp().version());
      }
    }
    List<RowKey> omitted = new ArrayList<>();
    if (!winnerVersions.isEmpty() && !subscription.isPartial()) {
      Sql.forEachRow(
          connection,
          "SELECT t.key, min(t.version), max(t.version) FROM %s GROUP BY t.key HAVING NOT bool_or(%s)"
              .formatted(
                  getLoserRelation(tableId, winnerVersions.keySet()),
                  StoredChanges.getUnknownCondition(since, "t.origin", "t.counter")),
          row -> {
            RowKey key = new RowKey(tableId, row.getBytes(1));
            long version = requireNonNull(winnerVersions.get(key));
            if (KnownHeads.canOmitRow(
                Math.min(version, row.getLong(2)), Math.max(version, row.getLong(3)))) {
              omitted.add(key);
            }
          });
    }
    return omitted;
  }

  /** Returns the losers {@code t} of {@code keys}. Those of one key are consecutive. */
  private static String getLoserRelation(int tableId, Set<RowKey> keys) {
    return "unnest('{%s}'::text[]) image, LATERAL (SELECT * FROM rowship.conflict_entry WHERE is_head AND table_id = %s AND key = decode(image, 'hex') OFFSET 0) t"
        .formatted(
            keys.stream()
                .map(key -> HexFormat.of().formatHex(key.image()))
                .collect(Collectors.joining(",")),
            tableId);
  }

  private void writeQuery(SnapshotRole role, String query, SnapshotBuffer buffer)
      throws SQLException, InterruptedException {
    CopyReader reader = new CopyReader(connection, query);
    for (byte[] image = reader.read(); image != null; image = reader.read()) {
      buffer.addChange(role.assignTo(StoredChanges.decodeRecord(image)));
    }
  }
}

package org.rowship.operations.comparison;

import static org.rowship.operations.comparison.ComparisonProtocol.BUCKETS_PER_GROUP;
import static org.rowship.operations.comparison.ComparisonProtocol.BUCKET_COUNT;
import static org.rowship.operations.comparison.ComparisonProtocol.GROUP_COUNT;

import com.google.common.base.Stopwatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.migration.IndexBuilds;
import org.rowship.coordination.recovery.OwnHistory;
import org.rowship.coordination.recovery.PostgresHistoryStore;
import org.rowship.core.change.Change;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.version.FormatVersion;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.comparison.ComparisonProtocol.Digests;
import org.rowship.operations.comparison.ComparisonProtocol.ScanResult;
import org.rowship.operations.comparison.ComparisonProtocol.Snapshot;
import org.rowship.operations.comparison.ComparisonProtocol.Sum;
import org.rowship.operations.comparison.ComparisonProtocol.Sums;
import org.rowship.operations.comparison.ComparisonProtocol.TableVersion;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.replication.exchange.ShadowCleaner;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.catalog.SchemaDescription;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.AbsentBases;
import org.rowship.storage.store.ComparisonRequests;
import org.rowship.storage.store.VisibleVersionVector;

/** One office's open snapshot, and the bucket sums of the table that was scanned last. */
final class OfficeSnapshot {
  private static final int MAX_KEYS_IN_TRANSIT = 100_000;
  private static final String SETTINGS =
      "SET work_mem = '64MB'; SET max_parallel_workers_per_gather = %s; SET parallel_tuple_cost = 0.001; SET enable_sort = off; SET lock_timeout = %s; SET client_connection_check_interval = '1s'; SET default_transaction_isolation = 'repeatable read'";

  /** The snapshot shows the old pg_class row, and pg_relation_filenode reads the current one. */
  private static final String IS_REWRITTEN =
      """
      SELECT EXISTS (SELECT FROM pg_class WHERE relfilenode <> coalesce(pg_relation_filenode(oid), 0)
        AND oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass)) || ?::text[]::regclass[]::oid[]))
      """;

  private final Connection connection;
  private final VersionVector versionVector;
  private final Catalog catalog;
  private final long[] hashes = new long[BUCKET_COUNT];
  private final int[] counts = new int[BUCKET_COUNT];

  /**
   * The digests that the cursor returns although {@link #extractDigests} has removed them from
   * counts.
   */
  private final int[] extractedCounts = new int[BUCKET_COUNT];

  private final boolean isBackground;
  private final long migrationId;
  private final VersionVector unproven;
  private final VersionVector doubtfulClaims;
  private final Map<Integer, VersionVector> absentBases;
  private @Nullable HeadQueries queries;
  private boolean hasCursor;

  /** {@code cachedCatalog} is used if it is the snapshot's. */
  OfficeSnapshot(Connection connection, ComparisonProtocol.Target target, Catalog cachedCatalog)
      throws SQLException {
    this.connection = connection;
    isBackground = target.belongsToAntiEntropy();
    if (isBackground && ShadowCleaner.hasShadows(connection)) {
      throw new IllegalStateException("a comparison would delay a table exchange");
    }
    // The lock timeout expires before the request, so that the caller learns the cause.
    int workerCount = target.mode() == ComparisonProtocol.Mode.BACKGROUND ? 0 : 8;
    Sql.execute(
        connection, SETTINGS.formatted(workerCount, Math.max(1, target.timeoutMillis() * 3 / 4)));
    connection.setAutoCommit(false);
    Sql.execute(connection, "SAVEPOINT unlocked");
    versionVector = VisibleVersionVector.beginSnapshot(connection);
    if (MigrationProgress.hasDetachedPartition(connection)) {
      throw new IllegalStateException("a partition is expiring; run 'rowship wait' first");
    } else if (IndexBuilds.lacksUniqueIndex(connection)) {
      throw new IllegalStateException(
          "it has not built the unique index of a migration yet; see 'rowship schema list'");
    }
    catalog =
        CatalogReader.readVersion(connection) == cachedCatalog.getVersion()
            ? cachedCatalog
            : CatalogReader.readCatalog(connection);
    migrationId = readMigrationId(connection);
    unproven = ComparisonRequests.readUnproven(connection);
    VersionVector reused = new PostgresHistoryStore(connection).readOwnChanges(OwnHistory.REUSED);
    doubtfulClaims = ComparisonRequests.readDoubtfulClaims(connection).union(reused);
    absentBases = AbsentBases.readBasesByTableId(connection);
    absentBases.replaceAll((tableId, bases) -> bases.subtract(reused));
    releaseLocks();
  }

  /**
   * Releases the locks of a background snapshot, so that it delays no DDL while it waits for the
   * network. A table that was rewritten before its lock can lack rows in any snapshot, which fails
   * the request.
   */
  void releaseLocks() throws SQLException {
    if (queries != null) {
      SchemaVersion table = queries.getSchemaVersion();
      String[] relations = {
        table.tableName(),
        new TombstoneTable(table).getName(),
        "rowship.conflict_entry",
        "rowship.violation",
        "rowship.missing_base",
        "rowship.resolution"
      };
      if (Sql.queryBoolean(connection, IS_REWRITTEN, table.tableName(), relations)) {
        throw new IllegalStateException(
            table.tableName() + " was rewritten during the comparison; repeat it");
      }
    }
    if (isBackground && !hasCursor) {
      Sql.execute(connection, "ROLLBACK TO unlocked");
    }
  }

  /**
   * Fails if a migration has committed since a background snapshot began. PostgreSQL resolves names
   * in the current catalog, so the last request can have read other columns than the snapshot's.
   */
  void checkMigrationId(ConnectionPool pool) throws SQLException {
    if (isBackground && pool.call(OfficeSnapshot::readMigrationId) != migrationId) {
      throw new IllegalStateException("a migration has run during the comparison; repeat it");
    }
  }

  private static long readMigrationId(Connection connection) throws SQLException {
    return Sql.queryLong(
        connection,
        "SELECT migration_id FROM rowship.replicated_table WHERE table_id = ?",
        Change.MIGRATION_TABLE_ID);
  }

  SchemaDescription describeSchema() throws SQLException {
    return SchemaDescription.read(
        connection, catalog.getUserTables().stream().map(Table::name).toList());
  }

  Connection getConnection() {
    return connection;
  }

  Snapshot getSummary(VersionVector checked) {
    return new Snapshot(
        versionVector,
        catalog.getTables().stream()
            .map(
                table ->
                    new TableVersion(
                        table.id(),
                        table.name(),
                        table.schemaVersion().id(),
                        !table.scope().isShared()))
            .toList(),
        new ComparisonProtocol.Extension(
            checked.containsAll(versionVector),
            unproven,
            FormatVersion.CURRENT,
            absentBases,
            doubtfulClaims));
  }

  SchemaVersion getScannedSchemaVersion() {
    return getQueries().getSchemaVersion();
  }

  HeadQueries getQueries() {
    if (queries == null) {
      throw new IllegalStateException("no table has been scanned in this snapshot");
    }
    return queries;
  }

  ScanResult scanTable(ComparisonProtocol.Scan scan) throws SQLException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    queries = HeadQueries.createForScan(connection, catalog.getTable(scan.tableId()), scan);
    hasCursor = false;
    Arrays.fill(hashes, 0);
    Arrays.fill(counts, 0);
    Arrays.fill(extractedCounts, 0);
    Set<String> keys = new HashSet<>();
    long rowCount = 0;
    String query =
        """
        SELECT %s, CASE WHEN h.role = 'MISSING_BASE' OR %s THEN h.key END, bit_xor(%s), count(*), count(*) FILTER (WHERE h.role = 'ROW')
        FROM %s GROUP BY 1, 2 LIMIT %s
        """
            .formatted(
                HeadQueries.BUCKET,
                getQueries().isInTransit("h.origin", "h.counter"),
                getQueries().getSummand(),
                getQueries().getRelation(),
                BUCKET_COUNT + MAX_KEYS_IN_TRANSIT + 1);
    // A query with a fetch size would not run in parallel. A result that reaches the LIMIT has too
    // many keys.
    try (var statement = connection.createStatement();
        var rows = statement.executeQuery(query)) {
      while (rows.next()) {
        hashes[rows.getInt(1)] ^= rows.getLong(3);
        counts[rows.getInt(1)] += rows.getInt(4);
        rowCount += rows.getLong(5);
        byte[] key = rows.getBytes(2);
        if (key != null
            && keys.add(HeadQueries.encodeKey(key))
            && keys.size() > MAX_KEYS_IN_TRANSIT) {
          throw new IllegalStateException(
              "more than %s rows of %s have changes in transit; run 'rowship wait' first"
                  .formatted(MAX_KEYS_IN_TRANSIT, getScannedSchemaVersion().tableName()));
        }
      }
    }
    return new ScanResult(rowCount, List.copyOf(keys), stopwatch.elapsed().toMillis());
  }

  Digests extractDigests(List<String> keys) throws SQLException {
    Map<String, List<HeadDigest>> digests = new HashMap<>();
    getQueries()
        .forEachDigest(
            connection,
            keys,
            row -> {
              int bucket = row.getInt("bucket");
              hashes[bucket] ^= HeadQueries.addDigest(digests, row).computeSummand();
              counts[bucket]--;
              extractedCounts[bucket]++;
            });
    return new Digests(digests);
  }

  Sums getSums(List<Integer> groups) {
    if (groups.isEmpty()) {
      return new Sums(
          IntStream.range(0, GROUP_COUNT)
              .mapToObj(group -> sumBuckets(group * BUCKETS_PER_GROUP, BUCKETS_PER_GROUP))
              .toList());
    }
    List<Sum> sums = new ArrayList<>();
    for (int group : groups) {
      IntStream.range(0, BUCKETS_PER_GROUP)
          .forEach(offset -> sums.add(sumBuckets(group * BUCKETS_PER_GROUP + offset, 1)));
    }
    return new Sums(sums);
  }

  private Sum sumBuckets(int firstBucket, int bucketCount) {
    long count = 0;
    long hash = 0;
    for (int bucket = firstBucket; bucket < firstBucket + bucketCount; bucket++) {
      count += counts[bucket];
      hash ^= hashes[bucket];
    }
    return new Sum(count, hash);
  }

  void selectBuckets(List<Integer> buckets) throws SQLException {
    hasCursor = true;
    Sql.execute(
        connection,
        "CLOSE ALL; DECLARE digests NO SCROLL CURSOR FOR SELECT %1$s FROM %2$s WHERE %3$s = ANY ('{%4$s}'::int[]) ORDER BY %3$s"
            .formatted(
                HeadQueries.DIGEST_COLUMNS,
                getQueries().getRelation(),
                HeadQueries.BUCKET,
                buckets.stream().map(String::valueOf).collect(Collectors.joining(","))));
  }

  Digests fetchBuckets(List<Integer> buckets) throws SQLException {
    long count =
        buckets.stream().mapToLong(bucket -> counts[bucket] + extractedCounts[bucket]).sum();
    Map<String, List<HeadDigest>> digests = new HashMap<>();
    if (count > 0) {
      try (var statement = connection.createStatement();
          var rows = statement.executeQuery("FETCH " + count + " FROM digests")) {
        while (rows.next()) {
          HeadQueries.addDigest(digests, rows);
        }
      }
    }
    return new Digests(digests);
  }
}

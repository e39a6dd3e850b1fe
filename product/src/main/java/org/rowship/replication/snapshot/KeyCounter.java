package org.rowship.replication.snapshot;

import com.google.common.primitives.Longs;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.SequenceModes;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;

/**
 * Keeps {@code rowship.next_key()} and the ranged sequences above the keys that come back after a
 * restore or a rebuild. The clock does the same offline, but it can be wrong.
 */
public final class KeyCounter {
  private static final int COUNTER_BITS = 51;

  /** The first counter of the ranged sequences. */
  private static final long RANGE_START = 7L << (COUNTER_BITS - 3);

  /** A higher key is taken as an application's own, because following it could exhaust the keys. */
  private static final long MAX_FOLLOWED_COUNTER = 63L << (COUNTER_BITS - 6);

  /** The same limit for {@code next_key()}, whose counters end at {@link #RANGE_START}. */
  private static final long MAX_FOLLOWED_NEXT_KEY = 6L << (COUNTER_BITS - 3);

  /** Exceeds what concurrent callers can draw between reading and setting the counter. */
  private static final long MARGIN = 10_000_000;

  /**
   * Bounds a random addition to {@link #MARGIN}. Without it, each restore of one backup would
   * continue from the same counter if the highest key is an application's own.
   */
  private static final long MAX_RANDOM_MARGIN = 1L << 36;

  private final long origin;
  private VersionVector checked = VersionVector.EMPTY;

  public KeyCounter(long origin) {
    this.origin = origin;
  }

  /** Raises the counter if {@code applied} has more changes of this office's other incarnations. */
  public void raiseIfNeeded(Connection connection, Catalog catalog, VersionVector applied)
      throws SQLException {
    VersionVector returned =
        applied.filterOffice(ChangeId.getOfficeId(origin)).subtract(applied.filterOrigin(origin));
    if (!checked.containsAll(returned)) {
      raiseAboveStoredKeys(connection, catalog);
      checked = returned;
    }
  }

  /** Probes the index of each table whose key starts with a bigint, and its tombstones. */
  static void raiseAboveStoredKeys(Connection connection, Catalog catalog) throws SQLException {
    long firstKey = (long) LocalState.readOfficeId(connection) << COUNTER_BITS;
    long maxKey = firstKey;
    Map<Table, Long> rangeKeys = new HashMap<>();
    for (Table table : catalog.getTables()) {
      // The keys of internal tables include hashes.
      if (table.schemaVersion().keyColumns().get(0).baseType().equals("int8")
          && !table.isInternal()) {
        long rangeStart = firstKey + RANGE_START;
        maxKey =
            Math.max(
                maxKey, findMaxKey(connection, table, firstKey, firstKey + MAX_FOLLOWED_NEXT_KEY));
        long rangeKey = findMaxKey(connection, table, rangeStart, firstKey + MAX_FOLLOWED_COUNTER);
        if (rangeKey > 0) {
          rangeKeys.put(table, rangeKey);
        }
      }
    }
    if (!rangeKeys.isEmpty()) {
      SequenceModes.raiseRanges(connection, rangeKeys);
    }
    if (maxKey > firstKey) {
      long margin = MARGIN + new SecureRandom().nextLong(MAX_RANDOM_MARGIN);
      Sql.execute(
          connection,
          """
          DO $$ BEGIN
            -- Records the key floor, which next_key() cannot do while the counter is ahead of the clock.
            PERFORM rowship.next_key();
            LOCK TABLE rowship.key_counter_lock IN SHARE UPDATE EXCLUSIVE MODE;
            PERFORM setval('rowship.key_counter', %d) WHERE nextval('rowship.key_counter') <= %d;
          END $$"""
              .formatted(maxKey - firstKey + margin, maxKey - firstKey));
    }
  }

  /**
   * Returns the highest key of a row or a tombstone from {@code minKey} to {@code maxKey}, or 0.
   */
  private static long findMaxKey(Connection connection, Table table, long minKey, long maxKey)
      throws SQLException {
    long rowKey =
        Sql.queryLong(
            connection,
            "SELECT max(%1$s) FROM %2$s WHERE %1$s BETWEEN ? AND ?"
                .formatted(table.schemaVersion().keyColumns().get(0).getQuotedName(), table.name()),
            minKey,
            maxKey);
    // A compact key starts with the bytes of the bigint, which sort like positive keys.
    long deletedKey =
        Sql.queryFirst(
                connection,
                "SELECT compact_key FROM %s WHERE compact_key BETWEEN int8send(?) AND int8send(?) ORDER BY 1 DESC LIMIT 1"
                    .formatted(new TombstoneTable(table.schemaVersion()).getName()),
                row -> Longs.fromByteArray(row.getBytes(1)),
                minKey,
                maxKey)
            .orElse(0L);
    return Math.max(rowKey, deletedKey);
  }
}

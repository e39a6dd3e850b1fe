package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ToLongFunction;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;

/**
 * Splits keys into groups whose stored data fits in memory. The size of a change says nothing about
 * that: a small delete can meet a large row.
 */
public final class RowPartitioner {
  /** Only a group of one key is larger. */
  public static final int MAX_GROUP_BYTES = 1 << 20;

  /** Each key counts at least this much, which limits the number of keys in a group. */
  static final int MIN_KEY_BYTES = 1024;

  /** Processing a row takes several copies of it, so the heap has room for one large group. */
  private static final Lock LARGE_GROUP_LOCK = new ReentrantLock(true);

  /** It ends a deadlock between that lock and the database's locks. */
  private static final Duration LARGE_GROUP_TIMEOUT = Duration.ofSeconds(30);

  private RowPartitioner() {}

  /** Processes one group, and keeps no reference to its values. */
  @FunctionalInterface
  public interface GroupConsumer<T, X extends Exception> {
    void accept(T group) throws SQLException, X;
  }

  /**
   * Passes {@code keys} to {@code consumer} in order. Among all threads, one at a time processes a
   * group above {@link #MAX_GROUP_BYTES}.
   */
  public static <K, X extends Exception> void forEachGroup(
      List<K> keys, ToLongFunction<K> getBytes, GroupConsumer<List<K>, X> consumer)
      throws SQLException, X {
    for (List<K> group : partitionKeys(keys, getBytes)) {
      if (getBytes.applyAsLong(group.get(0)) <= MAX_GROUP_BYTES) {
        consumer.accept(group);
        continue;
      }
      lockLargeGroup();
      try {
        consumer.accept(group);
      } finally {
        LARGE_GROUP_LOCK.unlock();
      }
    }
  }

  public static <K> List<List<K>> partitionKeys(List<K> keys, ToLongFunction<K> getBytes) {
    List<List<K>> groups = new ArrayList<>();
    int start = 0;
    long groupBytes = 0;
    for (int index = 0; index < keys.size(); index++) {
      long keyBytes = Math.max(MIN_KEY_BYTES, getBytes.applyAsLong(keys.get(index)));
      if (index > start && groupBytes + keyBytes > MAX_GROUP_BYTES) {
        groups.add(keys.subList(start, index));
        start = index;
        groupBytes = 0;
      }
      groupBytes += keyBytes;
    }
    if (start < keys.size()) {
      groups.add(keys.subList(start, keys.size()));
    }
    return groups;
  }

  /**
   * Returns, for each of {@code keys}, the sum of the SQL expression {@code entryBytes} over its
   * entries {@code t} in {@code sideTable} that match {@code condition}.
   */
  public static ToLongFunction<Change> measureEntries(
      Connection connection,
      List<Change> keys,
      String sideTable,
      String condition,
      String entryBytes)
      throws SQLException {
    Map<RowKey, Long> bytesByKey = new HashMap<>();
    if (!keys.isEmpty()) {
      ChangeRelation relation = new ChangeRelation(keys).withRowKey();
      Sql.forEachRow(
          connection,
          """
          SELECT u.n, s.bytes FROM %s, LATERAL (SELECT sum(%s)::int8 FROM %s t
            WHERE t.table_id = u.table_id AND t.key = u.key AND %s) s (bytes) WHERE s.bytes > %s
          """
              .formatted(relation.toSql(), entryBytes, sideTable, condition, MIN_KEY_BYTES),
          row -> bytesByKey.put(keys.get(row.getInt(1)).key(), row.getLong(2)),
          relation.getParameters());
    }
    return change -> bytesByKey.getOrDefault(change.key(), 0L);
  }

  private static void lockLargeGroup() throws SQLException {
    try {
      if (!LARGE_GROUP_LOCK.tryLock(LARGE_GROUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        throw new RetryException(
            "another transaction has used the memory for rows above %s bytes for %s s"
                .formatted(MAX_GROUP_BYTES, LARGE_GROUP_TIMEOUT.toSeconds()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while waiting for the memory for a large row", e);
    }
  }
}

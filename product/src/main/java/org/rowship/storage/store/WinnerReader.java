package org.rowship.storage.store;

import com.google.common.collect.Iterables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.RowPartitioner.GroupConsumer;

/**
 * Reads the rows and tombstones of keys with their values, in groups that fit in memory. The stores
 * themselves return only stamps. Each group is read just before it is passed on, so it reflects
 * what the consumer has written for earlier ones.
 */
public final class WinnerReader {
  private final RowStore rows;
  private final TombstoneStore tombstones;

  /**
   * Consecutive keys, and what is stored for them. A tombstone has values if it stands for an
   * evicted row.
   */
  public record Group(List<Change> keys, List<Change> rows, List<Change> tombstones) {
    /** Returns the tombstones and then the rows. */
    public Iterable<Change> getWinners() {
      return Iterables.concat(tombstones, rows);
    }
  }

  @FunctionalInterface
  private interface GroupQuery {
    Group readGroup(List<Change> keys, ReadLimit limit) throws SQLException;
  }

  public WinnerReader(Connection connection, SchemaVersion schemaVersion) {
    rows = new RowStore(connection, schemaVersion);
    tombstones = new TombstoneStore(connection, schemaVersion);
  }

  public <X extends Exception> void forEachGroup(
      List<Change> keys, GroupConsumer<Group, X> consumer) throws SQLException, X {
    readGroups(keys, new HashMap<>(), this::readWinners, consumer);
  }

  /** Like {@link #forEachGroup}, without the tombstones. */
  public <X extends Exception> void forEachRowGroup(
      List<Change> keys, GroupConsumer<Group, X> consumer) throws SQLException, X {
    readGroups(
        keys,
        new HashMap<>(),
        (group, limit) -> new Group(group, rows.readRows(group, false, limit), List.of()),
        consumer);
  }

  /** Like {@link #forEachGroup}, and locks each key until the transaction ends. */
  public <X extends Exception> void forEachLockedGroup(
      List<Change> keys, GroupConsumer<Group, X> consumer) throws SQLException, X {
    readGroups(keys, new HashMap<>(), this::lockWinners, consumer);
  }

  /** Returns the first group of {@link #forEachGroup}. {@code keys} must not be empty. */
  public Group readFirstGroup(List<Change> keys) throws SQLException {
    Map<RowKey, Integer> bytesByKey = new HashMap<>();
    while (true) {
      List<Change> first =
          RowPartitioner.partitionKeys(keys, key -> ReadLimit.getBytes(bytesByKey, key)).get(0);
      ReadLimit limit = new ReadLimit(first, bytesByKey);
      Group group = readWinners(first, limit);
      if (limit.getExceededSizes().isEmpty()) {
        return group;
      }
      bytesByKey.putAll(limit.getExceededSizes());
    }
  }

  /** Most rows are small, so the first query takes them for that, and finds the others' sizes. */
  private static <X extends Exception> void readGroups(
      List<Change> keys,
      Map<RowKey, Integer> bytesByKey,
      GroupQuery query,
      GroupConsumer<Group, X> consumer)
      throws SQLException, X {
    RowPartitioner.<Change, X>forEachGroup(
        keys,
        key -> ReadLimit.getBytes(bytesByKey, key),
        groupKeys -> {
          ReadLimit limit = new ReadLimit(groupKeys, bytesByKey);
          Group group = query.readGroup(groupKeys, limit);
          if (limit.getExceededSizes().isEmpty()) {
            consumer.accept(group);
          } else {
            bytesByKey.putAll(limit.getExceededSizes());
            readGroups(groupKeys, bytesByKey, query, consumer);
          }
        });
  }

  private Group readWinners(List<Change> keys, ReadLimit limit) throws SQLException {
    return new Group(
        keys, rows.readRows(keys, false, limit), tombstones.readTombstones(keys, limit));
  }

  /**
   * A key without a row is locked through its tombstone entry, as the capture trigger does. A local
   * insert can commit just before that lock is granted, so the table is read again after it.
   */
  private Group lockWinners(List<Change> keys, ReadLimit limit) throws SQLException {
    List<Change> live = new ArrayList<>(rows.readRows(keys, true, limit));
    if (!limit.getExceededSizes().isEmpty() || live.size() == keys.size()) {
      return new Group(keys, live, List.of());
    }
    Set<RowKey> liveKeys = live.stream().map(Change::key).collect(Collectors.toSet());
    List<Change> absent = keys.stream().filter(key -> !liveKeys.contains(key.key())).toList();
    tombstones.lockKeys(absent);
    List<Change> deleted = tombstones.readTombstones(absent, limit);
    live.addAll(rows.readRows(absent, true, limit));
    return new Group(keys, live, deleted);
  }
}

package org.rowship.replication.constraint;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.TableConstraints.ForeignKey;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;

/**
 * Selects the open violations that a pass of the {@link ConstraintMonitor} must examine, from the
 * keys of the changes since the last finished pass. A <em>full</em> pass examines all. It runs if
 * they are fewer than those keys, or if the log lacks the changes, as after a snapshot.
 */
final class AffectedViolations {
  /** Up to this many violations are one page, which takes no longer than selecting some. */
  private static final int MAX_FULL_PASS_COUNT = 1000;

  /** Limits the memory for the keys. */
  private static final int MAX_KEY_COUNT = 100_000;

  /** A repair changes a row without a logged change. */
  private static final Duration FULL_PASS_INTERVAL = Duration.ofMinutes(10);

  private final SegmentLog log;
  private final SetMultimap<Integer, RowKey> changedKeys = HashMultimap.create();

  /** The tables of which any row may have changed. */
  private final Set<Integer> changedTableIds = new HashSet<>();

  private final Set<Integer> nextPassTableIds = new HashSet<>();
  private boolean isFullPass = true;
  private long fullPassAtNanos = System.nanoTime();

  /** The open violations after the last full pass, up to {@link #MAX_KEY_COUNT}. */
  private int violationCount;

  AffectedViolations(SegmentLog log) {
    this.log = log;
  }

  /** Holds until a pass has finished. */
  void requireFullPass() {
    isFullPass = true;
  }

  /** Adds {@code changes} to what the unfinished passes have collected. */
  void beginPass(Constraints.Definitions definitions, VersionVector changes) throws SQLException {
    isFullPass =
        isFullPass
            || violationCount <= MAX_FULL_PASS_COUNT
            || System.nanoTime() - fullPassAtNanos > FULL_PASS_INTERVAL.toNanos()
            || !tryAddLoggedKeys(definitions, changes);
  }

  void finishPass(Connection connection) throws SQLException {
    if (isFullPass) {
      violationCount =
          Sql.queryInt(
              connection,
              "SELECT count(*) FROM (SELECT FROM rowship.violation WHERE is_head AND cause IN ('eviction', 'orphan') LIMIT ?) v",
              MAX_KEY_COUNT);
      fullPassAtNanos = System.nanoTime();
    }
    isFullPass = false;
    changedKeys.clear();
    changedTableIds.clear();
    changedTableIds.addAll(nextPassTableIds);
    nextPassTableIds.clear();
  }

  private boolean tryAddLoggedKeys(Constraints.Definitions definitions, VersionVector changes)
      throws SQLException {
    Mark start = log.skipEntriesWithout(changes, Mark.START);
    for (int channel : changes.countByOffice().keySet()) {
      VersionVector unread = changes.filterOffice(channel);
      ChannelCursor cursor = new ChannelCursor(log, channel, start.getPosition(channel));
      if (!unread.intersect(log.getLogStart()).isEmpty()) {
        return false;
      }
      for (; !unread.isEmpty(); cursor.advance()) {
        LogEntry entry = cursor.peek();
        if (entry == null) {
          return false;
        }
        VersionVector remainder = unread.subtract(entry.segment().getVersionVector());
        if (!remainder.equals(unread) && !tryAddSegment(definitions, entry.segment())) {
          return false;
        }
        unread = remainder;
      }
    }
    return true;
  }

  private boolean tryAddSegment(Constraints.Definitions definitions, Segment segment) {
    for (Change change : segment.decodeBlock()) {
      int tableId = change.key().tableId();
      Table table = definitions.catalog().findTable(tableId);
      TableConstraints constraints = definitions.tables().get(tableId);
      // An acceptance names its orphan only by the conflict ID.
      if (table == null || table.name().equals("rowship.resolution")) {
        return false;
      } else if (constraints != null && !constraints.isEmpty()) {
        changedKeys.put(tableId, change.key());
      }
    }
    return segment.chunkedPayload() == null && changedKeys.size() <= violationCount;
  }

  /** Adds rows of {@code tableId} that have changed or been checked without a logged change. */
  void addKeys(int tableId, List<RowKey> keys) {
    if (isFullPass || changedKeys.size() + keys.size() > violationCount) {
      changedTableIds.add(tableId);
    } else {
      changedKeys.putAll(tableId, keys);
    }
  }

  /** Must precede and follow the pass's returns and evictions, which are no logged changes. */
  void addEvictedKeys(Connection connection, int tableId) throws SQLException {
    if (!isAnyRowAffected(tableId)) {
      addKeys(
          tableId,
          Sql.query(
              connection,
              "SELECT key FROM rowship.violation WHERE is_head AND cause = 'eviction' AND table_id = ? LIMIT ?",
              row -> new RowKey(tableId, row.getBytes(1)),
              tableId,
              violationCount + 1));
    }
  }

  /** Has this pass and the next one examine all violations that depend on {@code tableId}. */
  void addTable(int tableId) {
    changedTableIds.add(tableId);
    nextPassTableIds.add(tableId);
  }

  private boolean isAnyRowAffected(int tableId) {
    return isFullPass || changedTableIds.contains(tableId);
  }

  /** Any changed row can have blocked any evicted row of its table. */
  boolean affectsEvictions(int tableId) {
    return isAnyRowAffected(tableId) || changedKeys.containsKey(tableId);
  }

  /** Returns the changed rows of {@code child} and those with a changed parent, or null for all. */
  @Nullable Set<RowKey> findOrphanKeys(
      Connection connection, Map<Integer, TableConstraints> tables, TableConstraints child)
      throws SQLException {
    int childId = child.schemaVersion().tableId();
    if (isAnyRowAffected(childId)) {
      return null;
    }
    Set<RowKey> keys = new HashSet<>(changedKeys.get(childId));
    for (ForeignKey key : child.foreignKeys()) {
      TableConstraints parent = findParent(tables, key);
      // The writes of a local table are not logged.
      if (parent == null || isAnyRowAffected(parent.schemaVersion().tableId())) {
        return null;
      }
      ChildRows children = new ChildRows(connection, parent, child.schemaVersion(), key);
      for (List<RowKey> parentKeys :
          Iterables.partition(
              changedKeys.get(parent.schemaVersion().tableId()), MAX_FULL_PASS_COUNT)) {
        if (!children.hasIndex()) {
          return null;
        }
        List<RowKey> childKeys = children.readKeys(parentKeys, violationCount);
        keys.addAll(childKeys);
        if (Math.max(keys.size(), childKeys.size()) >= violationCount) {
          return null;
        }
      }
    }
    return keys;
  }

  private static @Nullable TableConstraints findParent(
      Map<Integer, TableConstraints> tables, ForeignKey key) {
    return tables.values().stream()
        .filter(table -> table.incomingKeys().contains(key))
        .findAny()
        .orElse(null);
  }
}

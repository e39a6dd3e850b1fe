package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.SegmentLog;

/**
 * Frees what capture leaves behind: captured outbox rows and retained WAL. Outbox tables are
 * truncated in rotation, which an old snapshot does not prevent as it would a vacuum. The log takes
 * whole transactions, so the first change of a chunk stands for all.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The log's futures never fail: the task group does.
public final class CaptureMaintenance {
  static final int OUTBOX_COUNT = 3;
  private static final long ROTATION_BYTES = 1 << 20;

  /** An outbox of this size is truncated although an older MVCC snapshot may remain. */
  private static final long FORCED_TRUNCATION_BYTES = 32 << 20;

  private static final long MAX_RETAINED_WAL_BYTES = 8 << 20;

  /** A table that was not truncated for this many passes has its captured rows deleted. */
  private static final int PASSES_PER_SWEEP = 6;

  private final SegmentLog log;
  private final AppliedVersionVector applied;
  private final SegmentWriter segmentWriter;
  private final int[] passCounts = new int[OUTBOX_COUNT];
  private final OutboxGuard guard = new OutboxGuard();

  /** For each table, a superset of its deleted rows, which an older MVCC snapshot still sees. */
  private final VersionVector[] deletedChanges = new VersionVector[OUTBOX_COUNT];

  public CaptureMaintenance(
      SegmentLog log, AppliedVersionVector applied, SegmentWriter segmentWriter) {
    this.applied = applied;
    this.log = log;
    this.segmentWriter = segmentWriter;
    Arrays.fill(deletedChanges, VersionVector.EMPTY);
  }

  /** Runs one pass on an auto-commit connection. */
  public void run(Connection connection) throws SQLException {
    rotateOutbox(connection);
    Sql.execute(
        connection,
        "DELETE FROM rowship.claimed_delete; DELETE FROM rowship.changed_row_key; DELETE FROM rowship.removed_token");
    for (int index = 0; index < OUTBOX_COUNT; index++) {
      if (++passCounts[index] % PASSES_PER_SWEEP == 0) {
        deleteCapturedRows(connection, index);
      }
    }
    if (Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE pg_current_wal_lsn() - confirmed_flush_lsn > ? AND slot_name = ?)",
        MAX_RETAINED_WAL_BYTES,
        ReplicationSlot.getName(connection))) {
      segmentWriter.writeMarker(connection);
    }
  }

  /** Truncates before it switches, so a table is idle for a whole pass before it is truncated. */
  private void rotateOutbox(Connection connection) throws SQLException {
    int activeIndex = LocalState.readOutboxIndex(connection);
    int emptyIndex = -1;
    List<Integer> fullIndexes = new ArrayList<>();
    for (int index = 0; index < OUTBOX_COUNT; index++) {
      if (index != activeIndex) {
        if (getSize(connection, index) < ROTATION_BYTES) {
          emptyIndex = index;
        } else {
          fullIndexes.add(index);
        }
      }
    }
    long outboxBytes = getTotalSize(connection);
    if (!fullIndexes.isEmpty() && !PossibleDumps.mayRunOnStandby(connection, outboxBytes)) {
      VersionVector visible = guard.advanceHorizon(connection, getRemovable());
      for (int index : fullIndexes) {
        if (tryTruncate(connection, index, visible, outboxBytes)) {
          emptyIndex = index;
        }
      }
    }
    if (emptyIndex >= 0 && getSize(connection, activeIndex) >= ROTATION_BYTES) {
      Sql.execute(connection, "SELECT setval('rowship.outbox_index', " + emptyIndex + ")");
    }
  }

  /** Apply recognizes a restored prepared transaction that a neighbor has sent back by its rows. */
  private VersionVector getRemovable() {
    return log.getLogged().intersect(applied.get());
  }

  private static long getSize(Connection connection, int index) throws SQLException {
    return Sql.queryLong(
        connection, "SELECT pg_table_size(?::regclass)", "rowship.outbox_" + index);
  }

  private static long getTotalSize(Connection connection) throws SQLException {
    long totalBytes = 0;
    for (int index = 0; index < OUTBOX_COUNT; index++) {
      totalBytes += getSize(connection, index);
    }
    return totalBytes;
  }

  /** Each MVCC snapshot sees the segments of the changes in {@code visible}. */
  private boolean tryTruncate(
      Connection connection, int index, @Nullable VersionVector visible, long outboxBytes)
      throws SQLException {
    String table = "rowship.outbox_" + index;
    connection.setAutoCommit(false);
    try {
      Sql.execute(connection, "LOCK TABLE " + table + " NOWAIT");
      if (visible != null
          && visible.containsAll(deletedChanges[index])
          && isCaptured(connection, table, visible)) {
        Sql.execute(connection, "TRUNCATE " + table);
      } else if (outboxBytes >= FORCED_TRUNCATION_BYTES
          && isCaptured(connection, table, getRemovable())) {
        OutboxGuard.invalidateOlderDumps(connection);
        Sql.execute(connection, "TRUNCATE " + table);
        // This comes last, because a dump that starts between it and the commit fails.
        if (PossibleDumps.mayRunLocally(connection, outboxBytes)) {
          return false;
        }
      } else {
        return false;
      }
      connection.commit();
      passCounts[index] = 0;
      deletedChanges[index] = VersionVector.EMPTY;
      return true;
    } catch (SQLException e) {
      if (!SqlStates.isLockNotAvailable(e)) {
        throw e;
      }
      return false;
    } finally {
      connection.rollback();
      connection.setAutoCommit(true);
    }
  }

  /** Erased values would otherwise stay at a quiet office, or behind an open transaction. */
  private void deleteCapturedRows(Connection connection, int index) throws SQLException {
    String table = "rowship.outbox_" + index;
    VersionVector removable = getRemovable();
    VersionVector previouslyDeleted = deletedChanges[index];
    // A statement that fails can have committed.
    deletedChanges[index] = removable;
    int rowCount = 0;
    for (long origin : readOrigins(connection, table)) {
      rowCount +=
          Sql.update(
              connection,
              "DELETE FROM "
                  + table
                  + " WHERE origin = ? AND counter <@ (SELECT ?::int8multirange)",
              origin,
              removable.getCounters(origin).toString());
    }
    if (rowCount > 0) {
      Sql.execute(connection, "VACUUM (SKIP_LOCKED, TRUNCATE false) " + table);
    } else {
      deletedChanges[index] = previouslyDeleted;
    }
  }

  private static List<Long> readOrigins(Connection connection, String table) throws SQLException {
    return Sql.queryLongs(
        connection, "SELECT DISTINCT origin FROM " + table + " WHERE table_id <> 0");
  }

  /** Returns whether {@code logged} has each visible change of the outbox. */
  public static boolean isOutboxCaptured(Connection connection, VersionVector logged)
      throws SQLException {
    return isCaptured(connection, "rowship.outbox", logged);
  }

  private static boolean isCaptured(Connection connection, String table, VersionVector logged)
      throws SQLException {
    for (long origin : readOrigins(connection, table)) {
      if (Sql.queryBoolean(
          connection,
          "SELECT EXISTS (SELECT FROM "
              + table
              + " WHERE origin = ? AND NOT counter <@ (SELECT ?::int8multirange))",
          origin,
          logged.getCounters(origin).toString())) {
        return false;
      }
    }
    return true;
  }
}

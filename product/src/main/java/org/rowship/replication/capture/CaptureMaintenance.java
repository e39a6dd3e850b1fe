package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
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
  private static final long MAX_RETAINED_WAL_BYTES = 8 << 20;

  /** A table that was not truncated for this many passes has its captured rows deleted. */
  private static final int PASSES_PER_SWEEP = 6;

  private final SegmentLog log;
  private final AppliedVersionVector applied;
  private final SegmentWriter segmentWriter;
  private final int[] passCounts = new int[OUTBOX_COUNT];

  public CaptureMaintenance(
      SegmentLog log, AppliedVersionVector applied, SegmentWriter segmentWriter) {
    this.applied = applied;
    this.log = log;
    this.segmentWriter = segmentWriter;
  }

  /** Runs one pass on an auto-commit connection. */
  public void run(Connection connection) throws SQLException {
    rotateOutbox(connection);
    Sql.execute(
        connection,
        "DELETE FROM rowship.claimed_delete; DELETE FROM rowship.changed_row_key; DELETE FROM rowship.removed_token");
    for (int index = 0; index < OUTBOX_COUNT; index++) {
      if (++passCounts[index] % PASSES_PER_SWEEP == 0) {
        deleteCapturedRows(connection, "rowship.outbox_" + index);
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
    for (int index = 0; index < OUTBOX_COUNT; index++) {
      if (index != activeIndex
          && (getSize(connection, index) < ROTATION_BYTES
              || truncateIfCaptured(connection, index))) {
        emptyIndex = index;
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

  private boolean truncateIfCaptured(Connection connection, int index) throws SQLException {
    String table = "rowship.outbox_" + index;
    // A snapshot that is taken from here on sees the segments of all changes in logged.
    VersionVector logged = getRemovable();
    long outboxBytes = getTotalSize(connection);
    if (PossibleDumps.mayRunOnStandby(connection, outboxBytes)) {
      return false;
    }
    List<String> possibleDumps = PossibleDumps.findTransactions(connection, outboxBytes);
    connection.setAutoCommit(false);
    try {
      Sql.execute(connection, "LOCK TABLE " + table + " NOWAIT");
      // The second sample excludes statements that had merely not taken their first lock yet.
      if (!isCaptured(connection, table, logged)
          || (!possibleDumps.isEmpty()
              && !Collections.disjoint(
                  possibleDumps, PossibleDumps.findTransactions(connection, outboxBytes)))) {
        return false;
      }
      Sql.execute(connection, "TRUNCATE " + table);
      connection.commit();
      passCounts[index] = 0;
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
  private void deleteCapturedRows(Connection connection, String table) throws SQLException {
    int rowCount = 0;
    for (long origin : readOrigins(connection, table)) {
      rowCount +=
          Sql.update(
              connection,
              "DELETE FROM "
                  + table
                  + " WHERE origin = ? AND counter <@ (SELECT ?::int8multirange)",
              origin,
              getRemovable().getCounters(origin).toString());
    }
    if (rowCount > 0) {
      Sql.execute(connection, "VACUUM (SKIP_LOCKED, TRUNCATE false) " + table);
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

package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.CounterSet;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.ComparisonRequests;

/** Reads which counters can still become changes. See {@code 25_counter.sql}. */
final class CounterOwners {
  private static final int MAX_PREPARED_RANGE_COUNT = 100;

  /** A transaction ID of another origin can belong to another server, so it has no status. */
  private static final String PREPARED_UPDATE =
      """
      INSERT INTO rowship.prepared_counters
      SELECT rowship.get_origin(), (pg_current_xact_id()::text::int8 - age(prepared_id))::text::xid8, first_counter,
        least(last_counter, CASE WHEN first_counter < %s THEN (SELECT last_value FROM rowship.change_counter)
          ELSE (SELECT last_value FROM rowship.counter_block) + %s END)
      FROM rowship.open_counters WHERE prepared_id IS NOT NULL ON CONFLICT DO NOTHING;
      DELETE FROM rowship.prepared_counters
      WHERE CASE WHEN origin = rowship.get_origin() THEN pg_xact_status(transaction_id) = 'committed' END;
      DELETE FROM rowship.prepared_counters WHERE transaction_id IN (
        SELECT transaction_id FROM rowship.prepared_counters ORDER BY origin = rowship.get_origin() DESC, 1 DESC OFFSET %s)
      """
          .formatted(CounterBlocks.FIRST_COUNTER, CounterBlocks.SIZE - 1, MAX_PREPARED_RANGE_COUNT);

  private boolean allowsPrepared = true;
  private boolean hadPrepared = true;
  private int inheritedCount;

  /** All transactions with a block counter up to this one have ended. */
  private long endedCounter = CounterBlocks.FIRST_COUNTER - 1;

  /** The next {@code endedCounter}, once all transactions before {@code pendingId} have ended. */
  private long pendingCounter = endedCounter;

  private long pendingId;

  /** Stores the counters of prepared transactions, and forgets those that have committed. */
  void recordPreparedTransactions(Connection connection) throws SQLException {
    if (!allowsPrepared) {
      return;
    }
    boolean hasPrepared =
        Sql.queryBoolean(connection, "SELECT count(*) > 0 FROM pg_prepared_xact()");
    if (hasPrepared || hadPrepared) {
      Sql.execute(connection, PREPARED_UPDATE);
      compareAfterInheritedCommit(connection);
      allowsPrepared =
          Sql.queryBoolean(
              connection, "SELECT current_setting('max_prepared_transactions') <> '0'");
    }
    hadPrepared = hasPrepared;
  }

  /**
   * A transaction that was prepared before the server started may come from a backup. If no agent
   * saw it before it was rolled back, other offices take its counters for unused.
   */
  private void compareAfterInheritedCommit(Connection connection) throws SQLException {
    int previousCount = inheritedCount;
    inheritedCount =
        Sql.queryInt(
            connection,
            "SELECT count(*) FROM pg_prepared_xacts WHERE database = current_database() AND prepared < pg_postmaster_start_time()");
    if (inheritedCount < previousCount) {
      ComparisonRequests.requestUrgentComparison(connection);
    }
  }

  /**
   * Returns the block counters that a running transaction may own, given that {@code drawnCounter}
   * was drawn before this call. Their lock is no proof: a rollback to a savepoint releases it, and
   * the session keeps its block.
   */
  CounterSet readOpenBlocks(Connection connection, long drawnCounter) throws SQLException {
    if (drawnCounter > endedCounter) {
      if (pendingCounter == endedCounter) {
        pendingId = Sql.queryLong(connection, "SELECT txid_current()");
        pendingCounter = drawnCounter;
      }
      if (Sql.queryBoolean(
          connection, "SELECT txid_snapshot_xmin(txid_current_snapshot()) > ?", pendingId)) {
        endedCounter = pendingCounter;
      }
    }
    return CounterSet.ofRange(endedCounter + 1, CounterBlocks.MAX_COUNTER);
  }

  /**
   * Any other single counter that was drawn before this call is unused, or its outbox row is
   * visible to later queries, because a transaction releases its locks after it has become visible.
   */
  static CounterSet readOpenCounters(Connection connection) throws SQLException {
    CounterSet.Builder counters = new CounterSet.Builder();
    Sql.forEachRow(
        connection,
        """
        SELECT first_counter, last_counter FROM rowship.open_counters UNION
        SELECT first_counter, last_counter FROM rowship.prepared_counters WHERE first_counter <= last_counter ORDER BY 1
        """,
        row -> counters.addRange(row.getLong(1), row.getLong(2)));
    return counters.build();
  }
}

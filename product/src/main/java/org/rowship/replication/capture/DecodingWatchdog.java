package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a slot whose WAL sender is stalled by a transaction with many subtransactions, which can
 * stop capture for minutes or hours. A new slot starts after that transaction, and the outbox
 * tables have what the old one has not delivered. The stall has two phases:
 *
 * <ul>
 *   <li>The sender spills small subtransactions one at a time. Before PostgreSQL 17 it scans all of
 *       them for each.
 *   <li>At the commit it tries one file for each subtransaction and WAL segment, and sends nothing.
 * </ul>
 */
final class DecodingWatchdog {
  static final Duration INTERVAL = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(DecodingWatchdog.class);
  private static final int MAX_STALLED_INTERVAL_COUNT = 3;
  private static final int MIN_SPILL_COUNT = 10;
  private static final int MAX_BYTES_PER_SPILL = 256 << 10;

  private static final String SAMPLE =
      """
      SELECT active_pid, spill_txns, spill_bytes, sent_lsn - '0/0', pg_current_wal_flush_lsn() - '0/0',
        coalesce(wait_event_type, 'IO') = 'IO'
      FROM pg_replication_slots JOIN pg_stat_replication_slots USING (slot_name) JOIN pg_stat_replication ON pid = active_pid
        JOIN pg_stat_activity USING (pid)
      WHERE slot_name = (SELECT slot_name FROM rowship.local_state)
      """;

  record Sample(
      int senderPid,
      long spillCount,
      long spillBytes,
      long sentLsn,
      long flushLsn,
      boolean isBusy,
      long messageCount) {
    boolean isStalledSince(Sample earlier) {
      long addedCount = spillCount - earlier.spillCount;
      boolean isSpilling =
          addedCount >= MIN_SPILL_COUNT
              && spillBytes - earlier.spillBytes < addedCount * MAX_BYTES_PER_SPILL;
      boolean isSilent =
          isBusy && sentLsn == earlier.sentLsn && messageCount == earlier.messageCount;
      return sentLsn < earlier.flushLsn && (isSpilling || isSilent);
    }
  }

  private final OutboxStream stream;
  private @Nullable Sample previous;
  private int stalledIntervalCount;

  DecodingWatchdog(OutboxStream stream) {
    this.stream = stream;
  }

  /** Ends the session if the slot must be replaced. Call it once in each {@link #INTERVAL}. */
  void checkProgress(Connection connection) throws SQLException {
    Sample sample =
        Sql.queryFirst(
                connection,
                SAMPLE,
                row ->
                    new Sample(
                        row.getInt(1),
                        row.getLong(2),
                        row.getLong(3),
                        row.getLong(4),
                        row.getLong(5),
                        row.getBoolean(6),
                        stream.getMessageCount()))
            .orElse(null);
    stalledIntervalCount =
        sample != null && previous != null && sample.isStalledSince(previous)
            ? stalledIntervalCount + 1
            : 0;
    previous = sample;
    if (sample != null && stalledIntervalCount >= MAX_STALLED_INTERVAL_COUNT) {
      ReplicationSlot.invalidate(connection);
      // The stream's error can end the session first, and only the first failure is logged.
      LOG.warn(
          "logical decoding is stalled by a transaction with many subtransactions; replacing the slot");
      Sql.call(connection, "SELECT pg_terminate_backend(?)", sample.senderPid);
      throw new SQLException("the stalled replication slot was invalidated");
    }
  }
}

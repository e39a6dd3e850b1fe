package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.GapProof;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.log.SegmentLog;

/**
 * Closes the counter gaps that rollbacks leave, so that version vector stays small. An open gap
 * delays nothing. Only the current origin's gaps are closed: after a restore, a gap of an earlier
 * one can be a transaction that was open in the backup and then committed and shipped.
 */
public final class GapCloser {
  /**
   * nextval locks the sequence until the transaction ends. A prepared transaction has no process,
   * and is idle for good.
   */
  private static final String WRITERS =
      """
      WITH lock AS MATERIALIZED (TABLE pg_locks)
      SELECT x.transactionid::text,
        CASE WHEN x.pid IS NULL THEN 'prepared' WHEN a.state LIKE 'idle in %' THEN a.state_change::text END
      FROM lock s JOIN lock x USING (virtualtransaction) LEFT JOIN pg_stat_activity a ON a.pid = x.pid
      WHERE s.relation = 'rowship.change_counter'::regclass AND s.mode = 'RowExclusiveLock'
        AND s.database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND x.locktype = 'transactionid' AND x.mode = 'ExclusiveLock'
      """;

  private final int officeId;
  private final long origin;
  private final SegmentLog log;
  private final LogWriter writer;
  private final SegmentWriter segmentWriter;

  private final GapProof proof = new GapProof();
  private CompletableFuture<Void> closing = CompletableFuture.completedFuture(null);

  public GapCloser(
      int officeId, long origin, SegmentLog log, LogWriter writer, SegmentWriter segmentWriter) {
    this.officeId = officeId;
    this.origin = origin;
    this.log = log;
    this.writer = writer;
    this.segmentWriter = segmentWriter;
  }

  /** Advances the proof by one step, without waiting. */
  public void run(Connection connection) throws SQLException {
    CounterSet gaps = log.getLogged().getCounters(origin).getGaps();
    if (!closing.isDone() || gaps.isEmpty()) {
      return;
    }
    List<GapProof.Writer> writers =
        Sql.query(
            connection, WRITERS, row -> new GapProof.Writer(row.getString(1), row.getString(2)));
    long lastCounter =
        Sql.queryOne(
            connection, "SELECT last_value FROM rowship.change_counter", row -> row.getLong(1));
    CounterSet ended = proof.addSample(gaps, writers, lastCounter);
    if (!ended.isEmpty()) {
      closing = segmentWriter.writeMarker(connection).thenCompose(unused -> closeUncaptured(ended));
    }
  }

  private CompletableFuture<Void> closeUncaptured(CounterSet ended) {
    CounterSet dead = ended.subtract(log.getLogged().getCounters(origin));
    return writer.appendDurably(officeId, Segment.ofChanges(origin, dead, List.of()));
  }
}

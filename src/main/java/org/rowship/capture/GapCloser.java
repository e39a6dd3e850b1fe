package org.rowship.capture;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.segment.Segment;
import org.rowship.database.Sql;
import org.rowship.log.LogWriter;
import org.rowship.log.SegmentLog;

/**
 * Closes the counter gaps that rollbacks leave, so that knowledge stays small. An open gap delays
 * nothing. Only the current origin's gaps are closed: after a restore, a gap of an earlier one can
 * be a transaction that was open in the backup and then committed and shipped.
 */
public final class GapCloser {
  private final int officeId;
  private final long origin;
  private final SegmentLog log;
  private final LogWriter writer;
  private final Sealer sealer;

  /**
   * Each of these counters belongs to a transaction with an ID below {@link #laterTransactionId}.
   */
  private CounterSet candidates = CounterSet.EMPTY;

  private String laterTransactionId = "";
  private CompletableFuture<Void> closing = CompletableFuture.completedFuture(null);

  public GapCloser(int officeId, long origin, SegmentLog log, LogWriter writer, Sealer sealer) {
    this.officeId = officeId;
    this.origin = origin;
    this.log = log;
    this.writer = writer;
    this.sealer = sealer;
  }

  /** Advances the proof by one step, without waiting. */
  public void run(Connection connection) throws SQLException {
    if (!closing.isDone()) {
      return;
    }
    if (candidates.isEmpty()) {
      candidates = log.getLogged().getCounters(origin).getGaps();
      if (!candidates.isEmpty()) {
        laterTransactionId =
            Sql.queryOne(connection, "SELECT pg_current_xact_id()::text", row -> row.getString(1));
      }
    } else if (Sql.queryOne(
        connection,
        "SELECT pg_snapshot_xmin(pg_current_snapshot()) > ?::text::xid8",
        row -> row.getBoolean(1),
        laterTransactionId)) {
      CounterSet ended = candidates;
      candidates = CounterSet.EMPTY;
      closing = sealer.writeMarker(connection).thenCompose(unused -> closeUnsealed(ended));
    }
  }

  private CompletableFuture<Void> closeUnsealed(CounterSet ended) {
    CounterSet dead = ended.subtract(log.getLogged().getCounters(origin));
    return writer.append(officeId, List.of(), List.of(Segment.ofChanges(origin, dead, List.of())));
  }
}

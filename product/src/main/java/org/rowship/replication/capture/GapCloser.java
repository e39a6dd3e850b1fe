package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.GapRule;
import org.rowship.storage.catalog.TokenResumption;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.store.OutboxStore;

/**
 * Closes the gaps that unused counters leave, so that version vectors stay small. An open gap
 * delays nothing. See {@link GapRule}.
 */
public final class GapCloser {
  private static final int RUNS_PER_INCARNATION_CHECK = 100;
  private static final int MAX_SEGMENT_RANGE_COUNT = 100_000;

  /** A large outbox takes long to scan, so the next run waits this many times as long. */
  private static final int PAUSE_FACTOR = 4;

  private final int officeId;
  private final long currentOrigin;
  private final SegmentLog log;
  private final LogWriter writer;
  private final CounterOwners owners = new CounterOwners();

  private CompletableFuture<Void> closing = CompletableFuture.completedFuture(null);

  private long runCount;
  private long nextIncarnationRun;
  private long nextRunNanos = System.nanoTime();

  public GapCloser(int officeId, long currentOrigin, SegmentLog log, LogWriter writer) {
    this.officeId = officeId;
    this.currentOrigin = currentOrigin;
    this.log = log;
    this.writer = writer;
  }

  /** Runs one pass on an auto-commit connection. */
  public void run(Connection connection) throws SQLException {
    owners.recordPreparedTransactions(connection);
    long startNanos = System.nanoTime();
    if (!closing.isDone() || startNanos - nextRunNanos < 0) {
      return;
    }
    // Until the tokens resume, an earlier incarnation's gap may be a change that a neighbor has.
    boolean checksIncarnations =
        ++runCount >= nextIncarnationRun && TokenResumption.areTokensResumed(connection);
    if (checksIncarnations) {
      nextIncarnationRun = runCount + RUNS_PER_INCARNATION_CHECK;
    }
    for (long origin :
        checksIncarnations
            ? log.getLogged().filterOffice(officeId).asMap().keySet()
            : List.of(currentOrigin)) {
      closeGaps(connection, origin);
    }
    nextRunNanos = startNanos + (PAUSE_FACTOR + 1) * (System.nanoTime() - startNanos);
  }

  private void closeGaps(Connection connection, long origin) throws SQLException {
    CounterSet gaps =
        GapRule.findClosableGaps(createUsage(connection, origin), origin == currentOrigin);
    for (CounterSet part : gaps.split(MAX_SEGMENT_RANGE_COUNT)) {
      closing = writer.appendDurably(officeId, Segment.ofChanges(origin, part, List.of()));
    }
  }

  private GapRule.CounterUsage<SQLException> createUsage(Connection connection, long origin) {
    return new GapRule.CounterUsage<>() {
      @Override
      public CounterSet readOpenCounters(CounterSet gaps) throws SQLException {
        CounterSet blocks =
            origin == currentOrigin
                ? owners.readOpenBlocks(connection, gaps.getMax())
                : CounterSet.EMPTY;
        return blocks.union(CounterOwners.readOpenCounters(connection));
      }

      @Override
      public CounterSet readOutboxCounters(CounterSet gaps) throws SQLException {
        return OutboxStore.readChangeIds(connection, gaps.getBound(0), gaps.getMax())
            .getCounters(origin);
      }

      @Override
      public CounterSet getLoggedCounters() {
        return log.getLogged().getCounters(origin);
      }
    };
  }
}

package org.rowship.replication.capture;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rowship.core.change.Change;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.GapRule;
import org.rowship.core.version.UnusedCounters;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.CopyReader;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.ComparisonRequests;

/**
 * Lets segments include the unused counters between their changes. Otherwise a backlog that is
 * captured after a start would add gaps faster than {@link GapCloser} closes them.
 */
final class BacklogGaps {
  private static final String ORIGINS =
      """
      SELECT origin, origin = rowship.get_origin(), min(counter), max(counter) FROM rowship.outbox
      WHERE table_id <> 0 AND counter < %s GROUP BY origin HAVING least(count(*), max(counter) - min(counter) - count(*)) > %s
      """
          .formatted(CounterBlocks.FIRST_COUNTER, GapRule.MAX_RANGE_COUNT);

  private record Backlog(long origin, boolean isCurrent, long firstCounter, long lastCounter) {}

  private final Map<Long, UnusedCounters> unusedByOrigin = new ConcurrentHashMap<>();

  /**
   * Finds the unused counters of each origin whose uncaptured changes are fragmented, and returns
   * whether there is one. Capture must not be running.
   */
  boolean readUnusedCounters(Connection connection, VersionVector logged) throws SQLException {
    for (Backlog backlog :
        Sql.query(
            connection,
            ORIGINS,
            row ->
                new Backlog(row.getLong(1), row.getBoolean(2), row.getLong(3), row.getLong(4)))) {
      UnusedCounters unused =
          new UnusedCounters(
              backlog.firstCounter,
              GapRule.getLastClosableCounter(backlog.lastCounter, backlog.isCurrent));
      unused.removeAll(CounterOwners.readOpenCounters(connection));
      try (CopyReader reader =
          new CopyReader(
              connection,
              "SELECT int8send(counter) FROM rowship.outbox WHERE origin = " + backlog.origin)) {
        for (byte[] counter = reader.read(); counter != null; counter = reader.read()) {
          unused.removeRange(Longs.fromByteArray(counter), Longs.fromByteArray(counter));
        }
      }
      unused.removeAll(logged.getCounters(backlog.origin));
      // A restored disk snapshot looks like a restart, so each earlier incarnation counts as
      // restored.
      if (unused.isFragmented(
          backlog.isCurrent ? GapRule.MAX_RANGE_COUNT : GapRule.MAX_RESTORED_RANGE_COUNT)) {
        unusedByOrigin.put(backlog.origin, unused);
        if (!backlog.isCurrent) {
          ComparisonRequests.recordClosedGaps(
              connection,
              VersionVector.of(
                      backlog.origin, CounterSet.ofRange(backlog.firstCounter, backlog.lastCounter))
                  .subtract(logged));
        }
      }
    }
    return !unusedByOrigin.isEmpty();
  }

  /** Call this once the backlog is in the log. */
  void finishBacklog() {
    unusedByOrigin.clear();
  }

  /** Returns the counters that a segment with {@code changes}, of one origin, makes known. */
  CounterSet collectCounters(List<Change> changes) {
    CounterSet counters = CounterBlocks.fillBlocks(Segment.collectCounters(changes));
    UnusedCounters unused = unusedByOrigin.get(changes.get(0).id().origin());
    return unused == null ? counters : unused.fillGaps(counters);
  }
}

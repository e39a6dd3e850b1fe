package org.rowship.cluster.bench;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.process.Parallel;
import org.rowship.platform.database.Sql;

/**
 * The edits of a long outage, written as fast as possible. The cut depot changes the first
 * shipments by index and the other offices the next ones; the two ranges overlap in the conflicts.
 */
record Backlog(LocalCluster cluster, FreightNetwork network, ScenarioOptions options) {
  private static final int MIN_CONNECTION_COUNT = 4;

  private record Range(LocalOffice office, long firstIndex, long endIndex, String status) {}

  /** Returns the effect on the totals: a row in conflict keeps one of its two edits. */
  Totals writeEdits() throws IOException {
    List<Range> ranges =
        splitRange(List.of(network.getReturningName()), 0, options.backlogRowCount(), "delivered");
    ranges.addAll(
        splitRange(
            network.getConnectedWriterNames(),
            options.backlogRowCount() - options.computeConflictCount(),
            options.missedRowCount(),
            "rerouted"));
    Parallel.forEach(ranges, this::writeRange);
    return new Totals(0, options.computeOfflineRowCount(), 0, 0);
  }

  private List<Range> splitRange(
      List<String> offices, long firstIndex, long rowCount, String status) {
    int chunkCount = Math.max(MIN_CONNECTION_COUNT, offices.size());
    List<Range> ranges = new ArrayList<>();
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      ranges.add(
          new Range(
              cluster.getOffice(offices.get(chunk % offices.size())),
              firstIndex + rowCount * chunk / chunkCount,
              firstIndex + rowCount * (chunk + 1) / chunkCount,
              status));
    }
    return ranges;
  }

  private void writeRange(Range range) throws SQLException {
    try (Connection connection = range.office().connect()) {
      // The marker that follows is committed synchronously, and flushes these commits with it.
      Sql.execute(connection, "SET synchronous_commit = off; SET enable_seqscan = off");
      int step = options.transactionRowCount();
      for (long index = range.firstIndex(); index < range.endIndex(); index += step) {
        long[] ids =
            LongStream.range(index, Math.min(index + step, range.endIndex()))
                .map(network::getShipmentId)
                .toArray();
        Sql.update(
            connection,
            """
            UPDATE shipment SET status = ?, price = random() * 3000, updated_at = clock_timestamp(),
              revision = revision + 1
            WHERE id = ANY (?)
            """,
            range.status(),
            ids);
      }
    }
  }
}

package org.rowship.cluster.bench;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.cluster.process.Parallel;
import org.rowship.platform.database.Sql;

/**
 * The edits of a long outage, written as fast as possible. The cut depot changes the first
 * shipments by index and the other offices the next ones; the two ranges overlap in the conflicts.
 */
record Backlog(ScenarioOptions options, ShipmentNumbers numbers) {
  private static final int MIN_CONNECTION_COUNT =
      Ints.constrainToRange(Runtime.getRuntime().availableProcessors() / 2, 4, 12);

  /** One connection's share, number {@code index} of {@code count}, of one side's edits. */
  private record Share(BenchOffice office, int index, int count, Map<String, ?> variables) {}

  /** Returns the effect on the totals: a row in conflict keeps one of its two edits. */
  Totals writeEdits(BenchOffice depot, List<BenchOffice> others) throws IOException, SQLException {
    long deletedRevisions;
    try (Connection connection = depot.connect()) {
      deletedRevisions =
          Sql.queryLong(
              connection,
              "SELECT sum((SELECT revision FROM shipment WHERE id = get_shipment_key(%s))) FROM generate_series(0::bigint, ? - 1) i"
                  .formatted(numbers.getDeletedSql()),
              options.computeDeleteCount());
    }
    int updateCount = options.computeUpdateCount();
    List<Share> shares =
        splitEdits(List.of(depot), "delivered", 0, updateCount, options.computeDeleteCount());
    if (options.missedRowCount() > 0) {
      shares.addAll(
          splitEdits(
              others,
              "rerouted",
              updateCount - options.computeConflictCount(),
              options.missedRowCount(),
              0));
    }
    Parallel.forEach(shares, this::writeShare);
    return new Totals(0, options.computeUpdatedRowCount() - deletedRevisions, 0, 0);
  }

  private static List<Share> splitEdits(
      List<BenchOffice> offices, String status, int firstUpdate, int updateCount, int deleteCount) {
    int count = Math.max(MIN_CONNECTION_COUNT, offices.size());
    Map<String, ?> variables =
        Map.of(
            "status",
            status,
            "first_update",
            firstUpdate,
            "update_count",
            updateCount,
            "delete_count",
            deleteCount);
    List<Share> shares = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      shares.add(new Share(offices.get(index % offices.size()), index, count, variables));
    }
    return shares;
  }

  private void writeShare(Share share) throws SQLException {
    Map<String, Object> variables = new HashMap<>(share.variables());
    variables.put("office_id", share.office().id());
    variables.put("share_index", share.index());
    variables.put("share_count", share.count());
    variables.put("transaction_rows", options.transactionRowCount());
    variables.put("updated_number", numbers.getRemainingSql());
    variables.put("deleted_number", numbers.getDeletedSql());
    variables.put("first_insert", numbers.getFirstInsertedNumber());
    try (Connection connection = share.office().connect()) {
      // The marker that follows is committed synchronously, and flushes these commits with it.
      Sql.execute(
          connection,
          "SET synchronous_commit = off; SET enable_seqscan = off; SET jit = off; SET plan_cache_mode = force_generic_plan");
      Sql.execute(connection, options.workload().renderBacklog(variables));
    }
  }
}

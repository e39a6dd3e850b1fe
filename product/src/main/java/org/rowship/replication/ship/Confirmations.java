package org.rowship.replication.ship;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.route.Route;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/**
 * Stores which version numbers the uplink has confirmed. A report of the uplink counts only once
 * this office has applied all of it, so a competing claim to the same number is known here first.
 */
public final class Confirmations {
  private static final int MAX_RANGE_COUNT = 100_000;

  private final int officeId;
  private VersionVector pending = VersionVector.EMPTY;
  private @Nullable VersionVector stored;

  /**
   * What this office had when it last used a fallback link, which an earlier session may have done.
   * {@code rowship.get_row_status} infers a confirmation only for a row that the parent has sent.
   */
  private @Nullable VersionVector detoured;

  public Confirmations(int officeId) {
    this.officeId = officeId;
  }

  public void storeConfirmed(
      Connection connection,
      Route route,
      VersionVector uplinkApplied,
      VersionVector logged,
      VersionVector applied)
      throws SQLException {
    Topology topology = route.getConfiguredTree();
    List<Integer> neighborIds = topology.getNeighborIds(officeId);
    if (!neighborIds.containsAll(
        detoured == null ? topology.getCandidateNeighborIds(officeId) : route.getNeighborIds())) {
      detoured = logged;
    } else if (detoured == null || (stored != null && stored.containsAll(detoured))) {
      detoured = VersionVector.EMPTY;
    }
    if (applied.containsAll(uplinkApplied)) {
      pending = uplinkApplied;
    }
    if (!applied.containsAll(pending)) {
      return;
    }
    if (stored == null) {
      stored = readConfirmed(connection);
    }
    int parentId = topology.getParentId(officeId);
    VersionVector unstored =
        pending
            .filterOffices(id -> id == officeId || topology.getNextHopId(officeId, id) != parentId)
            .union(pending.intersect(detoured))
            .subtract(stored);
    // A fragmented origin is confirmed once its gaps are closed.
    VersionVector addition =
        unstored.filterOrigins(
            origin -> unstored.getCounters(origin).getBoundCount() <= 2 * MAX_RANGE_COUNT);
    if (!addition.isEmpty()) {
      insertConfirmed(connection, addition);
    }
    stored = stored.union(addition);
    pending = uplinkApplied;
  }

  /** Omitted ranges are merely stored again. */
  private static VersionVector readConfirmed(Connection connection) throws SQLException {
    Map<Long, CounterSet.Builder> counters = new HashMap<>();
    Sql.forEachRow(
        connection,
        "SELECT origin, lower(r), upper(r) - 1 FROM rowship.confirmed_change, LATERAL (SELECT unnest(counters) r LIMIT ?) ranges",
        row ->
            counters
                .computeIfAbsent(row.getLong(1), origin -> new CounterSet.Builder())
                .addRange(row.getLong(2), row.getLong(3)),
        MAX_RANGE_COUNT);
    VersionVector.Builder confirmed = new VersionVector.Builder();
    counters.forEach((origin, builder) -> confirmed.add(origin, builder.build()));
    return confirmed.build();
  }

  private static void insertConfirmed(Connection connection, VersionVector addition)
      throws SQLException {
    Map<Long, CounterSet> countersByOrigin = addition.asMap();
    Sql.update(
        connection,
        "INSERT INTO rowship.confirmed_change AS c SELECT unnest(?), unnest(?)::int8multirange ON CONFLICT (origin) DO UPDATE SET counters = c.counters + excluded.counters",
        Longs.toArray(countersByOrigin.keySet()),
        countersByOrigin.values().stream().map(CounterSet::toString).toArray(String[]::new));
  }
}

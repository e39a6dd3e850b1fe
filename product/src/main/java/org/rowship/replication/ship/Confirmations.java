package org.rowship.replication.ship;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/**
 * Stores which version numbers the parent has confirmed. A report of the parent counts only once
 * this office has applied all of it, so a competing claim to the same number is known here first.
 */
public final class Confirmations {
  private static final int MAX_RANGE_COUNT = 100_000;

  private final int officeId;
  private VersionVector pending = VersionVector.EMPTY;
  private @Nullable VersionVector stored;

  public Confirmations(int officeId) {
    this.officeId = officeId;
  }

  public void storeConfirmed(
      Connection connection, Topology topology, VersionVector parentApplied, VersionVector applied)
      throws SQLException {
    if (applied.containsAll(parentApplied)) {
      pending = parentApplied;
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
            .subtract(stored);
    // A fragmented origin is confirmed once its gaps are closed.
    VersionVector addition =
        unstored.filterOrigins(
            origin -> unstored.getCounters(origin).getBoundCount() <= 2 * MAX_RANGE_COUNT);
    if (!addition.isEmpty()) {
      insertConfirmed(connection, addition);
    }
    stored = stored.union(addition);
    pending = parentApplied;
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

package org.rowship.replication.ship;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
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
  private final int officeId;
  private VersionVector pending = VersionVector.EMPTY;
  private @Nullable VersionVector stored;

  public Confirmations(int officeId) {
    this.officeId = officeId;
  }

  public void update(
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
    VersionVector addition =
        pending
            .filterOffices(id -> id == officeId || topology.getNextHopId(officeId, id) != parentId)
            .subtract(stored);
    if (!addition.isEmpty()) {
      insertConfirmed(connection, addition);
    }
    stored = stored.union(addition);
    pending = parentApplied;
  }

  private static VersionVector readConfirmed(Connection connection) throws SQLException {
    VersionVector.Builder confirmed = new VersionVector.Builder();
    Sql.forEachRow(
        connection,
        "SELECT origin, lower(r), upper(r) - 1 FROM rowship.confirmed_change, unnest(counters) r",
        row -> confirmed.add(row.getLong(1), CounterSet.ofRange(row.getLong(2), row.getLong(3))));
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

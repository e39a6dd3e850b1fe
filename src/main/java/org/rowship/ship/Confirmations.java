package org.rowship.ship;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.topology.Topology;
import org.rowship.database.Sql;

/**
 * Stores which version numbers the parent has confirmed. A report of the parent counts only once
 * this office has applied all of it, so a competing claim to the same number is known here first.
 */
public final class Confirmations {
  private final int officeId;
  private Knowledge pending = Knowledge.EMPTY;
  private Knowledge stored = Knowledge.EMPTY;

  public Confirmations(int officeId) {
    this.officeId = officeId;
  }

  public void update(
      Connection connection, Topology topology, Knowledge parentApplied, Knowledge applied)
      throws SQLException {
    if (applied.containsAll(parentApplied)) {
      pending = parentApplied;
    }
    if (!applied.containsAll(pending)) {
      return;
    }
    int parentId = topology.getParentId(officeId);
    Knowledge addition =
        pending
            .subtract(stored)
            .filterOrigins(
                origin -> {
                  int originId = ChangeId.getOfficeId(origin);
                  return originId == officeId
                      || topology.getNextHopId(officeId, originId) != parentId;
                });
    for (Map.Entry<Long, CounterSet> entry : addition.asMap().entrySet()) {
      Sql.update(
          connection,
          "INSERT INTO rowship.confirmed_change AS c VALUES (?, ?::int8multirange) ON CONFLICT (origin) DO UPDATE SET counters = c.counters + excluded.counters",
          entry.getKey(),
          entry.getValue().toString());
    }
    stored = stored.union(addition);
    pending = parentApplied;
  }
}

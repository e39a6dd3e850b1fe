package org.rowship.agent;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.database.Sql;

/** The tree in {@code rowship.office}, or the configured one until that table has rows. */
final class TopologyCache implements Supplier<Topology> {
  private volatile Topology topology;

  TopologyCache(Topology configured) {
    topology = configured;
  }

  @Override
  public Topology get() {
    return topology;
  }

  void refresh(Connection connection) throws SQLException {
    List<Office> offices =
        Sql.query(
            connection,
            "SELECT id, name, parent_id, address, retired FROM rowship.office ORDER BY id",
            row ->
                new Office(
                    row.getInt(1),
                    row.getString(2),
                    row.getInt(3),
                    row.getString(4),
                    row.getBoolean(5)));
    if (!offices.isEmpty() && !offices.equals(topology.offices())) {
      topology = new Topology(offices);
    }
  }
}

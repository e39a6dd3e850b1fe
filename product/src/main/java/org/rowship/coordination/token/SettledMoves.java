package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.Sql;
import org.rowship.replication.progress.Replication;

/** Maintains {@code rowship.settled_move}, so that a former neighbor delays no later start. */
final class SettledMoves {
  private final Replication replication;
  private final Set<Long> initialIds;
  private @Nullable Topology settledTopology;

  SettledMoves(Connection connection, Replication replication) throws SQLException {
    this.replication = replication;
    initialIds =
        Set.copyOf(
            Sql.query(connection, "SELECT id FROM rowship.settled_move", row -> row.getLong(1)));
  }

  /** Returns the settled moves as of the agent's start. They are constant during a suspension. */
  Set<Long> getInitialIds() {
    return initialIds;
  }

  /** Stores the known moves once the links that they ended are closed. Needs resumed tokens. */
  void storeMoves(Connection connection) throws SQLException {
    Topology topology = replication.getTopology();
    if (topology.equals(settledTopology)) {
      return;
    }
    List<OfficeMove> moves = OfficeTable.readMoves(connection);
    if (OfficeTable.readTopology(connection).equals(Optional.of(topology))
        && topology
            .getNeighborIds(replication.getOfficeId())
            .containsAll(replication.getConnectedIds())) {
      for (OfficeMove move : moves) {
        Sql.update(
            connection,
            "INSERT INTO rowship.settled_move VALUES (?) ON CONFLICT DO NOTHING",
            move.id());
      }
      settledTopology = topology;
    }
  }
}

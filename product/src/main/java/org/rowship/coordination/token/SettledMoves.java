package org.rowship.coordination.token;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;
import org.rowship.replication.progress.OfficeProgress;

/** Maintains {@code rowship.settled_move}, so that a former neighbor delays no later start. */
final class SettledMoves {
  private final OfficeProgress office;
  private final Set<Long> initialIds;
  private @Nullable Topology settledTopology;

  SettledMoves(ResumptionStore store, OfficeProgress office) throws SQLException {
    this.office = office;
    initialIds = store.readSettledMoveIds();
  }

  /** Returns the settled moves as of the agent's start. They are constant during a suspension. */
  Set<Long> getInitialIds() {
    return initialIds;
  }

  /**
   * Stores the known moves and replaced fallbacks once the links that they ended are closed. Needs
   * resumed tokens.
   */
  void storeMoves(ResumptionStore store) throws SQLException {
    Topology topology = office.getTopology();
    if (topology.equals(settledTopology)) {
      return;
    }
    List<OfficeMove> moves = store.readMoves();
    if (store.readTopology().equals(Optional.of(topology))
        && topology
            .getCandidateNeighborIds(office.getOfficeId())
            .containsAll(office.getLinkPeers().openIds())) {
      for (OfficeMove move : moves) {
        store.writeSettledMoveId(move.id());
      }
      for (FallbackRow row : topology.fallbacks().getRows()) {
        if (topology.fallbacks().isReplaced(row)) {
          store.writeSettledMoveId(row.id());
        }
      }
      settledTopology = topology;
    }
  }
}

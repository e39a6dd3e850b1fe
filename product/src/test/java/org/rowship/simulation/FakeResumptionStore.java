package org.rowship.simulation;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.rowship.coordination.token.ResumptionStore;
import org.rowship.core.token.ResumptionState;
import org.rowship.core.token.TokenMessage;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;

/** The tables of token suspension. {@link StorageContract} compares it with PostgreSQL. */
record FakeResumptionStore(FakeDatabase database, long origin, Membership membership)
    implements ResumptionStore {
  @Override
  public void deleteEarlierStates() {
    database.resumptionStates.keySet().retainAll(Set.of(origin));
  }

  @Override
  public ResumptionState readState() {
    return database.resumptionStates.getOrDefault(origin, ResumptionState.SUSPENDED);
  }

  @Override
  public void writePendingIds(List<Integer> pendingIds) {
    if (pendingIds.isEmpty()) {
      database.resumptionStates.putIfAbsent(origin, ResumptionState.RESUMED);
    }
  }

  @Override
  public void writeFenced() {
    throw new UnsupportedOperationException("TokenSimulation has the fences");
  }

  @Override
  public void writeCaughtUp() {
    database.resumptionStates.put(origin, ResumptionState.CAUGHT_UP);
  }

  @Override
  public void writeWatermark(TokenMessage.Watermark watermark) {
    throw new UnsupportedOperationException("the simulation transfers no tokens");
  }

  @Override
  public void writeRetirement() {
    throw new UnsupportedOperationException("the simulation retires no office");
  }

  @Override
  public Optional<Topology> readTopology() {
    return database.visible.hasRows
        ? Optional.of(membership.readTopology(database.visible))
        : Optional.empty();
  }

  @Override
  public List<OfficeMove> readMoves() {
    return membership.readMoves(database.visible);
  }

  @Override
  public Set<Long> readSettledMoveIds() {
    return new TreeSet<>(database.visible.settledMoveIds);
  }

  @Override
  public void writeSettledMoveId(long moveId) {
    database.commitAsynchronously(disk -> disk.settledMoveIds.add(moveId));
    database.flushCommits();
  }
}

package org.rowship.core.route;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/** What an office's connections have learned, for all other threads. No method blocks. */
public final class RouteTable implements Supplier<Route> {
  private final int officeId;
  private final Supplier<Topology> topology;
  private final Map<Integer, VersionVector> flushedByPeerId = new HashMap<>();
  private Map<Integer, Integer> uplinkIds = Map.of();
  private volatile @Nullable Route route;
  private volatile @Nullable RouteStatus status;

  public RouteTable(int officeId, Supplier<Topology> topology) {
    this.officeId = officeId;
    this.topology = topology;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The topology is replaced whenever it changes.
  public Route get() {
    Route current = route;
    return current != null && current.getConfiguredTree() == topology.get()
        ? current
        : updateRoute();
  }

  private synchronized Route updateRoute() {
    Route updated = new Route(officeId, topology.get(), uplinkIds);
    route = updated;
    return updated;
  }

  /** Sets the uplinks that can differ from the parents, by the IDs of their offices. */
  public synchronized void setUplinks(Map<Integer, Integer> newUplinkIds) {
    if (!newUplinkIds.equals(uplinkIds)) {
      uplinkIds = Map.copyOf(newUplinkIds);
      route = null;
    }
  }

  public RouteStatus getStatus() {
    RouteStatus current = status;
    return current == null ? RouteStatus.ofStart(officeId, get().getUplinkId()) : current;
  }

  public void setStatus(RouteStatus newStatus) {
    status = newStatus;
  }

  /**
   * Returns what {@code peerId} has last stated as flushed, or null if it has not connected. No
   * history check precedes that statement, so it proves nothing about the changes.
   */
  public synchronized @Nullable VersionVector getFlushedVersionVector(int peerId) {
    return flushedByPeerId.get(peerId);
  }

  public synchronized void setFlushedVersionVector(int peerId, VersionVector flushed) {
    flushedByPeerId.put(peerId, flushed);
  }
}

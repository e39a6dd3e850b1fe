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
  private @Nullable Route route;
  private volatile @Nullable RouteStatus status;

  public RouteTable(int officeId, Supplier<Topology> topology) {
    this.officeId = officeId;
    this.topology = topology;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The topology is replaced whenever it changes.
  public synchronized Route get() {
    Topology configured = topology.get();
    if (route == null || route.getConfiguredTree() != configured) {
      route = new Route(officeId, configured, uplinkIds);
    }
    return route;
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

package org.rowship.replication.progress;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.route.Route;
import org.rowship.core.token.LinkPeers;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/**
 * One office's identity, links and version vectors. All methods are thread-safe and do not block.
 */
public interface OfficeProgress {
  int getOfficeId();

  /** Returns the origin that this office's new changes carry. */
  long getOrigin();

  /** Returns the configured tree, which {@link #getParentId} and {@link #getNeighborIds} follow. */
  Topology getTopology();

  /** Returns the links in use, which differ from the tree while an office uses a fallback. */
  default Route getRoute() {
    return new Route(getOfficeId(), getTopology(), Map.of());
  }

  /** Returns what this office has received or captured. A crash can lose the newest part. */
  VersionVector getLoggedVersionVector();

  /** Returns what is visible in this office's tables, uncaptured local changes aside. */
  VersionVector getAppliedVersionVector();

  /** Returns the changes in the snapshots that this session has sent, or has yet to merge. */
  default VersionVector getSnapshotVersionVector() {
    return VersionVector.EMPTY;
  }

  /**
   * Returns each change that has left this office or has arrived here. Snapshots are read first, so
   * that a merge that commits meanwhile is not missed.
   */
  default VersionVector getSeenVersionVector() {
    return getSnapshotVersionVector()
        .union(getLoggedVersionVector())
        .union(getAppliedVersionVector());
  }

  /** Returns false until a new or rebuilt office has its first copy of the rows. */
  boolean hasRows();

  /** Returns the offices with an open link, which can briefly include a former neighbor. */
  List<Integer> getConnectedIds();

  /** Returns whether the first link of the route to {@code officeId} is open. */
  default boolean hasLinkToward(int officeId) {
    return getConnectedIds().contains(getRoute().getNextHopId(officeId));
  }

  default LinkPeers getLinkPeers() {
    return new LinkPeers(Set.copyOf(getConnectedIds()), Set.copyOf(getConnectedIds()));
  }

  default boolean isHeadOffice() {
    return getTopology().getHead().id() == getOfficeId();
  }

  default int getParentId() {
    return getTopology().getParentId(getOfficeId());
  }

  default List<Integer> getNeighborIds() {
    return getTopology().getNeighborIds(getOfficeId());
  }

  /** Returns each office with which this one can have a link. */
  default List<Integer> getCandidateNeighborIds() {
    return getTopology().getCandidateNeighborIds(getOfficeId());
  }

  /** Returns {@code neighborId} and the active offices whose path to this one leads through it. */
  default Set<Integer> getOfficeIdsBehind(int neighborId) {
    Topology topology = getTopology();
    Set<Integer> officeIds = new HashSet<>(Set.of(neighborId));
    for (Office office : topology.getActiveOffices()) {
      if (office.id() != getOfficeId()
          && topology.getNextHopId(getOfficeId(), office.id()) == neighborId) {
        officeIds.add(office.id());
      }
    }
    return officeIds;
  }
}

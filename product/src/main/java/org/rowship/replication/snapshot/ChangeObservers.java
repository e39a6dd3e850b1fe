package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rowship.core.route.Route;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.Sql;

/**
 * Knows which neighbors lead to an office with a replica trigger. An office that merges a snapshot
 * cannot replay its changes to anyone, so no snapshot may be chosen on the way to such an office.
 * Thread-safe.
 */
public final class ChangeObservers {
  private final SnapshotContext context;

  private final Set<Integer> neighborIds = ConcurrentHashMap.newKeySet();

  public ChangeObservers(SnapshotContext context, Connection connection) throws SQLException {
    this.context = context;

    neighborIds.addAll(Sql.queryInts(connection, "SELECT peer_id FROM rowship.observing_neighbor"));
  }

  /**
   * Returns whether a trigger here or beyond another neighbor fires for what {@code peerId} sends.
   */
  public boolean observesChangesFrom(int peerId) {
    return context.catalogs().get().observesEachChange()
        || (!neighborIds.isEmpty()
            && context.route().get().getAllNeighborIds().stream()
                .anyMatch(id -> id != peerId && neighborIds.contains(id)));
  }

  /** Returns whether any office has a replica trigger. */
  public boolean hasObserver() {
    return observesChangesFrom(Office.NONE);
  }

  /**
   * Returns whether a failover can make the side of {@code peerId} deliver this office's changes to
   * a trigger beyond another neighbor.
   */
  public boolean leadsToObserverByFallback(int peerId) {
    Route route = context.route().get();
    Topology tree = route.getConfiguredTree();
    Set<Integer> peerSideIds = route.getOfficeIdsBehind(peerId);
    return neighborIds.stream()
        .filter(id -> id != peerId)
        .flatMap(id -> route.getOfficeIdsBehind(id).stream())
        .flatMap(id -> tree.getFallbackIds(id).stream())
        .anyMatch(peerSideIds::contains);
  }

  /** Stores what a neighbor has stated, since that still holds while it is offline. */
  public void recordNeighbor(int peerId, boolean observesEachChange) throws SQLException {
    if (observesEachChange ? neighborIds.add(peerId) : neighborIds.remove(peerId)) {
      String sql =
          observesEachChange
              ? "INSERT INTO rowship.observing_neighbor VALUES (?) ON CONFLICT DO NOTHING"
              : "DELETE FROM rowship.observing_neighbor WHERE peer_id = ?";
      context.pool().run(connection -> Sql.update(connection, sql, peerId));
    }
  }
}

package org.rowship.app.agent;

import java.util.concurrent.atomic.AtomicBoolean;
import org.rowship.coordination.recovery.HistoryGuard;
import org.rowship.core.route.OfficeState;
import org.rowship.platform.link.RouteContext;
import org.rowship.replication.ship.Peers;

/** Tells route selection the state of the office, and the history checks the route. */
final class RouteWiring {
  private RouteWiring() {}

  static RouteContext start(OfficeContext office, Peers peers, HistoryGuard historyGuard) {
    // The event loop must not wait for the snapshot receiver's lock.
    AtomicBoolean isTransferring = new AtomicBoolean();
    office.tasks.startPeriodic(
        "route",
        OfficeContext.REFRESH_INTERVAL,
        () -> {
          isTransferring.set(peers.hasSnapshotTransfer(office.routes.get().getUplinkId()));
          historyGuard.checkRoute();
        });
    return new RouteContext(
        office.routes,
        office.directory.getSettings().routeDelays(),
        () ->
            new OfficeState(
                office.applied.hasRows(),
                office.health.isUsable(),
                isTransferring.get(),
                office.flusher.getFlushed()));
  }
}

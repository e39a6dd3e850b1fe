package org.rowship.platform.link;

import com.google.common.base.Stopwatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.rowship.core.route.Advertisement;
import org.rowship.core.route.DetourReports;
import org.rowship.core.route.OfficeState;
import org.rowship.core.route.RouteSelector;
import org.rowship.core.route.RouteSelector.Offer;
import org.rowship.core.route.RouteStatus;
import org.rowship.core.route.RouteStatus.State;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link RouteSelector} on an office's connections. It opens the link to the uplink, keeps
 * the other dialed connections idle, and tells each peer what has changed. Runs on the event loop.
 */
final class RouteKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(RouteKeeper.class);

  private final int officeId;
  private final Supplier<Topology> topologySupplier;
  private final LinkRegistry registry;
  private final RouteContext context;
  private final RouteSelector selector;
  private final Stopwatch clock = Stopwatch.createStarted();
  private boolean isOnFallback;

  RouteKeeper(
      int officeId,
      Supplier<Topology> topologySupplier,
      LinkRegistry registry,
      RouteContext context) {
    this.officeId = officeId;
    this.topologySupplier = topologySupplier;
    this.registry = registry;
    this.context = context;
    selector = new RouteSelector(officeId, context.delays());
  }

  List<Integer> getCandidateIds() {
    return selector.getCandidateIds();
  }

  /** Returns whether this office may need {@code candidateId} at once. */
  boolean isNeeded(int candidateId) {
    return candidateId == selector.getUplinkId() || !selector.hasUsableUplink();
  }

  /** Selects the uplink, and acts on it. A connection's callback must not call it directly. */
  void updateRoute() {
    Topology topology = topologySupplier.get();
    OfficeState state = context.state().get();
    int previousId = selector.getUplinkId();
    selector.selectUplink(topology, state, collectOffers(), clock.elapsed());
    int uplinkId = selector.getUplinkId();
    logSwitch(topology, previousId, uplinkId);
    for (Connection connection : registry.getEstablishedConnections()) {
      if (connection.isDialed()
          && (connection.isOpen()
              ? connection.getPeerId() != uplinkId
              : !getCandidateIds().contains(connection.getPeerId()))
          && registry.checkAdmission(connection)) {
        connection.closeNow(
            topology.getName(officeId) + " uses " + topology.getName(uplinkId) + " as its uplink");
      }
    }
    publishRoute();
    Connection uplink = registry.findEstablished(uplinkId, /* isDialed= */ true);
    if (uplink != null && !uplink.isOpen()) {
      uplink.openLink();
    }
    sendStatements(topology, state.flushed());
    publishVectors();
    context
        .table()
        .setStatus(
            selector.createStatus(
                getCandidateIds().stream().map(this::describeCandidate).toList()));
  }

  /** Must precede the session of a link that has opened, which takes its role from the route. */
  void publishRoute() {
    context.table().setUplinks(collectReports().collectAll());
  }

  private Map<Integer, Offer> collectOffers() {
    Map<Integer, Offer> offers = new HashMap<>();
    for (Connection connection : registry.getEstablishedConnections()) {
      if (connection.isDialed() && connection.isResponsive()) {
        RouteFrames frames = connection.getRouteFrames();
        offers.put(
            connection.getPeerId(),
            new Offer(frames.getAdvertisement().path(), frames.getPeerFlushed()));
      }
    }
    return offers;
  }

  private DetourReports collectReports() {
    return new DetourReports(
        officeId,
        selector.getUplinkId(),
        topologySupplier.get(),
        registry.getMemberLinks().stream()
            .filter(Connection::isResponsive)
            .map(
                link ->
                    new DetourReports.Report(
                        link.getPeerId(),
                        !link.isDialed(),
                        link.getRouteFrames().getAdvertisement().detours()))
            .toList());
  }

  private void sendStatements(Topology topology, VersionVector flushed) {
    DetourReports reports = collectReports();
    List<Connection> memberLinks = registry.getMemberLinks();
    for (Connection connection : registry.getEstablishedConnections()) {
      if (!connection.hasFormat4()) {
        continue;
      }
      int peerId = connection.getPeerId();
      RouteFrames frames = connection.getRouteFrames();
      frames.sendAdvertisement(
          new Advertisement(
              connection.isDialed() ? List.of() : selector.getPath(),
              memberLinks.contains(connection) ? reports.collectExcept(peerId) : Map.of()));
      // A dialer compares its candidates' vectors, and on an open link retention has the marks.
      if (connection.isDialed()
          ? !connection.isOpen()
          : !topology.getFallbackIds(peerId).isEmpty()) {
        frames.sendFlushed(flushed);
      }
    }
  }

  /** A connection without a statement ends the last one's, which a restore can have made false. */
  private void publishVectors() {
    Map<Integer, VersionVector> flushedByPeerId = new HashMap<>();
    for (Connection connection : registry.getEstablishedConnections()) {
      if (connection.isResponsive()) {
        flushedByPeerId.merge(
            connection.getPeerId(),
            connection.getRouteFrames().getPeerFlushed(),
            VersionVector::union);
      }
    }
    flushedByPeerId.forEach(context.table()::setFlushedVersionVector);
  }

  private RouteStatus.Candidate describeCandidate(int candidateId) {
    Connection connection = registry.findEstablished(candidateId, /* isDialed= */ true);
    if (connection == null) {
      return registry.describeFailedDial(candidateId);
    } else if (!connection.isResponsive()) {
      return new RouteStatus.Candidate(
          candidateId,
          State.UNREACHABLE,
          "no bytes in one direction for " + Connection.STALL_THRESHOLD.toSeconds() + " s");
    }
    return new RouteStatus.Candidate(
        candidateId, selector.isReady(candidateId) ? State.READY : State.BEHIND, null);
  }

  private void logSwitch(Topology topology, int previousId, int uplinkId) {
    boolean wasOnFallback = isOnFallback;
    isOnFallback = uplinkId != topology.getParentId(officeId);
    if (uplinkId != previousId && uplinkId != Office.NONE && (isOnFallback || wasOnFallback)) {
      LOG.info(
          "Switching the uplink from {} to the {} {}",
          topology.getName(previousId),
          isOnFallback ? "fallback" : "parent",
          topology.getName(uplinkId));
    }
  }
}

package org.rowship.simulation.route;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rowship.core.route.Advertisement;
import org.rowship.core.route.DetourReports;
import org.rowship.core.route.OfficeState;
import org.rowship.core.route.RouteDelays;
import org.rowship.core.route.RouteSelector;
import org.rowship.core.route.RouteTable;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/** One running agent: the production route classes, on modelled connections. */
final class Node {
  static final int TICKS_PER_SECOND = 4;
  private static final int STALL_TICKS = 3 * TICKS_PER_SECOND;
  private static final int HANDSHAKE_TICKS = TICKS_PER_SECOND;
  private static final int STATEMENT_TICKS =
      (int) RouteSelector.STATEMENT_INTERVAL.toSeconds() * TICKS_PER_SECOND;

  /** All that the connections between two offices tell in one direction. */
  record Heartbeat(
      Advertisement advertisement, boolean hearsPeer, boolean usesPeer, VersionVector flushed) {}

  private record Arrival(int tick, Heartbeat heartbeat) {}

  final int officeId;
  final RouteSelector selector;
  final RouteTable routes;

  /** The ticks with an open link that an old disk needs to catch up. */
  int catchUpTicks;

  Integer databasePauseTick;
  private final Topology topology;
  private final PlantedFault fault;
  private final Map<Integer, Arrival> arrivalsByPeerId = new TreeMap<>();
  private VersionVector flushed = VersionVector.EMPTY;
  private DetourReports reports;
  private int tick;
  private int openTick;

  Node(int officeId, Topology topology, PlantedFault fault) {
    this.officeId = officeId;
    this.topology = topology;
    this.fault = fault;
    RouteDelays delays = RouteDelays.DEFAULT;
    selector =
        new RouteSelector(
            officeId,
            new RouteDelays(
                fault == PlantedFault.NO_FAILOVER_DELAY ? Duration.ZERO : delays.failover(),
                fault == PlantedFault.NO_FAILBACK_DELAY ? Duration.ZERO : delays.failback()));
    routes = new RouteTable(officeId, () -> topology);
  }

  void receiveHeartbeat(int peerId, Heartbeat heartbeat, int arrivalTick) {
    arrivalsByPeerId.put(peerId, new Arrival(arrivalTick, heartbeat));
  }

  /** The peer's sockets are reset, which is noticed without a timeout. */
  void closeConnections(int peerId) {
    arrivalsByPeerId.remove(peerId);
  }

  /** Returns whether the uplink has changed. */
  boolean runTick(int newTick) {
    tick = newTick;
    if ((tick + officeId) % STATEMENT_TICKS == 0 && fault != PlantedFault.STATE_NO_VECTOR) {
      flushed = VersionVector.of(1L << 48, CounterSet.ofRange(1, catchUpTicks > 0 ? 1 : tick));
    }
    Map<Integer, RouteSelector.Offer> offers = new HashMap<>();
    List<DetourReports.Report> links = new ArrayList<>();
    int previousId = selector.getUplinkId();
    arrivalsByPeerId.forEach(
        (peerId, arrival) -> {
          Heartbeat heartbeat = arrival.heartbeat();
          if (!hearsPeer(peerId)
              || !(heartbeat.hearsPeer() || fault == PlantedFault.IGNORE_ONE_WAY_LOSS)) {
            return;
          }
          offers.put(
              peerId,
              new RouteSelector.Offer(heartbeat.advertisement().path(), heartbeat.flushed()));
          if (heartbeat.usesPeer() || peerId == previousId) {
            links.add(
                new DetourReports.Report(
                    peerId, heartbeat.usesPeer(), heartbeat.advertisement().detours()));
          }
        });
    boolean isDatabaseResponsive =
        databasePauseTick == null
            || tick - databasePauseTick < STALL_TICKS
            || fault == PlantedFault.IGNORE_DATABASE;
    selector.selectUplink(
        topology,
        new OfficeState(
            true, isDatabaseResponsive, fault == PlantedFault.ALWAYS_TRANSFERRING, flushed),
        offers,
        Duration.ofSeconds(tick).dividedBy(TICKS_PER_SECOND));
    reports = new DetourReports(officeId, selector.getUplinkId(), topology, links);
    routes.setUplinks(reports.collectAll());
    if (selector.getUplinkId() != previousId) {
      openTick = tick + HANDSHAKE_TICKS;
    }
    return previousId != 0 && selector.getUplinkId() != previousId;
  }

  boolean hasCompletedHandshake() {
    return tick >= openTick;
  }

  Heartbeat createHeartbeat(int peerId) {
    List<Integer> path = new ArrayList<>(selector.getPath());
    if (fault == PlantedFault.CLAIM_HEAD_AS_ROOT) {
      path.add(topology.getHead().id());
    }
    Map<Integer, Integer> detours =
        fault == PlantedFault.REPORT_NO_DETOURS
            ? Map.of()
            : fault == PlantedFault.REPORT_DETOURS_BACK
                ? reports.collectAll()
                : reports.collectExcept(peerId);
    return new Heartbeat(
        new Advertisement(path, detours),
        hearsPeer(peerId),
        selector.getUplinkId() == peerId,
        flushed);
  }

  private boolean hearsPeer(int peerId) {
    Arrival arrival = arrivalsByPeerId.get(peerId);
    return arrival != null && tick - arrival.tick() < STALL_TICKS;
  }
}

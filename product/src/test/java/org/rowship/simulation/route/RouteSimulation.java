package org.rowship.simulation.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.simulation.route.Node.TICKS_PER_SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.simulation.route.RouteNetwork.Direction;

/** One outage and its repair, at a head office with four hubs of two depots each. */
final class RouteSimulation {
  private static final int HEAD_ID = 1;
  private static final int FIRST_HUB_ID = 2;
  private static final int HUB_COUNT = 4;
  private static final int FIRST_DEPOT_ID = FIRST_HUB_ID + HUB_COUNT;
  private static final int STANDBY_ID = FIRST_DEPOT_ID + 2 * HUB_COUNT;
  private static final int MAX_OUTAGE_SECONDS = 10;
  private static final int MAX_RETURN_OUTAGE_SECONDS = 5;

  private final Random random;
  private final Outage outage;
  private final Topology topology;
  private final RouteNetwork network;
  private final Set<Integer> healthyIds = new TreeSet<>();
  private final int hubId;
  private final int victimId;

  RouteSimulation(long seed, Outage outage, PlantedFault fault) {
    this.outage = outage;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    topology = createTopology(/* hasStandby= */ seed % 3 == 2);
    network = new RouteNetwork(topology, random, fault);
    healthyIds.addAll(network.nodes.keySet());
    hubId = FIRST_HUB_ID + random.nextInt(HUB_COUNT);
    victimId = random.nextBoolean() ? hubId : HEAD_ID;
  }

  void run() {
    countOutageTicks(15 + random.nextInt(5));
    assertThat(network.areConnected(healthyIds)).as("the initial tree is connected").isTrue();
    assertThat(network.switchCounts).as("the switches at the start").isEmpty();
    if (outage == Outage.FLAPPING_LINK) {
      flapLink();
    } else if (outage == Outage.BRIEF_RESTART) {
      network.killOffice(hubId, /* isSilent= */ false);
      network.runTick();
    } else {
      for (int count = outage == Outage.FLAPPING_HUB ? 6 : 1; count > 0; count--) {
        startOutage();
        assertThat(countOutageTicks(20))
            .as("the outage in ticks")
            .isLessThanOrEqualTo(MAX_OUTAGE_SECONDS * TICKS_PER_SECOND);
        repairNetwork();
        countOutageTicks(outage == Outage.FLAPPING_HUB ? 40 : 0);
      }
    }
    repairNetwork();
    assertThat(countOutageTicks(130))
        .as("the outage during the return, in ticks")
        .isLessThanOrEqualTo(MAX_RETURN_OUTAGE_SECONDS * TICKS_PER_SECOND);
    for (Node node : network.nodes.values()) {
      assertThat(node.routes.get().getDetours())
          .as("the detours that office %d knows at the end", node.officeId)
          .isEmpty();
    }
    int maxSwitchCount =
        switch (outage) {
          case BRIEF_RESTART -> 0;
          // Of two offices that fail together, one can be noticed later, and be selected first.
          case FLAPPING_HUB, HEAD_AND_HUB_KILLED -> 4;
          default -> 2;
        };
    for (int officeId : healthyIds) {
      assertThat(network.switchCounts.count(officeId))
          .as("the switches of office %d", officeId)
          .isLessThanOrEqualTo(maxSwitchCount);
    }
  }

  private void startOutage() {
    switch (outage) {
      case HUB_KILLED, FLAPPING_HUB -> killOffice(hubId);
      case HEAD_KILLED -> killOffice(HEAD_ID);
      case HEAD_AND_HUB_KILLED -> List.of(HEAD_ID, hubId).forEach(this::killOffice);
      case OLD_DISK -> killOffice(victimId);
      case DATABASE_PAUSED -> {
        healthyIds.remove(victimId);
        network.nodes.get(victimId).databasePauseTick = network.tick;
      }
      case LINK_CUT -> network.cutDirections.addAll(pickParentDirections());
      case ISOLATED_ONE_WAY -> isolateOffice(victimId, id -> true);
      case HUB_CUT_FROM_BACKBONE ->
          isolateOffice(hubId, id -> id < FIRST_DEPOT_ID || id == STANDBY_ID);
      default -> throw new IllegalArgumentException("outage " + outage + " has its own schedule");
    }
  }

  private void flapLink() {
    List<Direction> directions = pickParentDirections();
    for (int count = 0; count < 10; count++) {
      network.cutDirections.addAll(directions);
      countOutageTicks(2 + random.nextInt(6));
      network.cutDirections.clear();
      countOutageTicks(1 + random.nextInt(5));
    }
  }

  private void killOffice(int officeId) {
    healthyIds.remove(officeId);
    network.killOffice(officeId, /* isSilent= */ random.nextBoolean());
  }

  private void isolateOffice(int officeId, Predicate<Integer> isCutOff) {
    healthyIds.remove(officeId);
    boolean isOutbound = random.nextBoolean();
    for (int peerId : topology.getCandidateNeighborIds(officeId)) {
      Direction outbound = new Direction(officeId, peerId);
      if (isCutOff.test(peerId)) {
        network.cutDirections.add(isOutbound ? outbound : outbound.reverse());
      }
    }
  }

  private List<Direction> pickParentDirections() {
    int childId = random.nextBoolean() ? hubId : FIRST_DEPOT_ID + random.nextInt(2 * HUB_COUNT);
    Direction up = new Direction(childId, topology.getParentId(childId));
    return List.of(List.of(up), List.of(up.reverse()), List.of(up, up.reverse()))
        .get(random.nextInt(3));
  }

  private void repairNetwork() {
    network.cutDirections.clear();
    for (Office office : topology.offices()) {
      boolean hasOldDisk = outage == Outage.OLD_DISK && !network.nodes.containsKey(office.id());
      Node node = network.startOffice(office.id());
      node.databasePauseTick = null;
      node.catchUpTicks += hasOldDisk ? 50 * TICKS_PER_SECOND : 0;
    }
  }

  /** Runs for {@code seconds}, and counts the ticks at which the healthy offices are separated. */
  private int countOutageTicks(int seconds) {
    int outageTicks = 0;
    for (int count = 0; count < seconds * TICKS_PER_SECOND; count++) {
      network.runTick();
      outageTicks += network.areConnected(healthyIds) ? 0 : 1;
    }
    return outageTicks;
  }

  private static Topology createTopology(boolean hasStandby) {
    List<Office> offices = new ArrayList<>();
    List<FallbackRow> rows = new ArrayList<>();
    for (int id = HEAD_ID; id <= (hasStandby ? STANDBY_ID : STANDBY_ID - 1); id++) {
      int parentId = id == HEAD_ID ? Office.NONE : HEAD_ID;
      int officeId = id;
      List<Integer> fallbackIds =
          IntStream.range(FIRST_HUB_ID, FIRST_DEPOT_ID)
              .filter(otherId -> otherId != officeId)
              .limit(2)
              .boxed()
              .toList();
      if (id >= FIRST_DEPOT_ID && id < STANDBY_ID) {
        int hubIndex = (id - FIRST_DEPOT_ID) / 2;
        parentId = FIRST_HUB_ID + hubIndex;
        fallbackIds = List.of(FIRST_HUB_ID + (hubIndex + 1 + id % 2) % HUB_COUNT);
      }
      offices.add(new Office(id, "office-" + id, parentId, "office-" + id + ":1", false));
      rows.add(
          id == STANDBY_ID
              ? FallbackRow.ofList(id, List.of()).withStandby(true)
              : FallbackRow.ofList(id, hasStandby ? List.of(STANDBY_ID) : fallbackIds));
    }
    return new Topology(offices, new Fallbacks(rows));
  }
}

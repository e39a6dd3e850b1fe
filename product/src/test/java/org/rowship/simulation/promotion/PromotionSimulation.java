package org.rowship.simulation.promotion;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Promotion;
import org.rowship.core.topology.Promotions;
import org.rowship.core.version.ChangeId;

/** One run: the head office fails, and operators start and cancel promotions between faults. */
final class PromotionSimulation {
  private static final int STEP_COUNT = 900;
  private static final int CHECK_INTERVAL = 5;
  private static final int OUTAGE_STEP = 60;
  private static final int HEALING_ROUND_COUNT = 40;

  /** What happens to the first head office. */
  private enum Outage {
    DESTROYED,
    /** The new head office is destroyed too. */
    DESTROYED_TWICE,
    /** It restarts at any time, with changes that it has not shipped. */
    STOPPED,
    /** The operator is wrong. */
    RUNNING
  }

  private final Random random;
  private final Network network;
  private final Promoter promoter;
  private final Outage outage;
  private final boolean hasRestores;
  private final Server firstHead;
  private @Nullable Server secondDestroyed;

  PromotionSimulation(long seed, @Nullable PlantedFault fault) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    network = new Network(random, fault);
    promoter = new Promoter(network);
    outage = pickItem(List.of(Outage.values()));
    hasRestores = random.nextInt(4) > 0;
    firstHead = network.servers.get(Network.FIRST_HEAD_ID);
  }

  List<String> getTrace() {
    return network.trace;
  }

  void run() {
    network.trace.add(outage + (hasRestores ? ", with restores" : ""));
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step == OUTAGE_STEP) {
        failHeadOffice(firstHead);
      }
      runStep(pickItem(network.servers.values()), step >= OUTAGE_STEP);
      if (step % CHECK_INTERVAL == 0) {
        checkSafety();
      }
    }
    healNetwork();
  }

  /** Its last changes can reach one hub, and that hub's depot. */
  private void failHeadOffice(Server head) {
    Server hub = network.servers.get(pickItem(Network.HUB_IDS));
    hub.backup = hasRestores ? hub.disk.copy() : null;
    actAsHeadOffice(head);
    network.connect(hub, head.id, /* isReliable= */ true);
    if (random.nextBoolean()) {
      network.connect(
          network.servers.get(hub.id + Network.HUB_IDS.size()), hub.id, /* isReliable= */ true);
    }
    actAsHeadOffice(head);
    network.trace.add(head.id + " fails");
    head.isRunning = outage == Outage.RUNNING;
  }

  private void actAsHeadOffice(Server server) {
    if (random.nextInt(3) > 0) {
      network.moveToken(server, pickItem(network.servers.keySet()));
    } else if (server.isCaughtUp && server.getHeadId() == server.id && hasAllMigrations(server)) {
      network.trace.add(server.id + " migrates");
      server.disk.migrationIds.add(network.drawNumber());
    }
  }

  /** A head office that has restarted first compares its migrations with the other offices'. */
  private boolean hasAllMigrations(Server head) {
    return head.sessionId == 0
        || network.servers.values().stream()
            .noneMatch(
                other ->
                    other.getHeadId() == head.id
                        && other.disk.migrationIds.size() > head.disk.migrationIds.size());
  }

  private void runStep(Server server, boolean isOutage) {
    int draw = random.nextInt(100);
    if (!server.isRunning) {
      boolean isDestroyed =
          server == secondDestroyed || (server == firstHead && outage != Outage.STOPPED);
      if (!isDestroyed && draw < (server == firstHead ? 5 : 30)) {
        network.trace.add(server.id + " starts");
        server.restart(network.drawNumber());
      }
    } else if (server.isHalted) {
      return;
    } else if (draw < 25) {
      connectToCandidate(server);
    } else if (draw < 35) {
      if (network.findUnacceptedHistory(server).isEmpty()) {
        actAsHeadOffice(server);
      }
    } else if (draw < 40) {
      if (!server.isCaughtUp) {
        network.resumeTokens(server);
      }
    } else if (draw < 44) {
      injectFault(server);
    } else if (draw < 48 && isOutage) {
      operatePromotion(server);
    } else {
      for (int count = random.nextInt(8); count > 0; count--) {
        promoter.advancePromotion(server);
      }
    }
  }

  private void connectToCandidate(Server server) {
    List<Integer> candidateIds = server.disk.getTree().getCandidateIds(server.id);
    if (!candidateIds.isEmpty()) {
      network.connect(server, pickItem(candidateIds), /* isReliable= */ false);
    }
  }

  /** The office that was destroyed second may have told nobody of its promotion. */
  private void startCommand(Server server) {
    promoter.startCommand(
        server, secondDestroyed == null ? List.of() : List.of("office-" + secondDestroyed.id));
  }

  private void operatePromotion(Server server) {
    Server head = network.servers.get(server.getHeadId());
    if (server.attempt != null) {
      if (random.nextInt(3) == 0) {
        promoter.cancelPromotion(server);
      }
    } else if (head == firstHead || head == secondDestroyed) {
      if (Network.HUB_IDS.contains(server.id)) {
        startCommand(server);
      }
    } else if (server == head && outage == Outage.DESTROYED_TWICE && secondDestroyed == null) {
      secondDestroyed = server;
      failHeadOffice(server);
    }
  }

  private void injectFault(Server server) {
    Disk backup = random.nextInt(3) == 0 ? server.initialDisk.copy() : server.backup;
    if (server == firstHead) {
      return;
    } else if (!hasRestores || random.nextInt(4) == 0) {
      network.trace.add(server.id + " stops");
      server.isRunning = false;
    } else if (backup == null) {
      server.backup = server.disk.copy();
    } else {
      connectToCandidate(server);
      network.trace.add(server.id + " is restored");
      server.hasForgottenPromotion |= !backup.promotions.equals(server.disk.promotions);
      server.disk = backup;
      server.backup = null;
      server.restart(network.drawNumber());
      connectToCandidate(server);
    }
  }

  private List<Server> listSurvivors() {
    return network.servers.values().stream()
        .filter(server -> server != firstHead && server != secondDestroyed && !server.isHalted)
        .toList();
  }

  private void checkSafety() {
    Map<Integer, Integer> successorIds = new HashMap<>();
    for (Server server : listSurvivors()) {
      for (Promotion promotion : server.disk.promotions.listCommitted()) {
        int id = promotion.office().id();
        Invariant.ONE_HEAD_OFFICE.require(
            successorIds.computeIfAbsent(promotion.oldHeadId(), unused -> id) == id,
            "two offices have replaced office " + promotion.oldHeadId());
      }
    }
    // Nothing can stop the offices that hear only an old head office that runs.
    boolean isOldHeadSilent = outage == Outage.DESTROYED || outage == Outage.DESTROYED_TWICE;
    listSurvivors().stream()
        .collect(
            Collectors.groupingBy(
                server -> isOldHeadSilent ? Promotions.NONE : server.disk.checkedPromotions))
        .values()
        .forEach(PromotionSimulation::checkAuthority);
  }

  private static void checkAuthority(List<Server> servers) {
    List<Integer> writerIds =
        servers.stream().filter(Server::canWrite).map(server -> server.id).toList();
    Invariant.ONE_WRITER.require(writerIds.size() <= 1, "the writers are " + writerIds);
    Map<Integer, Long> migrationIds = new HashMap<>();
    Map<ChangeId, ChangeId> successorIds = new HashMap<>();
    for (Server server : servers) {
      for (Disk.Change change : server.disk.changes) {
        Invariant.ONE_WRITER.require(
            change.tree() != null
                || successorIds
                    .computeIfAbsent(change.baseId(), unused -> change.id())
                    .equals(change.id()),
            "two transfers have one base");
      }
      for (int index = 0; index < server.disk.migrationIds.size(); index++) {
        Long id = server.disk.migrationIds.get(index);
        Invariant.UNIQUE_MIGRATIONS.require(
            migrationIds.computeIfAbsent(index, unused -> id).equals(id),
            "migration " + (index + 1) + " differs at office " + server.id);
      }
    }
  }

  /** The operator cancels all promotions, and promotes one hub if the head office is gone. */
  private void healNetwork() {
    network.trace.add("the faults end");
    for (Server server : listSurvivors()) {
      if (!server.isRunning) {
        server.restart(network.drawNumber());
      }
    }
    for (int round = 0; round < HEALING_ROUND_COUNT && !hasHaltedOffice(); round++) {
      for (Server server : network.servers.values()) {
        healOffice(server, round);
        checkSafety();
      }
    }
    if (hasHaltedOffice()) {
      // The operator recovers it, which the integration tests cover.
      return;
    }
    List<Server> survivors = listSurvivors();
    Disk first = survivors.get(0).disk;
    for (Server server : survivors) {
      Invariant.RECOVERY.require(
          server.isCaughtUp
              && server.disk.changes.equals(first.changes)
              && server
                  .disk
                  .getStoredTree()
                  .getActiveOffices()
                  .equals(first.getTree().getActiveOffices())
              && server.disk.promotions.listPending().isEmpty(),
          "office " + server.id + " has not recovered");
    }
    Invariant.RECOVERY.require(
        network.servers.values().stream().anyMatch(Server::canWrite), "the row has no writer");
  }

  private boolean hasHaltedOffice() {
    return network.servers.values().stream().anyMatch(server -> server.isHalted);
  }

  private void healOffice(Server server, int round) {
    if (!server.isUp()) {
      return;
    }
    Server head = network.servers.get(server.getHeadId());
    if (round == 3) {
      promoter.cancelPromotion(server);
    } else if (round > 6
        && !head.isRunning
        && server.attempt == null
        && server == listSurvivors().get(0)) {
      startCommand(server);
    }
    // A parent's refusal, or the search for a parent, carries the promotions too.
    network.callOffice(server, head);
    for (int uplinkId : server.disk.getTree().getCandidateIds(server.id)) {
      network.connect(server, uplinkId, /* isReliable= */ true);
    }
    for (int count = 0; count < 2 * network.servers.size(); count++) {
      promoter.advancePromotion(server);
    }
    if (!server.isCaughtUp) {
      network.resumeTokens(server);
    }
    if (server == head && server.isRetired(server.disk.getToken().holderId())) {
      network.moveToken(server, server.id);
    }
  }

  private <T> T pickItem(Collection<T> items) {
    return List.copyOf(items).get(random.nextInt(items.size()));
  }
}

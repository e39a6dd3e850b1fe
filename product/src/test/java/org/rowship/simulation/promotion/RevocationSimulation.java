package org.rowship.simulation.promotion;

import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Stamp;
import org.rowship.core.token.RecoveryProgress;
import org.rowship.core.token.RevocationGate;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/**
 * One run in which each channel has its own backlog. A hub is promoted and then restored to before
 * its promotion, or a depot is destroyed and retired. The head office revokes as early as it may.
 */
final class RevocationSimulation {
  private static final int STEP_COUNT = 1200;
  private static final int OUTAGE_STEP = 150;
  private static final int RESTORE_STEP = 800;
  private static final int SUCCESSOR_ID = 2;
  private static final int DEPOT_ID = 6;

  private final Random random;
  private final Network network;
  private final Promoter promoter;
  private final Server successor;

  RevocationSimulation(long seed, @Nullable PlantedFault fault) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    network = new Network(random, fault);
    promoter = new Promoter(network);
    successor = network.servers.get(SUCCESSOR_ID);
  }

  void run() {
    boolean hasPromotion = random.nextBoolean();
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step == OUTAGE_STEP && hasPromotion) {
        network.servers.get(Network.FIRST_HEAD_ID).isRunning = false;
        promoter.startCommand(successor, List.of());
      } else if (step == OUTAGE_STEP) {
        retireDepot();
      } else if (step == RESTORE_STEP && successor.getHeadId() == SUCCESSOR_ID) {
        restoreSuccessor();
      }
      Server server = network.servers.get(1 + random.nextInt(network.servers.size()));
      if (server.isUp()) {
        runStep(server, step < OUTAGE_STEP ? 3 : 100);
      }
    }
  }

  private void retireDepot() {
    network.servers.get(DEPOT_ID).isRunning = false;
    Server head = network.servers.get(Network.FIRST_HEAD_ID);
    Topology tree = head.disk.getStoredTree();
    network.writeTree(
        head,
        tree.withOffices(
            tree.offices().stream()
                .map(
                    office ->
                        new Office(
                            office.id(),
                            office.name(),
                            office.parentId(),
                            office.address(),
                            office.id() == DEPOT_ID))
                .toList()),
        List.of(new OfficeMove(0, DEPOT_ID, tree.getParentId(DEPOT_ID), Office.NONE)));
  }

  /** Its directory keeps the promotions. */
  private void restoreSuccessor() {
    Disk backup = successor.initialDisk.copy();
    backup.promotions = successor.disk.promotions;
    successor.disk = backup;
    successor.restart(network.drawNumber());
  }

  /** The holder passes the token on in one of {@code turnStepCount} steps. */
  private void runStep(Server server, int turnStepCount) {
    promoter.advancePromotion(server);
    for (int uplinkId : server.disk.getTree().getCandidateIds(server.id)) {
      Server uplink = network.servers.get(uplinkId);
      if (network.callOffice(server, uplink)) {
        shipChannel(server, uplink);
        shipChannel(uplink, server);
        break;
      }
    }
    Disk.Change token = server.disk.getToken();
    if (server.canWrite() && random.nextInt(turnStepCount) > 0) {
      // An edit outranks its base, like a transfer.
      network.addChange(server, token.epoch() + 1, server.id);
    } else if (server.canWrite()) {
      network.moveToken(server, random.nextBoolean() ? DEPOT_ID : 3);
    } else if (server.getHeadId() == server.id
        && server.isRetired(token.holderId())
        && mayRevoke(server, token.holderId())) {
      for (Server other : network.servers.values()) {
        Invariant.CURRENT_REVOCATION.require(
            !other.isUp() || other.disk.getToken().epoch() <= token.epoch(),
            "office " + other.id + " has a newer row");
      }
      network.addChange(server, token.epoch() + Stamp.REVOCATION_EPOCH_STEP, server.id);
    }
  }

  /** Ships one office's changes. */
  private void shipChannel(Server sender, Server receiver) {
    int authorId = 1 + random.nextInt(network.servers.size());
    sender.disk.changes.stream()
        .filter(change -> change.id().getOfficeId() == authorId)
        .forEach(receiver.disk::addChange);
  }

  private boolean mayRevoke(Server head, int holderId) {
    if (!head.isCaughtUp) {
      RecoveryProgress progress = network.findRecoveryProgress(head);
      if (progress == null || !progress.pendingIds().isEmpty()) {
        return false;
      }
    }
    if (head.disk.promotions.getRetiredIds().contains(holderId)) {
      return true;
    }
    VersionVector applied = head.disk.getVersionVector();
    RevocationGate gate = new RevocationGate(head.disk.getTree(), Set.of(holderId));
    for (int id : gate.takeDueIds(applied, 0)) {
      gate.recordAnswer(
          id,
          network.hasFault(PlantedFault.REVOCATION_IGNORES_REPORTS)
              ? VersionVector.EMPTY
              : network.servers.get(id).disk.getVersionVector());
    }
    return gate.findRevocableIds(Set.of(), applied, applied, 0).contains(holderId);
  }
}

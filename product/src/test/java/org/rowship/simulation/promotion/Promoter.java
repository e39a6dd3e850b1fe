package org.rowship.simulation.promotion;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rowship.core.promotion.FenceReport;
import org.rowship.core.promotion.FenceRounds;
import org.rowship.core.promotion.PromotionRules;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Promotion;
import org.rowship.core.topology.Promotions;
import org.rowship.core.topology.Topology;

/** Runs the production decisions of a promotion, one request at a time. */
record Promoter(Network network) {
  void startCommand(Server server, List<String> destroyedNames) {
    Topology tree = server.disk.getTree();
    Office office = tree.findOffice(server.id);
    if (office.retired() || office.parentId() != tree.getHead().id()) {
      return;
    }
    server.endCommand();
    server.attempt =
        server.disk.promotions.createAttempt(
            office,
            tree.getHead().id(),
            PromotionRules.findRetiredIds(tree, office, destroyedNames),
            network.drawNumber());
    network.trace.add(server.id + " starts " + server.attempt);
    recordAttempt(server, server.attempt);
  }

  void cancelPromotion(Server server) {
    for (Promotion attempt : server.disk.promotions.listPending()) {
      if (attempt.office().id() == server.id
          || network.hasFault(PlantedFault.CANCELLATION_LIFTS_ALL_FENCES)) {
        network.trace.add(server.id + " cancels term " + attempt.term());
        if (!network.hasFault(PlantedFault.CANCELLATION_NOT_STORED)) {
          recordAttempt(server, attempt.toCancelled());
        }
      }
    }
    server.endCommand();
  }

  /** Sends one request of the current round, or evaluates that round. */
  void advancePromotion(Server server) {
    Promotion attempt = server.attempt;
    if (attempt == null
        && (!lacksRows(server) || network.hasFault(PlantedFault.LOST_ROWS_NOT_REWRITTEN))) {
      return;
    }
    Set<Integer> destroyedIds = new HashSet<>(server.disk.promotions.getRetiredIds());
    destroyedIds.addAll(attempt == null ? Set.of() : attempt.retiredIds());
    if (server.rounds == null || !server.rounds.getDestroyedIds().equals(destroyedIds)) {
      server.rounds = new FenceRounds(server.id, destroyedIds);
    } else if (!server.unaskedIds.isEmpty()) {
      requestReport(server, network.servers.get(server.unaskedIds.remove()));
      return;
    } else {
      finishRound(server, server.rounds);
    }
    server.reports.clear();
    server.unaskedIds.clear();
    if (server.rounds != null) {
      server.unaskedIds.addAll(server.rounds.getRequiredIds());
    }
  }

  private void requestReport(Server server, Server reporter) {
    boolean isAnswered = network.callOffice(server, reporter);
    if (!isAnswered && !network.hasFault(PlantedFault.MAJORITY_SUFFICES)) {
      return;
    }
    Disk disk = (isAnswered ? reporter : server).disk;
    network.trace.add(reporter.id + " answers " + server.id);
    server.reports.put(
        reporter.id,
        new FenceReport(
            disk.promotions,
            new RecoveryReport(
                reporter.sessionId,
                reporter.isCaughtUp || network.hasFault(PlantedFault.OLD_DISKS_VOUCH),
                Set.of(),
                disk.getVersionVector()),
            network.hasFault(PlantedFault.MIGRATIONS_IGNORED) ? 0 : disk.migrationIds.size(),
            reporter.getHeadId()));
  }

  private void finishRound(Server server, FenceRounds rounds) {
    Disk disk = server.disk;
    FenceRounds.Progress progress =
        rounds.recordRound(
            server.reports, disk.getVersionVector(), disk.migrationIds.size(), disk.getScope());
    boolean isComplete =
        network.hasFault(PlantedFault.NO_CATCH_UP) ? progress.isStable() : progress.isComplete();
    Promotion attempt = server.attempt;
    if (attempt != null
        && !network.hasFault(PlantedFault.RIVALS_IGNORED)
        && (disk.promotions.findRival(attempt) != null
            || server.getHeadId() != attempt.oldHeadId())) {
      network.trace.add(server.id + " yields to a rival");
      recordAttempt(server, attempt.toCancelled());
      server.endCommand();
    } else if (isComplete) {
      if (attempt != null) {
        network.trace.add(server.id + " commits term " + attempt.term());
        recordAttempt(
            server, attempt.toCommitted(disk.getVersionVector(), disk.migrationIds.size()));
        network.findUnacceptedHistory(server);
      }
      if (lacksRows(server)) {
        PromotionRules.TreeChange change =
            PromotionRules.planTree(disk.getStoredTree(), disk.promotions);
        network.writeTree(server, change.topology(), change.moves());
      }
      server.endCommand();
    }
  }

  private static boolean lacksRows(Server server) {
    return server.getHeadId() == server.id
        && PromotionRules.lacksRows(server.disk.getStoredTree(), server.disk.promotions);
  }

  private static void recordAttempt(Server server, Promotion attempt) {
    server.disk.promotions = server.disk.promotions.merge(Promotions.of(attempt));
  }
}

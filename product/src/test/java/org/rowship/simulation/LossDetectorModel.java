package org.rowship.simulation;

import com.google.common.util.concurrent.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.ProbeAnswers;
import org.rowship.core.version.SurvivorSearch;
import org.rowship.core.version.VersionVector;

/**
 * Models one search of {@code LossDetector} around the production {@link SurvivorSearch}, one
 * answer at a time, and checks each verdict against the disks.
 */
final class LossDetectorModel {
  /** A defect that must make a verdict wrong. */
  enum PlantedFault {
    TAKE_SILENT_OFFICES_FOR_RETIRED,
    SKIP_APPLY_WAIT
  }

  private final Agent agent;
  private final Environment environment;
  private final Network network;
  private final PlantedFault fault;
  private final SurvivorSearch search = new SurvivorSearch();
  private final List<Integer> unaskedIds = new ArrayList<>();
  private final Set<Integer> doneIds = new HashSet<>();
  private VersionVector captured = VersionVector.EMPTY;

  /** The changes that were committed before the search, and that some disk then had. */
  private final Set<ChangeId> earlierIds;

  /** Each crash, restore or rebuild adds one. */
  private final Set<Server> seenServers = new HashSet<>();

  LossDetectorModel(Agent agent, Network network, PlantedFault fault) {
    this.agent = agent;
    this.network = network;
    this.fault = fault;
    environment = agent.server.environment;
    earlierIds = environment.history().collectHeldIds(network.getDisks());
    recordServers();
  }

  /** Must run between any two failures. */
  void recordServers() {
    network.getAgents().forEach(other -> seenServers.add(other.server));
  }

  /** Returns false once the search has ended. */
  boolean runStep() {
    if (network.getAgent(agent.getOfficeId()) != agent) {
      return false;
    } else if (search.needsProbe()) {
      return askOffice();
    } else if (fault == PlantedFault.SKIP_APPLY_WAIT
        || search.provesLoss(agent.getAppliedVersionVector())) {
      checkDestroyedChanges();
      return false;
    }
    return true;
  }

  private boolean askOffice() {
    List<Integer> officeIds = network.getAgents().stream().map(Agent::getOfficeId).toList();
    if (unaskedIds.isEmpty()) {
      unaskedIds.addAll(officeIds);
      doneIds.clear();
      captured = VersionVector.EMPTY;
    }
    Agent other =
        network.getAgent(unaskedIds.remove(environment.random().nextInt(unaskedIds.size())));
    if (other.hasRows() && network.isReachable(agent.getOfficeId(), other.getOfficeId())) {
      Futures.getUnchecked(other.captureCommitted());
      captured = captured.union(other.getLoggedVersionVector());
      doneIds.add(other.getOfficeId());
    } else if (!environment.isOneIn(8)) {
      // The probe is sent again until its timeout.
      unaskedIds.add(other.getOfficeId());
    }
    if (!unaskedIds.isEmpty()) {
      return true;
    }
    ProbeAnswers answers =
        new ProbeAnswers(
            captured,
            captured,
            Set.copyOf(fault == PlantedFault.TAKE_SILENT_OFFICES_FOR_RETIRED ? doneIds : officeIds),
            doneIds);
    checkLostChanges(answers);
    return search.recordProbe(answers);
  }

  private int countDiskLosses() {
    return seenServers.size() - network.getAgents().size();
  }

  /** Two probes tolerate one disk loss during the search. */
  private void checkDestroyedChanges() {
    if (countDiskLosses() <= 1) {
      Set<ChangeId> survivorIds =
          environment.history().collectHeldIds(network.getDisks()).stream()
              .filter(
                  id -> earlierIds.contains(id) && !agent.getAppliedVersionVector().contains(id))
              .collect(Collectors.toSet());
      if (!survivorIds.isEmpty()) {
        throw new Promise.Violation(
            "office %d takes %s for destroyed".formatted(agent.getOfficeId(), survivorIds));
      }
    }
  }

  /** Without a disk loss, no change is lost that its own office has without answering. */
  private void checkLostChanges(ProbeAnswers answers) {
    for (ChangeId id : earlierIds) {
      if (countDiskLosses() == 0
          && answers.isLost(id)
          && network.getAgent(id.getOfficeId()).server.getDisk().visibleIds.contains(id)
          && !answers.doneIds().contains(id.getOfficeId())) {
        throw new Promise.Violation(
            "office %d takes %s for lost".formatted(agent.getOfficeId(), id));
      }
    }
  }
}

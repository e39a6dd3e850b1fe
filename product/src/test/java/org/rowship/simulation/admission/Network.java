package org.rowship.simulation.admission;

import static org.rowship.simulation.admission.Invariant.CURRENT_KEY_RUNS;
import static org.rowship.simulation.admission.Invariant.REFUSAL_HOLDS;
import static org.rowship.simulation.admission.Invariant.REPLACED_KEY_STAYS_OUT;
import static org.rowship.simulation.admission.Invariant.RESTORE_LEARNS_RETIREMENTS;
import static org.rowship.simulation.admission.Invariant.RETIRED_OFFICE_STAYS_OUT;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Admission;
import org.rowship.core.topology.MembershipState;
import org.rowship.core.topology.MembershipState.Saved;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeKey;
import org.rowship.core.topology.OfficeRow;
import org.rowship.core.topology.ParentSearch;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/**
 * The agents and their links. Each agent is the production {@link MembershipState}, called in the
 * order of {@code MembershipKeeper} and {@code LinkRegistry}. Replication is a union of edits.
 */
final class Network {
  static final int HEAD_ID = 1;

  private static final Duration STEP = Duration.ofMillis(500);
  private static final int DIAL_INTERVAL = 3;
  private static final int SEARCH_INTERVAL = 6;

  final List<Server> servers = new ArrayList<>();
  final Map<Integer, OfficeKey> currentKeys = new HashMap<>();

  /** The operator's last choice for each office that it has ever retired. */
  final Map<Integer, Boolean> refusalsByRetiredId = new TreeMap<>();

  int step;

  private final Topology configured;
  private final Random random;
  private final @Nullable PlantedFault fault;

  Network(Topology configured, Random random, @Nullable PlantedFault fault) {
    this.configured = configured;
    this.random = random;
    this.fault = fault;
  }

  void startAgent(Server server) {
    if (server.agent != null || server.isHalted) {
      return;
    }
    Saved files = server.directory.saved;
    Saved saved =
        new Saved(
            fault == PlantedFault.TREE_FILE_IS_NOT_READ ? List.of() : files.rows(),
            fault == PlantedFault.KEYS_FILE_IS_NOT_READ ? List.of() : files.keys(),
            files.confirmation());
    server.agent =
        new MembershipState(
            server.officeId, configured, saved.forDatabase(!server.database.edits().isEmpty()));
    server.startStep = step;
    refreshAgent(server);
    if (server.hasLostDisk && server.agent != null) {
      for (Server other : servers) {
        server.retirementsByWitness.put(other, Set.copyOf(other.directory.seenRetirements));
      }
    }
    server.hasLostDisk = false;
  }

  void stopAgent(Server server) {
    server.agent = null;
    server.parent = null;
    server.retirementsByWitness.clear();
    for (Server other : servers) {
      other.retirementsByWitness.remove(server);
      if (other.parent == server) {
        other.parent = null;
      }
    }
  }

  void runStep() throws InterruptedException {
    step++;
    List<Server> order = new ArrayList<>(servers);
    Collections.shuffle(order, random);
    for (Server server : order) {
      if (server.agent != null) {
        refreshAgent(server);
      }
      dropWitnesses();
      if (server.parent != null) {
        runLink(server, server.parent);
      } else if (server.isReachable() && (step + server.officeId) % DIAL_INTERVAL == 0) {
        dialParent(server);
      }
      if (server.isReachable()
          && step % SEARCH_INTERVAL == 0
          && fault != PlantedFault.PARENT_IS_NOT_SEARCHED
          && !server.hasLateEditLink
          && !reachesHead(server)) {
        searchParent(server);
      }
    }
  }

  boolean reachesHead(Server server) {
    Server ancestor = server;
    for (int depth = 0; ancestor != null && depth < servers.size(); depth++) {
      if (ancestor.officeId == HEAD_ID) {
        return true;
      }
      ancestor = ancestor.hasLateEditLink ? null : ancestor.parent;
    }
    return false;
  }

  private void refreshAgent(Server server) {
    MembershipState agent = server.agent;
    VersionVector applied = server.database.getVersionVector();
    agent.expireLostRows(peerId -> getCaughtUpChanges(server, peerId), applied);
    agent.setStoredRows(
        server.database.readRows(fault != PlantedFault.REFUSAL_IS_ONLY_IN_THE_OFFICE_ROW),
        applied,
        peerId -> server.marks.getOrDefault(peerId, VersionVector.EMPTY));
    agent.setElapsedTime(STEP.multipliedBy(step - server.startStep));
    server.directory.saved = agent.getSaved();
    for (TreeDatabase.Edit edit : server.database.edits()) {
      OfficeRow row = edit.row();
      if (row.office().retired()) {
        server.directory.seenRetirements.add(row.office().id());
      }
      if (row.refusesLateEdits()) {
        server.directory.seenRefusals.add(row.office().id());
      }
    }
    if (agent.findNewerKey(server.getKey()) != null) {
      CURRENT_KEY_RUNS.check(!isCurrent(server), server);
      server.isHalted = true;
      stopAgent(server);
    }
  }

  boolean isCurrent(Server server) {
    return server.getKey().equals(currentKeys.get(server.officeId));
  }

  /** A child is caught up once it has all that its own children have. */
  private @Nullable VersionVector getCaughtUpChanges(Server server, int childId) {
    return servers.stream()
        .filter(child -> child.officeId == childId && child.parent == server)
        .filter(
            child ->
                servers.stream()
                    .allMatch(
                        below ->
                            below.parent != child
                                || child.database.edits().containsAll(below.database.edits())))
        .map(child -> child.database.getVersionVector())
        .findFirst()
        .orElse(null);
  }

  /** An office's address leads to any of its running servers. */
  private @Nullable Server findServer(int officeId) {
    List<Server> running =
        servers.stream()
            .filter(server -> server.officeId == officeId && server.isReachable())
            .toList();
    return running.isEmpty() ? null : running.get(random.nextInt(running.size()));
  }

  private void dialParent(Server child) {
    Server parent = findServer(child.agent.get().getParentId(child.officeId));
    if (parent == null) {
      return;
    }
    child.agent.recordPeer(parent.getKey(), /* isDialed= */ true);
    parent.agent.recordPeer(child.getKey(), /* isDialed= */ false);
    if (!isAdmitted(child, parent, /* isDialed= */ true)) {
      return;
    }
    parent.agent.recordRevocations(child.getKey(), child.agent.getRevocations());
    parent.directory.saved = parent.agent.getSaved();
    if (isAdmitted(parent, child, /* isDialed= */ false)) {
      child.parent = parent;
      child.hasLateEditLink =
          parent.agent.decideAdmission(child.getKey(), false) instanceof Admission.LateEdits;
      if (!child.hasLateEditLink) {
        child.agent.recordRevocations(parent.getKey(), parent.agent.getRevocations());
      }
      checkLink(child, parent);
    }
  }

  /** A refusal goes to {@code peer}. */
  private static boolean isAdmitted(Server server, Server peer, boolean isDialed) {
    Admission admission = server.agent.decideAdmission(peer.getKey(), isDialed);
    if (admission instanceof Admission.Refused refused) {
      peer.agent.recordRefusal(server.getKey(), refused.reason());
    }
    return admission instanceof Admission.Member || admission instanceof Admission.LateEdits;
  }

  private void runLink(Server child, Server parent) {
    if (child.isCutOff
        || parent.isCutOff
        || !isAdmitted(child, parent, /* isDialed= */ true)
        || !isAdmitted(parent, child, /* isDialed= */ false)
        || child.hasLateEditLink
            != parent.agent.decideAdmission(child.getKey(), false) instanceof Admission.LateEdits) {
      child.parent = null;
      child.hasLateEditLink = false;
      return;
    }
    checkLink(child, parent);
    if (!child.hasLateEditLink) {
      deliverMessages(child, parent);
      deliverMessages(parent, child);
    }
  }

  private void deliverMessages(Server sender, Server receiver) {
    if (fault != PlantedFault.OPEN_LINK_CARRIES_NO_REVOCATIONS) {
      receiver.agent.recordRevocations(sender.getKey(), sender.agent.getRevocations());
      receiver.directory.saved = receiver.agent.getSaved();
    }
    if (!receiver.directory.seenRetirements.contains(sender.officeId)) {
      sender.directory.seenGenerations.forEach(
          (id, generation) -> receiver.directory.seenGenerations.merge(id, generation, Math::max));
      receiver.directory.seenGenerations.merge(
          sender.officeId, sender.getKey().generation(), Math::max);
    }
    if (random.nextBoolean()) {
      receiver.database = receiver.database.withEdits(sender.database.edits());
      sender.marks.put(receiver.officeId, receiver.database.getVersionVector());
    }
  }

  private void searchParent(Server child) throws InterruptedException {
    Office found =
        ParentSearch.findParent(
            child.officeId,
            child.agent,
            child.parent != null,
            child.searchCount++,
            candidate -> probeOffice(child, candidate));
    if (found != null) {
      child.agent.setFoundParent(found);
      child.searchCount = 0;
    }
  }

  private ParentSearch.Answer probeOffice(Server child, Office candidate) {
    Server server = findServer(candidate.id());
    if (server == null) {
      return ParentSearch.Answer.NONE;
    }
    server.agent.recordPeer(child.getKey(), /* isDialed= */ false);
    Admission admission = server.agent.decideAdmission(child.getKey(), /* isDialed= */ false);
    return admission instanceof Admission.Refused refused
        ? new ParentSearch.Answer(false, refused.reason().findReferral())
        : new ParentSearch.Answer(!(admission instanceof Admission.Unconfirmed), null);
  }

  private void checkLink(Server child, Server parent) {
    for (List<Server> ends : List.of(List.of(child, parent), List.of(parent, child))) {
      Server server = ends.get(0);
      Server peer = ends.get(1);
      REPLACED_KEY_STAYS_OUT.check(
          server.directory.seenGenerations.getOrDefault(peer.officeId, Long.MIN_VALUE)
              <= peer.getKey().generation(),
          server,
          peer);
      RETIRED_OFFICE_STAYS_OUT.check(
          (child.hasLateEditLink && peer == child)
              || !server.directory.seenRetirements.contains(peer.officeId),
          server,
          peer);
    }
    REFUSAL_HOLDS.check(!parent.directory.seenRefusals.contains(child.officeId), parent, child);
    RESTORE_LEARNS_RETIREMENTS.check(
        child.hasLateEditLink
            || parent.retirementsByWitness.values().stream()
                .noneMatch(ids -> ids.contains(child.officeId)),
        parent,
        child);
  }

  private void dropWitnesses() {
    for (Server server : servers) {
      server.retirementsByWitness.keySet().removeIf(witness -> !canInform(witness, server));
    }
  }

  /** A retirement reaches a hub from its parent, and a restored head office from any child. */
  private boolean canInform(Server witness, Server server) {
    Server child = server.officeId == HEAD_ID ? witness : server;
    Server parent = server.officeId == HEAD_ID ? server : witness;
    return List.of(child, parent).stream()
            .allMatch(
                end ->
                    end.isReachable()
                        && isCurrent(end)
                        && end.agent.get().getParentId(child.officeId) == parent.officeId
                        && !refusalsByRetiredId.containsKey(end.officeId))
        && servers.stream()
            .noneMatch(
                other ->
                    other != parent && other.officeId == parent.officeId && other.agent != null)
        && (parent == server || parent.agent.describeUnconfirmedTree() == null);
  }
}

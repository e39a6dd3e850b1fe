package org.rowship.simulation;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.rowship.core.route.DetourReports;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.token.ContinuityProof;
import org.rowship.core.topology.Office;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** The running agents and the links between them. */
final class Network {
  private final Environment environment;
  private final Map<Integer, Agent> agents = new TreeMap<>();
  private final List<LinkEnd> linkEnds = new ArrayList<>();

  /** The offices that do not dial their parents. */
  private final Set<Integer> offlineIds = new HashSet<>();

  Network(Environment environment) {
    this.environment = environment;
  }

  Agent getAgent(int officeId) {
    return agents.get(officeId);
  }

  List<Agent> getAgents() {
    return List.copyOf(agents.values());
  }

  List<Disk> getDisks() {
    return agents.values().stream().map(agent -> agent.server.getDisk()).toList();
  }

  List<LinkEnd> getLinkEnds(int officeId) {
    linkEnds.removeIf(LinkEnd::isClosed);
    return linkEnds.stream().filter(end -> end.local.getOfficeId() == officeId).toList();
  }

  /**
   * Starts the database under a new origin. It logs the whole outbox before it meets a neighbor.
   */
  void startIncarnation(int officeId, Disk disk, ContinuityProof continuity) throws SQLException {
    disk.subscription = environment.membership().getSubscription(officeId);
    long origin =
        (long) officeId << ChangeId.INCARNATION_BITS
            | environment.random().nextLong(1L << ChangeId.INCARNATION_BITS);
    Agent agent = startAgent(new Server(origin, disk, environment), continuity);
    while (agent.capture.captureTransactions(Integer.MAX_VALUE)) {
      agent.commitLog();
    }
    agent.server.database.flushCommits();
  }

  Agent startAgent(Server server, ContinuityProof continuity) throws SQLException {
    closeLinks(server.getOfficeId());
    Agent agent =
        new Agent(
            server,
            continuity,
            (officeId, channel, candidates, timeout) ->
                requestSamples(server.getOfficeId(), officeId, channel, candidates));
    agents.put(server.getOfficeId(), agent);
    return agent;
  }

  /** Returns whether each link on the path to {@code toId} has completed its handshake. */
  boolean isReachable(int fromId, int toId) {
    int officeId = fromId;
    for (int hopCount = 0; hopCount < agents.size() && officeId != toId; hopCount++) {
      int nextId = getAgent(officeId).getRoute().getNextHopId(toId);
      if (getLinkEnds(officeId).stream()
          .noneMatch(end -> end.getPeerId() == nextId && end.isEstablished())) {
        return false;
      }
      officeId = nextId;
    }
    return officeId == toId;
  }

  /** Stands in for RPC. The answer takes no time, because the caller would block for it. */
  private CompletableFuture<List<Sample>> requestSamples(
      int fromId, int toId, int channel, VersionVector candidates) {
    try {
      return CompletableFuture.completedFuture(
          isReachable(fromId, toId)
              ? getAgent(toId).historyGuard.findSamples(channel, candidates)
              : null);
    } catch (SQLException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Cuts or heals the link from {@code officeId} to its parent. */
  void setOffline(int officeId, boolean isOffline) {
    if (!isOffline) {
      offlineIds.remove(officeId);
      return;
    }
    offlineIds.add(officeId);
    int parentId = getAgent(officeId).getSelectedUplinkId();
    getLinkEnds(officeId).stream()
        .filter(end -> end.getPeerId() == parentId)
        .forEach(end -> end.close("the link is cut"));
  }

  /** Closes both ends of each link of {@code officeId}, and drops the frames in transit. */
  void closeLinks(int officeId) {
    linkEnds.stream()
        .filter(end -> end.local.getOfficeId() == officeId || end.getPeerId() == officeId)
        .forEach(end -> end.close("the agent has stopped"));
  }

  /** Closes the links to former neighbors, and dials the uplink if there is no link to it. */
  void updateLinks(Agent agent) {
    int officeId = agent.getOfficeId();
    agent.refreshTopology();
    int uplinkId = agent.getSelectedUplinkId();
    for (LinkEnd end : getLinkEnds(officeId)) {
      int peerId = end.getPeerId();
      if (peerId < officeId
          ? peerId != uplinkId
          : !agent.getTopology().getCandidateIds(peerId).contains(officeId)) {
        end.close("the peer is no longer a neighbor");
      }
    }
    updateRoute(agent);
    if (uplinkId != Office.NONE
        && !offlineIds.contains(officeId)
        && !agent.getConnectedIds().contains(uplinkId)
        && !tryDialUplink(agent, uplinkId)) {
      // An office that has missed its move finds the parent that the head office has assigned.
      int parentId = getAgent(Membership.HEAD_ID).getTopology().getParentId(officeId);
      if (getAgent(parentId).getTopology().getParentId(officeId) == parentId) {
        agent.setParentId(parentId);
        agent.selectParent();
        tryDialUplink(agent, parentId);
      }
    }
  }

  /** A report of detours precedes the data on each link, so it takes no time here. */
  private void updateRoute(Agent agent) {
    if (!environment.membership().hasFallbacks()) {
      return;
    }
    List<LinkEnd> ends = getLinkEnds(agent.getOfficeId());
    DetourReports reports =
        new DetourReports(
            agent.getOfficeId(),
            agent.getSelectedUplinkId(),
            agent.getTopology(),
            ends.stream().map(LinkEnd::getReport).toList());
    agent.routes.setUplinks(reports.collectAll());
    agent.historyGuard.checkRoute();
    for (LinkEnd end : ends) {
      if (end.sendDetours(reports.collectExcept(end.getPeerId()))) {
        updateRoute(getAgent(end.getPeerId()));
      }
    }
  }

  private boolean tryDialUplink(Agent child, int parentId) {
    Agent parent = getAgent(parentId);
    if (!parent.getTopology().getCandidateIds(child.getOfficeId()).contains(parentId)) {
      return false;
    }
    getLinkEnds(parentId).stream()
        .filter(end -> end.getPeerId() == child.getOfficeId())
        .forEach(end -> end.close("a new link replaces this one"));
    linkEnds.addAll(LinkEnd.connect(child, parent));
    updateRoute(child);
    updateRoute(parent);
    return true;
  }
}

package org.rowship.simulation;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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
      int nextId = getAgent(officeId).getTopology().getNextHopId(officeId, toId);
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
    int parentId = getAgent(officeId).getParentId();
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

  /** Closes the links to former neighbors, and dials the parent if there is no link to it. */
  void updateLinks(Agent agent) {
    int officeId = agent.getOfficeId();
    agent.refreshTopology();
    for (LinkEnd end : getLinkEnds(officeId)) {
      if (!agent.getTopology().getNeighborIds(officeId).contains(end.getPeerId())) {
        end.close("the peer is no longer a neighbor");
      }
    }
    int parentId = agent.getTopology().getParentId(officeId);
    if (parentId != Office.NONE
        && !offlineIds.contains(officeId)
        && !agent.getConnectedIds().contains(parentId)
        && !tryDialParent(agent, parentId)) {
      // An office that has missed its move finds the parent that the head office has assigned.
      tryDialParent(agent, getAgent(Membership.HEAD_ID).getTopology().getParentId(officeId));
    }
  }

  private boolean tryDialParent(Agent child, int parentId) {
    Agent parent = getAgent(parentId);
    if (parent.getTopology().getParentId(child.getOfficeId()) != parentId) {
      return false;
    }
    getLinkEnds(parentId).stream()
        .filter(end -> end.getPeerId() == child.getOfficeId())
        .forEach(end -> end.close("a new link replaces this one"));
    child.setParentId(parentId);
    linkEnds.addAll(LinkEnd.connect(child, parent));
    return true;
  }
}

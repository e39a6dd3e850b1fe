package org.rowship.simulation;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.rowship.core.change.Change;
import org.rowship.core.conflict.Loser;

/** Models the comparisons that unproven changes request, and the publication of staged rows. */
record AntiEntropy(Agent agent, Network network) {
  /** Serves the requests for each neighbor that has the same changes. Returns whether any ended. */
  boolean runComparisons() throws Exception {
    FakeHistoryStore store = agent.historyStore;
    if (agent.server.getDisk().requests.isEmpty() || !agent.hasRows()) {
      return false;
    }
    reassignRequests(store);
    boolean hasEnded = false;
    for (int peerId : agent.getNeighborIds()) {
      if (!store.findRequests(peerId).isEmpty() && isComparable(network.getAgent(peerId))) {
        hasEnded |= tryCompleteRequests(store, peerId);
      }
    }
    return hasEnded;
  }

  private void reassignRequests(FakeHistoryStore store) {
    List<Integer> neighborIds = agent.getNeighborIds();
    new TreeMap<>(agent.server.getDisk().requests)
        .forEach(
            (id, request) -> {
              if (!neighborIds.isEmpty() && !neighborIds.contains(request.peerId())) {
                store.writeRequest(
                    id,
                    new ComparisonRequest(
                        neighborIds.get(0),
                        request.unproven(),
                        request.needsStaging(),
                        request.stagedRows()));
              }
            });
  }

  private boolean isComparable(Agent peer) {
    return network.isReachable(agent.getOfficeId(), peer.getOfficeId())
        && peer.hasRows()
        && agent
            .server
            .getDisk()
            .getVisibleVersionVector()
            .equals(peer.server.getDisk().getVisibleVersionVector());
  }

  private boolean tryCompleteRequests(FakeHistoryStore store, int peerId) throws Exception {
    try {
      agent.historyGuard.deleteProvenRows(peerId);
    } catch (IOException e) {
      return false;
    }
    store
        .findRequests(peerId)
        .forEach(
            (id, request) -> {
              request.stagedRows().forEach(this::publishRow);
              store.deleteRequest(id);
            });
    agent.server.database.flushCommits();
    return true;
  }

  /** The published change would be an ordinary one, so only the decision is recorded. */
  private void publishRow(Change staged) {
    Environment environment = agent.server.environment;
    Row row = agent.server.getDisk().rows.get(staged.key());
    boolean isLoser =
        row.getLoserIds(Loser::isReported).contains(staged.id())
            || row.supersededIds().contains(staged.id());
    if (!Arrays.equals(row.winner().values(), staged.values())
        && (!isLoser || environment.hasFault(Fault.PUBLISH_LOGGED_LOSERS))) {
      environment.history().checkPublication(staged, isLoser);
    }
  }
}

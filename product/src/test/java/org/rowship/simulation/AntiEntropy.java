package org.rowship.simulation;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.Loser;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.topology.Office;
import org.rowship.core.verify.HeadUnion;
import org.rowship.core.version.VersionVector;

/** Models the comparisons that unproven changes request, and the publication of staged rows. */
record AntiEntropy(Agent agent, Network network) {
  /** Serves the requests for each neighbor that has the same changes. Returns whether any ended. */
  boolean runComparisons() throws Exception {
    FakeHistoryStore store = agent.historyStore;
    if (agent.server.environment.history().hasRecoveredRows() && agent.hasRows()) {
      // Each merged snapshot requests a comparison, which only a row recovery needs.
      compareNeighbors();
    }
    if (agent.server.getDisk().requests.isEmpty() || !agent.hasRows()) {
      return false;
    }
    boolean hasEnded = resolveDisputes(store);
    reassignRequests(store);
    for (int peerId : agent.getCandidateNeighborIds()) {
      if (!store.findRequests(peerId).isEmpty() && isComparable(network.getAgent(peerId))) {
        hasEnded |= tryCompleteRequests(store, peerId);
      }
    }
    return hasEnded;
  }

  /** Models a comparison with each neighbor that no request has asked for. */
  void compareNeighbors() {
    agent.getNeighborIds().stream()
        .map(network::getAgent)
        .filter(this::isComparable)
        .forEach(this::tryRepairRows);
  }

  private boolean resolveDisputes(FakeHistoryStore store) throws Exception {
    boolean hasEnded = agent.historyGuard.resolveDisputes();
    store
        .findRequests(Office.NONE)
        .forEach(
            (id, request) -> {
              request.stagedRows().forEach(this::publishRow);
              store.deleteRequest(id);
              for (int peerId :
                  request.stagedRows().isEmpty() ? List.<Integer>of() : agent.getNeighborIds()) {
                store.insertRequest(peerId, VersionVector.EMPTY, /* needsStaging= */ false);
              }
            });
    agent.server.database.flushCommits();
    return hasEnded;
  }

  private void reassignRequests(FakeHistoryStore store) {
    List<Integer> neighborIds = agent.getCandidateNeighborIds();
    new TreeMap<>(agent.server.getDisk().requests)
        .forEach(
            (id, request) -> {
              if (request.peerId() > 0
                  && !neighborIds.isEmpty()
                  && !neighborIds.contains(request.peerId())) {
                store.writeRequest(
                    id,
                    request.withPeerId(
                        request.stagedRows().isEmpty() ? neighborIds.get(0) : -request.peerId()));
              }
            });
  }

  private boolean isComparable(Agent peer) {
    return network.isReachable(agent.getOfficeId(), peer.getOfficeId())
        && peer.hasRows()
        && !agent
            .peers
            .getUnmergedNeighborIds()
            .contains(agent.getRoute().getNextHopId(peer.getOfficeId()))
        && agent
            .server
            .getDisk()
            .getVisibleVersionVector()
            .equals(peer.server.getDisk().getVisibleVersionVector());
  }

  private boolean tryCompleteRequests(FakeHistoryStore store, int peerId) throws Exception {
    if (agent.server.environment.history().edits.hasRollback()
        && !tryRepairRows(network.getAgent(peerId))) {
      return false;
    }
    store.findRequests(peerId).values().stream()
        .flatMap(request -> request.stagedRows().stream())
        .forEach(agent.server.environment.history()::checkStaging);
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

  /** Gives both offices the union of each row's heads. Returns false if a row is locked. */
  private boolean tryRepairRows(Agent peer) {
    Map<RowKey, List<Change>> ownHeads = readHeads(agent);
    Map<RowKey, List<Change>> peerHeads = readHeads(peer);
    VersionVector unproven =
        agent
            .historyStore
            .collectIds(ComparisonRequest::unproven)
            .union(peer.historyStore.collectIds(ComparisonRequest::unproven));
    for (RowKey key : Sets.union(ownHeads.keySet(), peerHeads.keySet())) {
      List<Change> own = ownHeads.getOrDefault(key, List.of());
      List<Change> other = peerHeads.getOrDefault(key, List.of());
      if (collectStamps(own).equals(collectStamps(other))
          || !agent.server.getDisk().holdsKey(key)
          || !peer.server.getDisk().holdsKey(key)) {
        continue;
      } else if (agent.server.isLocked(key) || peer.server.isLocked(key)) {
        return false;
      }
      List<Change> merged = HeadUnion.mergeHeads(own, other, unproven);
      replaceHeads(agent, peer.getOfficeId(), own, merged);
      replaceHeads(peer, agent.getOfficeId(), other, merged);
    }
    return true;
  }

  /** Logs the replaced heads, and requests a comparison with the other neighbors. */
  private static void replaceHeads(
      Agent target, int sourceId, List<Change> heads, List<Change> merged) {
    Set<Stamp> mergedStamps = collectStamps(merged);
    if (collectStamps(heads).equals(mergedStamps)) {
      return;
    }
    heads.stream()
        .filter(head -> !mergedStamps.contains(head.stamp()))
        .forEach(target.server.environment.history().edits::recordConflict);
    RowHeads mergedHeads = new RowHeads(merged, Map.of());
    Row row =
        new Row(
            mergedHeads.getWinner(),
            mergedHeads.getLosers().stream().map(loser -> new Loser(loser, true)).toList(),
            Map.of(),
            Set.of());
    mergedHeads.getLosers().forEach(target.server.environment.history().edits::recordConflict);
    target.server.database.commitAsynchronously(disk -> disk.rows.put(row.winner().key(), row));
    VersionVector delivered =
        merged.stream()
            .filter(head -> heads.stream().noneMatch(old -> old.id().equals(head.id())))
            .map(head -> VersionVector.of(head.id()))
            .reduce(VersionVector.EMPTY, VersionVector::union);
    for (int peerId : target.getNeighborIds()) {
      if (peerId != sourceId) {
        target.historyStore.addRequest(
            new ComparisonRequest(peerId, VersionVector.EMPTY, delivered, false, List.of()));
      }
    }
    target.server.database.flushCommits();
  }

  private static Map<RowKey, List<Change>> readHeads(Agent source) {
    return new LinkedHashMap<>(
        Maps.transformValues(source.server.getDisk().rows, row -> row.toHeads().getHeads()));
  }

  private static Set<Stamp> collectStamps(List<Change> changes) {
    return changes.stream().map(Change::stamp).collect(Collectors.toSet());
  }

  /** The published change would be an ordinary one, so only the decision is recorded. */
  private void publishRow(Change staged) {
    Environment environment = agent.server.environment;
    environment.history().edits.recordConflict(staged);
    Row row = agent.server.getDisk().rows.get(staged.key());
    if (row == null) {
      return;
    }
    boolean isLoser =
        row.getLoserIds(Loser::isReported).contains(staged.id())
            || row.supersededIds().contains(staged.id());
    if (!Arrays.equals(row.winner().values(), staged.values())
        && (!isLoser || environment.hasFault(Fault.PUBLISH_LOGGED_LOSERS))) {
      environment.history().checkPublication(staged, isLoser);
    }
  }
}

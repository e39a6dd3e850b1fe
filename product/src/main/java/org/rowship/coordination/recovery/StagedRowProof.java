package org.rowship.coordination.recovery;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.VersionVector;

/**
 * Tries to prove the staged rows of an {@link UnprovenHistory} before they are published. Unlike
 * the handshake, it can wait for the head office, and asks all offices behind the neighbor. It also
 * asks each other neighbor that has changes which this office had lost.
 */
final class StagedRowProof {
  /** An office may read a channel's whole log for its answer. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(1);

  /** After the agent's start, each neighbor has this long to connect with its proof. */
  private static final Duration NEIGHBOR_TIMEOUT = Duration.ofMinutes(1);

  private final HistoryContext context;
  private final SampleSelector selector;
  private final long startedAtNanos;

  /** Has an entry for each neighbor that has sent a hello. */
  private final Map<Integer, VersionVector> provableByPeerId = new ConcurrentHashMap<>();

  StagedRowProof(HistoryContext context, SampleSelector selector) {
    this.context = context;
    this.selector = selector;
    startedAtNanos = context.ticker().read();
  }

  /** The peer has the history that went on after this office's changes {@code provable}. */
  void recordHello(int peerId, VersionVector provable) {
    provableByPeerId.merge(peerId, provable, VersionVector::union);
  }

  /** Throws {@link IOException} while it waits for an office that may have a proof. */
  void deleteProvenRows(int peerId)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    List<Sample> staged =
        context
            .stores()
            .call(store -> store.readStagedSamples(peerId, SampleSelector.SAMPLE_COUNT));
    if (staged.isEmpty()) {
      return;
    }
    if (!provableByPeerId.keySet().containsAll(context.office().getNeighborIds())
        && context.ticker().read() - startedAtNanos < NEIGHBOR_TIMEOUT.toNanos()) {
      throw new IOException("a neighbor that may have history samples has not connected yet");
    }
    Set<Sample> remoteSamples = requestSamples(peerId, HistorySamples.collectIds(staged));
    Set<Sample> localSamples = new HashSet<>(staged);
    localSamples.addAll(selector.findLoggedSamples(HistorySamples.collectIds(remoteSamples)));
    VersionVector proven = HistorySamples.findProvenChanges(remoteSamples, localSamples);
    context.stores().run(store -> store.deleteStagedRows(peerId, proven));
  }

  /**
   * Any other office may have got these IDs from this office, and proves nothing. Nor does an
   * office beside the one that has made a change, because it can have the other history than the
   * peer.
   */
  private Set<Sample> requestSamples(int peerId, VersionVector stagedIds)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    RemoteSamples remote = new RemoteSamples(context);
    Set<Integer> officeIds = context.office().getOfficeIdsBehind(peerId);
    Set<Integer> reachableIds = remote.findReachableOffices(officeIds);
    if (Sets.difference(officeIds, reachableIds)
        .contains(context.office().getTopology().getHead().id())) {
      throw new IOException("the head office has not answered a request for history samples");
    }
    VersionVector unproven =
        context.stores().call(store -> new UnprovenHistory(store, peerId).readChanges());
    // With markers, only a contradiction stages relayed changes. Their author can have this
    // office's history.
    boolean asksAuthors = context.stores().call(HistoryStore::hasOutdatedOffices);
    Set<Sample> samples = new HashSet<>();
    for (VersionVector candidates : List.of(stagedIds, unproven)) {
      samples.addAll(
          remote.requestSamples(
              Maps.toMap(
                  reachableIds,
                  id ->
                      id == peerId
                          ? candidates
                          : candidates.filterOffices(
                              author ->
                                  (asksAuthors && author == id) || !officeIds.contains(author))),
              SEARCH_TIMEOUT));
      for (int otherId : context.office().getConnectedIds()) {
        VersionVector provable =
            candidates.intersect(provableByPeerId.getOrDefault(otherId, VersionVector.EMPTY));
        if (otherId != peerId) {
          samples.addAll(remote.requestSamples(Map.of(otherId, provable), SEARCH_TIMEOUT));
        }
      }
    }
    return samples;
  }
}

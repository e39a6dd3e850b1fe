package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.recovery.HistoryStore.Request;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.shipping.Marker;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the changes that this office had before it learned their {@link Marker}. It stages them,
 * and publishes them as conflicts unless the marker's creator proves that it has the same. The
 * request of a dispute has the negated ID of that creator, or of a former neighbor for which the
 * rows were staged.
 */
record Disputes(
    HistoryContext context,
    SampleSelector selector,
    MarkerFactory factory,
    OriginCheck originCheck) {
  private static final Logger LOG = LoggerFactory.getLogger(Disputes.class);

  /** An office may read a channel's whole log for its answer. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(1);

  /** Bounds the searches for the samples of one set of changes. */
  private static final int MAX_SEARCH_COUNT = 16;

  /** Returns the newest few samples among {@code candidates}, or null if it has no answer. */
  @FunctionalInterface
  private interface SampleSearch {
    @Nullable List<Sample> findSamples(int channel, VersionVector candidates)
        throws SQLException, InterruptedException, ExecutionException;
  }

  /** Halts this office if {@code changes} has counters that its running origin has yet to draw. */
  @FunctionalInterface
  interface OriginCheck {
    void checkCounters(int peerId, VersionVector changes)
        throws SQLException, InterruptedException, ExecutionException;
  }

  /**
   * What follows from some new markers.
   *
   * @param forwarded the markers, without the changes that this office has staged or proved
   * @param created the markers by which an office with the other version stages it too
   * @param unproven the markers, with only the changes that this office must stage
   */
  record Result(List<Marker> forwarded, List<Marker> created, List<Marker> unproven) {
    /**
     * No change of the other history precedes a marker. But one can precede the dispute, and have
     * replaced a row.
     */
    void stageRows(HistoryStore store) throws SQLException {
      for (Marker marker : unproven) {
        store.insertDispute(
            marker.getCreatorId(), marker.changes(), /* includesReplaced= */ marker.isDispute());
      }
    }
  }

  /** A restored office gets its own markers back. */
  boolean needsCheck(Marker marker) {
    return marker.getCreatorId() != context.office().getOfficeId();
  }

  /** Returns whether a received snapshot must be merged before {@code changes} can be checked. */
  boolean awaitsMerge(VersionVector changes) {
    // Snapshots are read first, so that a merge that commits meanwhile is not missed.
    VersionVector received =
        changes
            .intersect(context.office().getSnapshotVersionVector())
            .filterOffices(id -> id != context.office().getOfficeId());
    return !context.log().getLogged().containsAll(received);
  }

  Result checkMarkers(int peerId, VersionVector peerChanges, List<Marker> markers)
      throws SQLException, InterruptedException, ExecutionException {
    Result result = new Result(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Marker marker : markers) {
      result
          .forwarded()
          .add(needsCheck(marker) ? checkMarker(peerId, peerChanges, marker, result) : marker);
    }
    return result;
  }

  private Marker checkMarker(int peerId, VersionVector peerChanges, Marker marker, Result result)
      throws SQLException, InterruptedException, ExecutionException {
    if (marker.isDispute()) {
      originCheck.checkCounters(peerId, marker.changes());
    }
    VersionVector held = marker.changes().intersect(context.log().getLogged());
    if (held.isEmpty()) {
      return marker;
    }
    // The handshake has made the peer stage its version too, and the two offices compare them.
    VersionVector compared = readStagedChanges(peerId).intersect(peerChanges);
    VersionVector staged =
        result.unproven().stream()
            .filter(earlier -> earlier.getCreatorId() == marker.getCreatorId())
            .map(Marker::changes)
            .reduce(
                compared.union(readStagedChanges(-marker.getCreatorId())), VersionVector::union);
    VersionVector unproven = held.subtract(staged);
    if (!unproven.isEmpty()) {
      unproven = unproven.subtract(findProvenChanges(marker.samples(), List.of()));
    }
    unproven = unproven.subtract(selector.findLoggedGaps(unproven.intersect(marker.gaps())));
    if (!marker.isDispute() && !unproven.intersect(context.log().getLogStart()).isEmpty()) {
      // A snapshot leaves no samples. The other neighbors have not learned the marker either.
      VersionVector ids = HistorySamples.collectIds(marker.samples()).intersect(unproven);
      Set<Sample> samples = new RemoteSamples(context).requestSamples(peerId, ids);
      unproven = unproven.subtract(findProvenChanges(marker.samples(), samples));
    }
    if (!unproven.isEmpty()) {
      LOG.info(
          "office {} may have other changes under {} change IDs; keeping this office's until it answers",
          marker.getCreatorId(),
          unproven.getCount());
      result.unproven().add(marker.subtractChanges(marker.changes().subtract(unproven)));
      if (!marker.isDispute()) {
        result.created().add(factory.createDispute(unproven, findSamples(unproven)));
      }
    }
    // A partial office has no copy of most changes that it claims. A dispute goes on until it meets
    // the other version.
    return context.office().getTopology().isPartial(context.office().getOfficeId())
        ? marker
        : marker.subtractChanges(
            marker.isDispute() ? unproven.union(held.intersect(staged)) : held);
  }

  private VersionVector readStagedChanges(int peerId) throws SQLException {
    return context.stores().call(store -> new UnprovenHistory(store, peerId).readChanges());
  }

  /** Ends the disputes whose creators answer or are retired. Returns whether any has ended. */
  boolean resolveDisputes() throws SQLException, InterruptedException, ExecutionException {
    boolean hasEnded = false;
    for (int creatorId : context.stores().call(HistoryStore::readDisputeCreatorIds)) {
      Office creator = context.office().getTopology().findOffice(creatorId);
      if ((creator != null && creator.retired())
          || !new RemoteSamples(context).findReachableOffices(Set.of(creatorId)).isEmpty()) {
        hasEnded |= tryResolveDisputes(creatorId, creator != null && creator.retired());
      }
    }
    return hasEnded;
  }

  private boolean tryResolveDisputes(int creatorId, boolean isRetired)
      throws SQLException, InterruptedException, ExecutionException {
    List<Request> requests = context.stores().call(store -> store.readRequests(-creatorId));
    List<Sample> staged =
        context
            .stores()
            .call(store -> store.readStagedSamples(-creatorId, SampleSelector.SAMPLE_COUNT));
    VersionVector disputed =
        requests.stream().map(Request::changes).reduce(VersionVector.EMPTY, VersionVector::union);
    Set<Sample> remote = new HashSet<>();
    for (VersionVector candidates : List.of(HistorySamples.collectIds(staged), disputed)) {
      boolean hasAnswer =
          addCoveringSamples(
              remote,
              candidates,
              (channel, ids) ->
                  context.client().requestSamples(creatorId, channel, ids, SEARCH_TIMEOUT).get());
      if (!hasAnswer && !isRetired) {
        return false;
      }
    }
    VersionVector proven = findProvenChanges(remote, staged);
    return context
        .stores()
        .callInTransaction(
            store -> {
              for (Request request : requests) {
                store.publishDispute(request.id(), proven);
              }
              return true;
            });
  }

  private VersionVector findProvenChanges(Collection<Sample> remote, Collection<Sample> known)
      throws SQLException, InterruptedException, ExecutionException {
    Set<Sample> local = new HashSet<>(known);
    local.addAll(
        findSamples(HistorySamples.collectIds(remote).intersect(context.log().getLogged())));
    return HistorySamples.findProvenChanges(remote, local);
  }

  /** Scans the tables if the log lacks some of {@code candidates}. */
  private List<Sample> findSamples(VersionVector candidates)
      throws SQLException, InterruptedException, ExecutionException {
    List<Sample> samples = new ArrayList<>();
    addCoveringSamples(samples, candidates, selector::findLoggedSamples);
    VersionVector unlogged =
        candidates
            .intersect(context.log().getLogStart())
            .subtract(HistorySamples.collectIds(samples));
    if (!unlogged.isEmpty()) {
      samples.addAll(context.stores().call(store -> store.findStoredSamples(unlogged)));
    }
    return samples;
  }

  /**
   * A sample proves only its own origin and range of counters, so the search is repeated for the
   * {@code candidates} that the newest samples do not cover. Returns whether each had an answer.
   */
  private static boolean addCoveringSamples(
      Collection<Sample> samples, VersionVector candidates, SampleSearch search)
      throws SQLException, InterruptedException, ExecutionException {
    for (int channel : candidates.countByOffice().keySet()) {
      VersionVector remaining = candidates.filterOffice(channel);
      for (int count = 0; count < MAX_SEARCH_COUNT && !remaining.isEmpty(); count++) {
        List<Sample> found = search.findSamples(channel, remaining);
        if (found == null) {
          return false;
        }
        samples.addAll(found);
        if (found.size() < SampleSelector.SAMPLE_COUNT) {
          break;
        }
        for (Sample sample : found) {
          remaining =
              remaining.subtract(
                  sample.hasEditTime()
                      ? HistorySamples.getProvenRange(sample.id())
                      : VersionVector.of(sample.id()));
        }
      }
    }
    return true;
  }
}

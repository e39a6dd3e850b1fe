package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.Marker;
import org.rowship.core.shipping.MarkerCounts;
import org.rowship.core.shipping.MarkerDigest;
import org.rowship.core.version.VersionVector;

/**
 * Stores this office's markers and those that it learns, and passes them to each link. It is
 * thread-safe.
 */
final class MarkerRegistry {
  private final HistoryContext context;
  private final MarkerFactory factory;
  private final Disputes disputes;
  private final IntFunction<Future<?>> logBarrier;
  private final Map<Integer, MarkerLink> linksByPeerId = new ConcurrentHashMap<>();
  private final Object appendLock = new Object();

  /** By the creator's ID. It is null until it is read. */
  private @Nullable Map<Integer, MarkerDigest> digests;

  private long createdCount;

  /** The changes of the markers that are being learned. {@link #appendLock} guards it. */
  private VersionVector learnedChanges = VersionVector.EMPTY;

  /** The result of {@code logBarrier} completes once the log has all that links have queued. */
  MarkerRegistry(
      HistoryContext context,
      MarkerFactory factory,
      Disputes disputes,
      IntFunction<Future<?>> logBarrier) {
    this.context = context;
    this.factory = factory;
    this.disputes = disputes;
    this.logBarrier = logBarrier;
  }

  /** Returns the digests for the hello of a new link. */
  synchronized Map<Integer, MarkerDigest> addLink(int peerId) throws SQLException {
    MarkerLink link = new MarkerLink(this, context, peerId, new TreeMap<>(loadDigests()));
    linksByPeerId.put(peerId, link);
    return link.getOwnDigests();
  }

  private Map<Integer, MarkerDigest> loadDigests() throws SQLException {
    if (digests == null) {
      digests = context.stores().call(HistoryStore::readMarkerDigests);
      digests.putIfAbsent(context.office().getOfficeId(), MarkerDigest.EMPTY);
    }
    return digests;
  }

  synchronized MarkerCounts countOwnMarkers() throws SQLException {
    long count =
        loadDigests().getOrDefault(context.office().getOfficeId(), MarkerDigest.EMPTY).count();
    return new MarkerCounts(count, count - createdCount);
  }

  MarkerLink getLink(int peerId) {
    return Objects.requireNonNull(linksByPeerId.get(peerId));
  }

  void removeLink(int peerId) {
    linksByPeerId.remove(peerId);
  }

  /**
   * Must precede all shipping on {@code link}, because this office may have been rolled back. A
   * marker that was created for another link since this one has opened serves both.
   */
  synchronized void markLink(MarkerLink link) throws SQLException {
    if (!link.hasOwnMarker()) {
      createOwnMarker(VersionVector.EMPTY);
    }
  }

  /** Must precede a snapshot, whose receiver gets no samples that could prove it later. */
  synchronized void markSnapshot(VersionVector covered) throws SQLException {
    VersionVector unmarked = factory.filterUnmarkedChanges(covered);
    if (!unmarked.isEmpty()) {
      createOwnMarker(unmarked);
    }
  }

  private void createOwnMarker(VersionVector snapshotChanges) throws SQLException {
    // An office before format 5 would pass the changes on without their marker.
    if (context.stores().call(HistoryStore::hasOutdatedOffices)) {
      return;
    }
    VersionVector ownChanges = factory.readMarkableChanges().union(snapshotChanges);
    Marker marker = factory.createOwnMarker(ownChanges);
    digests =
        context
            .stores()
            .callInTransaction(
                store -> {
                  store.addOwnChanges(OwnHistory.MARKED, ownChanges);
                  return insertMarkers(store, List.of(marker));
                });
    createdCount++;
    linksByPeerId.values().forEach(link -> link.queueOwnMarker(marker));
  }

  /**
   * Disputes the changes that this office has under the new ones of {@code received}. The peer's
   * hello had {@code peerChanges}. Returns false, and learns none, while a snapshot with such a
   * change has yet to be merged.
   */
  synchronized boolean tryLearnMarkers(int peerId, VersionVector peerChanges, List<Marker> received)
      throws SQLException, InterruptedException, ExecutionException {
    Set<Long> knownIds =
        context
            .stores()
            .call(store -> store.findMarkerIds(received.stream().map(Marker::id).toList()));
    List<Marker> unknown = received.stream().filter(marker -> knownIds.add(marker.id())).toList();
    if (unknown.isEmpty()) {
      return true;
    }
    VersionVector changes =
        unknown.stream()
            .filter(disputes::needsCheck)
            .map(Marker::changes)
            .reduce(VersionVector.EMPTY, VersionVector::union);
    setLearnedChanges(changes);
    try {
      logBarrier.apply(peerId).get();
      if (disputes.awaitsMerge(changes)) {
        return false;
      }
      Disputes.Result result = disputes.checkMarkers(peerId, peerChanges, unknown);
      List<Marker> markers = new ArrayList<>(result.created());
      markers.addAll(result.forwarded());
      digests =
          context
              .stores()
              .callInTransaction(
                  store -> {
                    result.stageRows(store);
                    if (unknown.stream()
                        .anyMatch(
                            marker -> marker.getCreatorId() == context.office().getOfficeId())) {
                      store.recordLostMarker();
                    }
                    return insertMarkers(store, markers);
                  });
      createdCount += result.created().size();
      linksByPeerId.forEach(
          (id, link) -> (id == peerId ? result.created() : markers).forEach(link::queueMarker));
      return true;
    } finally {
      setLearnedChanges(VersionVector.EMPTY);
    }
  }

  /** No marker starts or ends being learned while this lock is held. */
  Object getAppendLock() {
    return appendLock;
  }

  /** Returns the changes of the markers that are being learned. */
  VersionVector getLearnedChanges() {
    synchronized (appendLock) {
      return learnedChanges;
    }
  }

  private void setLearnedChanges(VersionVector changes) {
    synchronized (appendLock) {
      learnedChanges = changes;
    }
  }

  /** Returns the new digests. */
  private Map<Integer, MarkerDigest> insertMarkers(HistoryStore store, List<Marker> markers)
      throws SQLException {
    Map<Integer, MarkerDigest> newDigests = new TreeMap<>(Objects.requireNonNull(digests));
    for (Marker marker : markers) {
      MarkerDigest digest =
          newDigests.getOrDefault(marker.getCreatorId(), MarkerDigest.EMPTY).addMarker(marker);
      newDigests.put(marker.getCreatorId(), digest);
      store.insertMarker(marker, digest.count());
    }
    return newDigests;
  }
}

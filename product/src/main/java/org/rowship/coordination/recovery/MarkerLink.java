package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.Marker;
import org.rowship.core.shipping.MarkerDigest;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.ship.LinkException;
import org.rowship.replication.ship.MarkerExchange;

/** Sends one peer the markers that it lacks, and tracks which of them it has checked. */
final class MarkerLink implements MarkerExchange {
  private static final int MAX_MESSAGE_MARKER_COUNT = 256;
  private static final Duration MERGE_TIMEOUT = Duration.ofSeconds(10);

  private record DeferredFrame(
      VersionVector changes,
      Supplier<CompletableFuture<Void>> append,
      CompletableFuture<Void> logged) {}

  private final MarkerRegistry registry;
  private final HistoryContext context;
  private final int peerId;

  /** Of the markers that this office had at its hello. All later ones are queued. */
  private final Map<Integer, MarkerDigest> ownDigests;

  private final Queue<Marker> unsent = new ConcurrentLinkedQueue<>();
  private final Map<Long, VersionVector> unconfirmedChangesById = new HashMap<>();
  private final List<Long> receivedIds = new ArrayList<>();
  private final Queue<Message.Markers> unlearned = new ArrayDeque<>();
  private final Queue<DeferredFrame> deferredFrames = new ArrayDeque<>();

  /** The peer's digests that are ahead, and what the markers received so far make of the own. */
  private final Map<Integer, MarkerDigest> awaitedDigests = new TreeMap<>();

  private final Map<Integer, MarkerDigest> reachedDigests;

  private VersionVector uncheckedClaims = VersionVector.EMPTY;
  private VersionVector helloChanges = VersionVector.EMPTY;
  private volatile boolean hasOwnMarker;
  private long waitingSinceNanos;
  private boolean isMarked;
  private boolean hasSentFirst;
  private boolean hasReceivedFirst;
  private boolean hasSentAll;
  private boolean hasReceivedAll;

  MarkerLink(
      MarkerRegistry registry,
      HistoryContext context,
      int peerId,
      Map<Integer, MarkerDigest> ownDigests) {
    this.registry = registry;
    this.context = context;
    this.peerId = peerId;
    this.ownDigests = ownDigests;
    reachedDigests = new TreeMap<>(ownDigests);
  }

  Map<Integer, MarkerDigest> getOwnDigests() {
    return ownDigests;
  }

  /**
   * Queues the markers that the peer lacks.
   *
   * @param uncheckedClaims the own changes in the peer's hello that the handshake has not proved
   */
  void openLink(Message.Hello hello, VersionVector uncheckedClaims) throws SQLException {
    Map<Integer, MarkerDigest> peerDigests = hello.history().markerDigests();
    helloChanges = hello.logged();
    this.uncheckedClaims = uncheckedClaims;
    for (Map.Entry<Integer, MarkerDigest> entry : ownDigests.entrySet()) {
      MarkerDigest own = entry.getValue();
      MarkerDigest peer = peerDigests.getOrDefault(entry.getKey(), MarkerDigest.EMPTY);
      if (peer.count() > own.count()) {
        awaitedDigests.put(entry.getKey(), peer);
      } else if (!peer.equals(own)) {
        List<Marker> newer = readMarkers(entry.getKey(), peer.count());
        MarkerDigest reached = peer;
        for (Marker marker : newer) {
          reached = reached.addMarker(marker);
        }
        // After a restore of the creator, each side can have markers that the other lacks.
        unsent.addAll(reached.equals(own) ? newer : readMarkers(entry.getKey(), 0));
      }
    }
  }

  /** Any thread may call it. */
  void queueMarker(Marker marker) {
    unsent.add(marker);
  }

  void queueOwnMarker(Marker marker) {
    queueMarker(marker);
    hasOwnMarker = true;
  }

  /** Returns whether this office has created a marker since this link has opened. */
  boolean hasOwnMarker() {
    return hasOwnMarker;
  }

  /**
   * Waits until the peer has accepted the hello, or each refused attempt would add a marker. Only
   * an office with rows knows whether all offices pass markers.
   */
  private void markLink() throws SQLException {
    if (!isMarked && hasReceivedFirst && context.office().hasRows()) {
      registry.markLink(this);
      isMarked = true;
    }
  }

  @Override
  public void markSnapshot(VersionVector covered) throws SQLException {
    registry.markSnapshot(covered);
  }

  @Override
  public boolean isSynchronized() {
    return hasSentAll && hasReceivedAll;
  }

  @Override
  public Message.@Nullable Markers pollMessage(Supplier<VersionVector> peerChanges) {
    if (hasSentFirst
        && hasSentAll == hasReceivedFirst
        && unsent.isEmpty()
        && receivedIds.isEmpty()) {
      return null;
    }
    List<Marker> markers = new ArrayList<>();
    for (Marker marker;
        markers.size() < MAX_MESSAGE_MARKER_COUNT && (marker = unsent.peek()) != null;
        unsent.remove()) {
      if (isOwn(marker)) {
        marker = marker.subtractChanges(peerChanges.get().subtract(uncheckedClaims));
      }
      markers.add(marker);
      unconfirmedChangesById.put(marker.id(), marker.changes());
    }
    hasSentFirst = true;
    if (!unsent.isEmpty()) {
      // A confirmation must follow the dispute that its marker has caused.
      return new Message.Markers(markers, List.of(), hasSentAll);
    }
    hasSentAll = hasReceivedFirst;
    Message.Markers message = new Message.Markers(markers, List.copyOf(receivedIds), hasSentAll);
    receivedIds.clear();
    return message;
  }

  @Override
  public void receiveMessage(Message.Markers message)
      throws SQLException, InterruptedException, ExecutionException {
    hasReceivedFirst = true;
    if (unlearned.isEmpty()) {
      waitingSinceNanos = context.ticker().read();
    }
    unlearned.add(message);
    advance();
  }

  private void learnMarkers() throws SQLException, InterruptedException, ExecutionException {
    while (!unlearned.isEmpty()) {
      List<Marker> markers = unlearned.element().markers();
      if (markers.isEmpty() || registry.tryLearnMarkers(peerId, helloChanges, markers)) {
        recordLearnedMessage(unlearned.remove());
      } else if (context.ticker().read() - waitingSinceNanos < MERGE_TIMEOUT.toNanos()) {
        return;
      } else {
        // The snapshot can be one whose further chunks this link has deferred.
        throw new LinkException(
            "a received snapshot has changes whose IDs an office behind office %d may have reused; reconnecting until it is merged"
                .formatted(peerId));
      }
    }
  }

  private void recordLearnedMessage(Message.Markers message) throws SQLException {
    message.confirmedIds().forEach(unconfirmedChangesById::remove);
    for (Marker marker : message.markers()) {
      receivedIds.add(marker.id());
      if (!hasReceivedAll) {
        reachedDigests.computeIfPresent(
            marker.getCreatorId(), (id, digest) -> awaitDigest(id, digest, marker));
      }
    }
    if (message.isComplete() && !hasReceivedAll) {
      hasReceivedAll = true;
      for (Map.Entry<Integer, MarkerDigest> entry : awaitedDigests.entrySet()) {
        if (!entry.getValue().equals(reachedDigests.get(entry.getKey()))) {
          unsent.addAll(readMarkers(entry.getKey(), 0));
        }
      }
    }
  }

  /** Markers that the peer has learned since its hello follow, and are not in its digest. */
  private MarkerDigest awaitDigest(int creatorId, MarkerDigest reached, Marker marker) {
    return reached.equals(awaitedDigests.get(creatorId)) ? reached : reached.addMarker(marker);
  }

  @Override
  public CompletableFuture<Void> admitFrame(
      Supplier<VersionVector> changes, Supplier<CompletableFuture<Void>> append) {
    CompletableFuture<Void> logged = deferredFrames.isEmpty() ? tryAppend(changes, append) : null;
    if (logged == null) {
      logged = new CompletableFuture<>();
      deferredFrames.add(new DeferredFrame(changes.get(), append, logged));
    }
    return logged;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The log's futures never fail.
  public void advance() throws SQLException, InterruptedException, ExecutionException {
    markLink();
    learnMarkers();
    while (!deferredFrames.isEmpty()) {
      DeferredFrame frame = deferredFrames.element();
      CompletableFuture<Void> logged = tryAppend(frame::changes, frame.append());
      if (logged == null) {
        return;
      }
      deferredFrames.remove();
      logged.thenAccept(frame.logged()::complete);
    }
  }

  /**
   * Returns null if the peer has yet to confirm a marker of {@code changes}, or this office to
   * learn one.
   */
  private @Nullable CompletableFuture<Void> tryAppend(
      Supplier<VersionVector> changes, Supplier<CompletableFuture<Void>> append) {
    if (!unlearned.isEmpty()) {
      return null;
    }
    synchronized (registry.getAppendLock()) {
      List<VersionVector> marked = new ArrayList<>(unconfirmedChangesById.values());
      marked.add(registry.getLearnedChanges());
      unsent.stream()
          .filter(marker -> !isOwn(marker))
          .forEach(marker -> marked.add(marker.changes()));
      marked.removeIf(VersionVector::isEmpty);
      if (!marked.isEmpty()) {
        VersionVector received = changes.get();
        if (marked.stream().anyMatch(ids -> !ids.intersect(received).isEmpty())) {
          return null;
        }
      }
      return append.get();
    }
  }

  private boolean isOwn(Marker marker) {
    return !marker.isDispute() && marker.getCreatorId() == context.office().getOfficeId();
  }

  private List<Marker> readMarkers(int creatorId, long skippedCount) throws SQLException {
    long count = ownDigests.getOrDefault(creatorId, MarkerDigest.EMPTY).count();
    return context.stores().call(store -> store.readMarkers(creatorId, skippedCount + 1, count));
  }
}

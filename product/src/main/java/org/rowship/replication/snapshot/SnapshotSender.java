package org.rowship.replication.snapshot;

import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/**
 * Provides the snapshots that peers request, and keeps each until it is merged, so a transfer can
 * resume. One snapshot grows at a time, and peers that lack about the same rows share it. The first
 * copies of partial offices that wait together grow from one scan. An office that is receiving a
 * snapshot relays it to the neighbors that need it too.
 *
 * <p>An exported first copy is used only for a peer that states all its chunks. It is kept until
 * that peer has merged any first copy.
 */
public final class SnapshotSender {
  /** A peer accepts a snapshot that is this much larger than its own would be. */
  private static final double MAX_SHARED_GROWTH = 1.2;

  private static final long MIN_WIDENED_ROW_COUNT = 50_000;

  /** A smaller second snapshot is merged within about a second. */
  private static final long MIN_OUTDATING_ROW_COUNT = 50_000;

  /** Each takes up to about 1 MB of heap while it grows. */
  private static final int MAX_FIRST_COPIES_PER_SCAN = 48;

  /** A small snapshot can be merged before the neighbors request it, within this time. */
  private static final Duration MERGED_RETENTION_TIME = Duration.ofSeconds(5);

  /**
   * A peer's link.
   *
   * @param subscription that of the partial office at either end
   * @param headerConsumer gets a large snapshot several times while it is incomplete
   * @param abortAction runs if the snapshot will not be completed
   */
  public record Subscriber(
      Subscription subscription, Consumer<SnapshotHeader> headerConsumer, Runnable abortAction) {}

  private final int officeId;
  private final TransferContext context;
  private final SnapshotSource source;
  private final GrowingSnapshot growing = new GrowingSnapshot();

  /** Is held while a snapshot grows, and for each write of the {@link SnapshotStore}. */
  private final Lock lock = new ReentrantLock();

  /** By peer ID, the partial offices whose first copies have not been started. */
  private final Map<Integer, Subscriber> waitingFirstCopies = new ConcurrentSkipListMap<>();

  private final AtomicInteger runningRelayCount = new AtomicInteger();
  private volatile @Nullable SnapshotRelay latestRelay;
  private volatile VersionVector sent = VersionVector.EMPTY;

  private long mergedPayloadId;
  private long mergedAtNanos;

  public SnapshotSender(TransferContext context, SnapshotSource source) {
    officeId = context.officeId();
    this.context = context;
    this.source = source;
  }

  /**
   * Returns what a peer that has {@code known} can get from a snapshot that this office has yet to
   * merge.
   */
  public VersionVector getRelayedChanges(int peerId, VersionVector known) {
    SnapshotRelay relay = findRelay(peerId, known);
    return relay == null ? VersionVector.EMPTY : relay.newChanges().subtract(known);
  }

  /**
   * Passes to {@code subscriber}, on another thread, a snapshot for a peer that has {@code
   * applied}, and {@code chunkCounts} chunks of each unfinished payload.
   */
  public void prepareSnapshot(
      int peerId, VersionVector applied, Map<Long, Integer> chunkCounts, Subscriber subscriber) {
    if (isPartialFirstCopy(applied, subscriber)) {
      waitingFirstCopies.put(peerId, subscriber);
    }
    context
        .tasks()
        .start(
            "snapshot-builder-" + peerId,
            () -> provideSnapshot(peerId, applied, chunkCounts, subscriber));
  }

  /** Builds and stores the first copy of a child for a file. It replaces the last export. */
  public SnapshotHeader exportFirstCopy(int peerId, Subscription subscription)
      throws SQLException, InterruptedException {
    if (!context.applied().hasRows() || source.readMembershipChange(peerId).isEmpty()) {
      throw new IllegalArgumentException(
          "this office lacks its own first copy, or the invitation of office "
              + peerId
              + "; try again later");
    }
    lock.lockInterruptibly();
    try (SnapshotSource.Session session = source.openSession()) {
      // An earlier first copy of the peer must not count as the end of this one.
      deleteFinishedSnapshots(session.getStore());
      SnapshotHeader header =
          session
              .buildSnapshots(
                  VersionVector.EMPTY,
                  List.of(new SnapshotSource.Output(subscription, prefix -> {})))
              .get(0);
      session.getStore().assignSnapshot(SnapshotStore.getExportId(peerId), header);
      return header;
    } finally {
      lock.unlock();
    }
  }

  public void discardExport(int peerId) throws SQLException, InterruptedException {
    updateStore(store -> store.deleteEntry(SnapshotStore.getExportId(peerId)));
  }

  /** Returns why the export with {@code payloadId} cannot be the peer's first copy, or null. */
  public @Nullable String findExportObstacle(int peerId, long payloadId) throws SQLException {
    SnapshotHeader export = source.readExport(peerId);
    if (export == null || export.chunkedPayload().id() != payloadId) {
      return "the parent no longer has this export, which has expired, been cancelled, or been made at another office";
    } else if (source.hasLaterMigration(export.covered())) {
      // The peer has the later schema, whose constraints the exported rows can violate.
      return "a migration has changed the schema since the export";
    }
    // A rebuilt office must not write before it has the edits of the server that it replaces.
    return export.covered().containsAll(context.log().getLogged().filterOffice(peerId))
        ? null
        : "it lacks edits that this office's earlier server has shipped since";
  }

  /** Returns what the complete snapshots of this session cover, which can be uncaptured. */
  public VersionVector getSentVersionVector() {
    return sent;
  }

  /** Returns the number of replicated rows, from the server's statistics. */
  public long estimateRowCount() throws SQLException {
    return source.estimateTableRowCount();
  }

  /** Deletes the snapshots that are merged, or whose receiver can no longer connect. */
  public void deleteFinishedSnapshots(SnapshotStore store) throws SQLException {
    if (runningRelayCount.get() == 0 && context.applied().hasRows() && lock.tryLock()) {
      try {
        Map<Integer, SnapshotHeader> headers = store.readHeaders();
        for (Map.Entry<Integer, SnapshotHeader> entry : headers.entrySet()) {
          if (isFinished(entry.getKey(), entry.getValue())) {
            store.deleteEntry(entry.getKey());
            deleteReplacedExport(store, headers, entry.getKey());
          }
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** Deletes the export of a peer that has merged its entry, if that entry is a first copy. */
  private static void deleteReplacedExport(
      SnapshotStore store, Map<Integer, SnapshotHeader> headers, int peerId) throws SQLException {
    SnapshotHeader merged = headers.get(peerId);
    int exportId = SnapshotStore.getExportId(peerId);
    if (merged != null
        && merged.since().isEmpty()
        && SnapshotStore.isExportId(exportId)
        && headers.containsKey(exportId)) {
      store.deleteEntry(exportId);
    }
  }

  private boolean isFinished(int receiverId, SnapshotHeader header) {
    VersionVector covered = header.covered();
    Topology topology = context.route().get().getConfiguredTree();
    if (SnapshotStore.isExportId(receiverId)) {
      return topology.getNeighborIds(officeId).stream()
          .noneMatch(id -> SnapshotStore.getExportId(id) == receiverId);
    }
    // The receiver can have got the rows from another uplink.
    VersionVector stated = context.route().getFlushedVersionVector(receiverId);
    return receiverId == officeId
        ? context.applied().get().containsAll(covered) && !mayBeRequested(header)
        : !topology.getCandidateNeighborIds(officeId).contains(receiverId)
            || (stated != null && stated.containsAll(covered))
            || context.marks().get(receiverId).versionVector().containsAll(covered);
  }

  private boolean mayBeRequested(SnapshotHeader merged) {
    if (mergedPayloadId != merged.chunkedPayload().id()) {
      mergedPayloadId = merged.chunkedPayload().id();
      mergedAtNanos = context.ticker().read();
    }
    return !merged.since().isEmpty()
        && context.ticker().read() - mergedAtNanos < MERGED_RETENTION_TIME.toNanos()
        && context.getNeighborIds().stream().anyMatch(id -> !isFinished(id, merged));
  }

  /** Relays a snapshot until it is complete or interrupted. It must precede the merge. */
  void startRelay(int sourceId, IncomingSnapshot snapshot) {
    SnapshotHeader prefix = snapshot.getLoggedPrefix();
    latestRelay = null;
    if (context.getNeighborIds().size() > 1 && !prefix.subscription().isPartial()) {
      SnapshotRelay relay =
          new SnapshotRelay(
              sourceId,
              snapshot,
              prefix.covered().subtract(context.log().getLogged()),
              new GrowingSnapshot());
      // A subscriber gets a complete header only after its entry is stored.
      relay
          .growing()
          .publishHeader(prefix.withContent(prefix.rowCount(), prefix.chunkedPayload(), false));
      latestRelay = relay;
      runningRelayCount.incrementAndGet();
      context.tasks().start("snapshot-relay", () -> runRelay(relay));
    }
  }

  private void runRelay(SnapshotRelay relay) throws SQLException, InterruptedException {
    SnapshotHeader last = relay.publishHeaders();
    if (last.isComplete()) {
      updateStore(
          store -> {
            store.assignSnapshot(officeId, last);
            completeSnapshot(store, relay.growing(), last);
          });
    } else {
      relay
          .growing()
          .takeSubscribers()
          .values()
          .forEach(subscriber -> subscriber.abortAction.run());
    }
    runningRelayCount.decrementAndGet();
  }

  private void updateStore(SnapshotSource.StoreUpdate update)
      throws SQLException, InterruptedException {
    lock.lockInterruptibly();
    try {
      source.updateStore(update);
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether the peer has all chunks of its export, whose header it then gets. */
  private boolean tryProvideExport(
      int peerId, Map<Long, Integer> chunkCounts, Subscriber subscriber)
      throws SQLException, InterruptedException {
    SnapshotHeader export = chunkCounts.isEmpty() ? null : source.readExport(peerId);
    if (export == null
        || !export.subscription().equals(subscriber.subscription())
        || chunkCounts.getOrDefault(export.chunkedPayload().id(), 0)
            < export.chunkedPayload().chunkCount()
        || findExportObstacle(peerId, export.chunkedPayload().id()) != null) {
      return false;
    }
    waitingFirstCopies.remove(peerId, subscriber);
    GrowingSnapshot imported = new GrowingSnapshot();
    imported.subscribe(peerId, subscriber);
    updateStore(store -> completeSnapshot(store, imported, export));
    return true;
  }

  private @Nullable SnapshotRelay findRelay(int peerId, VersionVector known) {
    SnapshotRelay relay = latestRelay;
    return relay != null
            && !context.applied().get().containsAll(relay.newChanges())
            && relay.isSuitable(peerId, known)
        ? relay
        : null;
  }

  private void provideSnapshot(
      int peerId, VersionVector applied, Map<Long, Integer> chunkCounts, Subscriber subscriber)
      throws SQLException, InterruptedException {
    if (applied.isEmpty() && tryProvideExport(peerId, chunkCounts, subscriber)) {
      return;
    }
    Subscription subscription = subscriber.subscription();
    SnapshotRelay relay = subscription.isPartial() ? null : findRelay(peerId, applied);
    if (relay != null && relay.growing().trySubscribe(peerId, subscriber, header -> true)) {
      return;
    }
    long rowCount = applied.isEmpty() ? 0 : source.estimateSnapshotRowCount(applied, subscription);
    // Adopted rows are ranked against the first copy, so it must not precede the invitation.
    VersionVector invitation =
        applied.isEmpty() ? source.readMembershipChange(peerId) : VersionVector.EMPTY;
    Predicate<SnapshotHeader> isSuitable =
        header ->
            (relay != null
                    && header
                        .chunkedPayload()
                        .equals(relay.snapshot().getHeader().chunkedPayload()))
                || (!subscription.isPartial()
                    && !header.subscription().isPartial()
                    && isUseful(header, applied)
                    && header.covered().containsAll(invitation)
                    && header.covered().union(applied).containsAll(context.log().getLogStart())
                    && (header.since().equals(applied)
                        || header.estimatedRowCount() <= MAX_SHARED_GROWTH * rowCount));
    while (!lock.tryLock(50, TimeUnit.MILLISECONDS)) {
      if (growing.trySubscribe(peerId, subscriber, isSuitable)) {
        return;
      }
    }
    if (isPartialFirstCopy(applied, subscriber) && !waitingFirstCopies.remove(peerId, subscriber)) {
      // Another peer's scan has built it, or the peer has sent a later request.
      lock.unlock();
      return;
    }
    try (SnapshotSource.Session session = source.openSession()) {
      SnapshotStore store = session.getStore();
      Map<Integer, SnapshotHeader> headers = readIntactHeaders(store);
      if (!applied.isEmpty()) {
        deleteReplacedExport(store, headers, peerId);
      }
      SnapshotHeader previous = headers.get(peerId);
      Optional<SnapshotHeader> stored =
          previous != null
                  && previous.subscription().equals(subscription)
                  && isUseful(previous, applied)
                  && !isRepeatedSurplus(previous, applied)
                  && !isOutdated(previous, applied, chunkCounts)
              ? Optional.of(previous)
              : Maps.filterKeys(headers, id -> !SnapshotStore.isExportId(id)).values().stream()
                  .filter(isSuitable)
                  .findFirst();
      if (stored.isEmpty() && !context.applied().hasRows()) {
        subscriber.abortAction.run();
        return;
      } else if (stored.isEmpty() && isPartialFirstCopy(applied, subscriber)) {
        buildFirstCopies(session, peerId, subscriber, headers.keySet());
        return;
      }
      growing.subscribe(peerId, subscriber);
      completeSnapshot(
          store,
          growing,
          stored.isPresent()
              ? stored.get()
              : session
                  .buildSnapshots(
                      subscription.isPartial() ? applied : widenForNeighbors(applied, rowCount),
                      List.of(new SnapshotSource.Output(subscription, growing::publishHeader)))
                  .get(0));
    } finally {
      lock.unlock();
    }
  }

  private static boolean isPartialFirstCopy(VersionVector applied, Subscriber subscriber) {
    return applied.isEmpty() && subscriber.subscription().isPartial();
  }

  /**
   * Builds the first copy of {@code peerId} together with those that wait. The peers in {@code
   * storedIds} may resume a stored snapshot, so they are left to their own tasks.
   */
  private void buildFirstCopies(
      SnapshotSource.Session session, int peerId, Subscriber subscriber, Set<Integer> storedIds)
      throws SQLException, InterruptedException {
    Map<Integer, Subscriber> subscribers = new TreeMap<>(Map.of(peerId, subscriber));
    waitingFirstCopies.forEach(
        (id, waiting) -> {
          if (subscribers.size() < MAX_FIRST_COPIES_PER_SCAN
              && id != peerId
              && !storedIds.contains(id)
              && !storedIds.contains(SnapshotStore.getExportId(id))
              && waitingFirstCopies.remove(id, waiting)) {
            subscribers.put(id, waiting);
          }
        });
    List<GrowingSnapshot> snapshots = new ArrayList<>();
    List<SnapshotSource.Output> outputs = new ArrayList<>();
    subscribers.forEach(
        (id, waiting) -> {
          GrowingSnapshot snapshot = new GrowingSnapshot();
          snapshot.subscribe(id, waiting);
          snapshots.add(snapshot);
          outputs.add(new SnapshotSource.Output(waiting.subscription(), snapshot::publishHeader));
        });
    List<SnapshotHeader> headers = session.buildSnapshots(VersionVector.EMPTY, outputs);
    for (int index = 0; index < headers.size(); index++) {
      completeSnapshot(session.getStore(), snapshots.get(index), headers.get(index));
    }
  }

  /**
   * A relayed snapshot can lack its first chunks, if they were deleted after this office's hello
   * had stated them. One that an earlier session relayed but did not merge is omitted too, because
   * this office has reported to suspended offices that it lacks those changes.
   */
  private Map<Integer, SnapshotHeader> readIntactHeaders(SnapshotStore store) throws SQLException {
    Map<Integer, SnapshotHeader> headers = new TreeMap<>();
    VersionVector seen = sent.union(context.log().getLogged()).union(context.applied().get());
    for (Map.Entry<Integer, SnapshotHeader> entry : store.readHeaders().entrySet()) {
      ChunkedPayload payload = entry.getValue().chunkedPayload();
      if (seen.containsAll(entry.getValue().covered())
          && (payload.chunkCount() == 0
              || !context.log().getStore().readChunk(payload.id(), 0).isEmpty())) {
        headers.put(entry.getKey(), entry.getValue());
      }
    }
    return headers;
  }

  /**
   * A merge does not add all of a partial office's surplus, so only its own changes show that it is
   * pending.
   */
  private boolean isRepeatedSurplus(SnapshotHeader header, VersionVector applied) {
    return context.route().get().getConfiguredTree().isPartial(officeId)
        && applied.containsAll(header.covered().filterOffice(officeId));
  }

  private static boolean isUseful(SnapshotHeader header, VersionVector applied) {
    return applied.containsAll(header.since()) && !applied.containsAll(header.covered());
  }

  /**
   * Returns whether a second large snapshot would have to follow {@code header}, with more rows
   * than the peer has received of it. A link that is often cut thus never loses more than is new.
   */
  private boolean isOutdated(
      SnapshotHeader header, VersionVector applied, Map<Long, Integer> chunkCounts)
      throws SQLException {
    VersionVector merged = header.covered().union(applied);
    if (!context.applied().hasRows() || merged.containsAll(context.log().getLogStart())) {
      return false;
    }
    ChunkedPayload payload = header.chunkedPayload();
    long receivedRowCount =
        header.rowCount()
            * chunkCounts.getOrDefault(payload.id(), 0)
            / Math.max(1, payload.chunkCount());
    return source.estimateSnapshotRowCount(merged, header.subscription())
        > Math.max(MIN_OUTDATING_ROW_COUNT, receivedRowCount);
  }

  /**
   * Returns less than {@code applied} if few more rows make the snapshot suitable for other
   * neighbors too.
   */
  private VersionVector widenForNeighbors(VersionVector applied, long rowCount)
      throws SQLException {
    VersionVector since = applied;
    for (int neighborId : context.getNeighborIds()) {
      VersionVector known = context.marks().get(neighborId).versionVector();
      VersionVector common = since.intersect(known);
      if (rowCount >= MIN_WIDENED_ROW_COUNT
          && !common.isEmpty()
          && !common.equals(since)
          && source.estimateSnapshotRowCount(common, Subscription.NONE)
              <= Math.sqrt(MAX_SHARED_GROWTH) * rowCount) {
        since = common;
      }
    }
    return since;
  }

  private void completeSnapshot(
      SnapshotStore store, GrowingSnapshot completed, SnapshotHeader header) throws SQLException {
    sent = sent.union(header.covered());
    for (Map.Entry<Integer, Subscriber> entry : completed.takeSubscribers().entrySet()) {
      store.assignSnapshot(entry.getKey(), header);
      entry.getValue().headerConsumer.accept(header);
    }
  }
}

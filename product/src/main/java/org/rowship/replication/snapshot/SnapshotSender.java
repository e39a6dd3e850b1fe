package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/**
 * Provides the snapshots that peers request, and keeps each until it is merged, so a transfer can
 * resume. One snapshot grows at a time, and peers that lack about the same rows share it. An office
 * that is receiving its first copy relays that to new neighbors.
 */
public final class SnapshotSender {
  /** A peer accepts a snapshot that is this much larger than its own would be. */
  private static final double MAX_SHARED_GROWTH = 1.2;

  private static final long MIN_WIDENED_ROW_COUNT = 50_000;

  /**
   * A peer's link.
   *
   * @param headerConsumer gets a large snapshot several times while it is incomplete
   * @param abortAction runs if the snapshot will not be completed
   */
  public record Subscriber(Consumer<SnapshotHeader> headerConsumer, Runnable abortAction) {}

  private final int officeId;
  private final TransferContext context;
  private final SnapshotSource source;
  private final GrowingSnapshot growing = new GrowingSnapshot();

  /** Is held while a snapshot grows, and for each write of the {@link SnapshotStore}. */
  private final Lock lock = new ReentrantLock();

  private volatile boolean isRelaying;
  private volatile VersionVector sent = VersionVector.EMPTY;

  public SnapshotSender(TransferContext context, SnapshotSource source) {
    officeId = context.officeId();
    this.context = context;
    this.source = source;
  }

  /** Returns whether a peer without rows can get a snapshot although this office has none yet. */
  public boolean isRelaying() {
    return isRelaying;
  }

  /**
   * Passes to {@code subscriber}, on another thread, a snapshot for a peer that has {@code
   * applied}.
   */
  public void prepareSnapshot(int peerId, VersionVector applied, Subscriber subscriber) {
    context
        .tasks()
        .start("snapshot-builder-" + peerId, () -> provideSnapshot(peerId, applied, subscriber));
  }

  /** Returns what the complete snapshots of this session cover, which can be uncaptured. */
  public VersionVector getSentVersionVector() {
    return sent;
  }

  /** Returns the number of replicated rows, from the server's statistics. */
  public long estimateRowCount() throws SQLException {
    return source.estimateTableRowCount();
  }

  /** Returns the number of links to the farthest office that is reached through {@code peerId}. */
  public int countHops(int peerId) {
    Topology topology = context.topology().get();
    Set<Integer> visitedIds = new HashSet<>(List.of(officeId, peerId));
    int hopCount = 0;
    for (List<Integer> level = List.of(peerId); !level.isEmpty(); hopCount++) {
      level =
          level.stream()
              .flatMap(id -> topology.getNeighborIds(id).stream())
              .filter(visitedIds::add)
              .toList();
    }
    return hopCount;
  }

  /** Deletes the snapshots that are merged, or whose receiver is no longer a neighbor. */
  public void deleteFinishedSnapshots(SnapshotStore store) throws SQLException {
    if (context.applied().hasRows() && lock.tryLock()) {
      try {
        for (Map.Entry<Integer, SnapshotHeader> entry : store.readHeaders().entrySet()) {
          if (!context.getNeighborIds().contains(entry.getKey())
              || context
                  .marks()
                  .get(entry.getKey())
                  .versionVector()
                  .containsAll(entry.getValue().covered())) {
            store.deleteEntry(entry.getKey());
          }
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** Relays this office's first copy while it arrives. */
  void relayFirstCopy(IncomingSnapshot snapshot) throws SQLException, InterruptedException {
    lock.lockInterruptibly();
    try {
      isRelaying = true;
      SnapshotHeader prefix = snapshot.getLoggedPrefix();
      for (; !prefix.isComplete() && !snapshot.isAbandoned(); prefix = snapshot.getLoggedPrefix()) {
        growing.publishHeader(prefix);
        Thread.sleep(100);
      }
      SnapshotHeader last = prefix;
      isRelaying = last.isComplete();
      if (last.isComplete()) {
        source.updateStore(
            store -> {
              store.assignSnapshot(officeId, last);
              completeSnapshot(store, last);
            });
      } else {
        growing.takeSubscribers().values().forEach(subscriber -> subscriber.abortAction.run());
      }
    } finally {
      lock.unlock();
    }
  }

  private void provideSnapshot(int peerId, VersionVector applied, Subscriber subscriber)
      throws SQLException, InterruptedException {
    long rowCount = applied.isEmpty() ? 0 : source.estimateSnapshotRowCount(applied);
    Predicate<SnapshotHeader> isSuitable =
        header ->
            isUseful(header, applied)
                && header.covered().union(applied).containsAll(context.log().getLogStart())
                && (header.since().equals(applied)
                    || header.estimatedRowCount() <= MAX_SHARED_GROWTH * rowCount);
    while (!lock.tryLock(50, TimeUnit.MILLISECONDS)) {
      if (growing.trySubscribe(peerId, subscriber, isSuitable)) {
        return;
      }
    }
    try (SnapshotSource.Session session = source.openSession()) {
      SnapshotStore store = session.getStore();
      Map<Integer, SnapshotHeader> headers = store.readHeaders();
      Optional<SnapshotHeader> stored =
          Stream.concat(
                  Stream.ofNullable(headers.get(peerId))
                      .filter(header -> isUseful(header, applied)),
                  headers.values().stream().filter(isSuitable))
              .findFirst();
      if (stored.isEmpty() && !context.applied().hasRows()) {
        subscriber.abortAction.run();
        return;
      }
      growing.subscribe(peerId, subscriber);
      completeSnapshot(
          store,
          stored.isPresent()
              ? stored.get()
              : session.buildSnapshot(
                  widenForNeighbors(applied, rowCount), growing::publishHeader));
    } finally {
      lock.unlock();
    }
  }

  private static boolean isUseful(SnapshotHeader header, VersionVector applied) {
    return applied.containsAll(header.since()) && !applied.containsAll(header.covered());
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
      VersionVector common = since.subtract(since.subtract(known));
      if (rowCount >= MIN_WIDENED_ROW_COUNT
          && !common.isEmpty()
          && !common.equals(since)
          && source.estimateSnapshotRowCount(common) <= Math.sqrt(MAX_SHARED_GROWTH) * rowCount) {
        since = common;
      }
    }
    return since;
  }

  private void completeSnapshot(SnapshotStore store, SnapshotHeader header) throws SQLException {
    sent = sent.union(header.covered());
    for (Map.Entry<Integer, Subscriber> entry : growing.takeSubscribers().entrySet()) {
      store.assignSnapshot(entry.getKey(), header);
      entry.getValue().headerConsumer.accept(header);
    }
  }
}

package org.rowship.replication.snapshot;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;

/**
 * A snapshot that is being built or relayed, and the peers that receive it meanwhile. Thread-safe.
 */
final class GrowingSnapshot {
  private final Map<Integer, SnapshotSender.Subscriber> subscribers = new HashMap<>();
  private @Nullable SnapshotHeader header;

  /** Subscribes before the first header. */
  synchronized void subscribe(int peerId, SnapshotSender.Subscriber subscriber) {
    subscribers.put(peerId, subscriber);
  }

  /** Subscribes if a snapshot is growing that satisfies {@code isSuitable}. */
  synchronized boolean trySubscribe(
      int peerId, SnapshotSender.Subscriber subscriber, Predicate<SnapshotHeader> isSuitable) {
    if (header == null || !isSuitable.test(header)) {
      return false;
    }
    subscribers.put(peerId, subscriber);
    subscriber.headerConsumer().accept(header);
    return true;
  }

  synchronized void publishHeader(SnapshotHeader latest) {
    header = latest;
    subscribers.values().forEach(subscriber -> subscriber.headerConsumer().accept(latest));
  }

  /** Ends this snapshot, and returns its subscribers by their IDs. */
  synchronized Map<Integer, SnapshotSender.Subscriber> takeSubscribers() {
    Map<Integer, SnapshotSender.Subscriber> result = new HashMap<>(subscribers);
    subscribers.clear();
    header = null;
    return result;
  }
}

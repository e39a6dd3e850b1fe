package org.rowship.ship;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.SendWindow;

/**
 * Advances a peer's mark behind its shipper. Retention deletes up to the mark, so it covers only
 * what the peer has both acknowledged and flushed.
 */
final class MarkTracker {
  private static final long CHECKPOINT_INTERVAL_NANOS = 100_000_000;

  private record Checkpoint(Mark mark, long frameCount) {}

  private final Peer peer;
  private final Consumer<Mark> markSetter;
  private long checkpointAtNanos = System.nanoTime();
  private @Nullable Checkpoint unacknowledged;
  private @Nullable Mark unflushed;
  private Knowledge flushed = Knowledge.EMPTY;

  MarkTracker(Peer peer, Consumer<Mark> markSetter) {
    this.peer = peer;
    this.markSetter = markSetter;
  }

  void recordFlushed(Knowledge addition) {
    flushed = flushed.union(addition);
  }

  void update(Shipper shipper, SendWindow window) {
    if (unacknowledged == null && System.nanoTime() - checkpointAtNanos >= 0) {
      checkpointAtNanos = System.nanoTime() + CHECKPOINT_INTERVAL_NANOS;
      unacknowledged = new Checkpoint(shipper.getMark(), window.getSentFrameCount());
    }
    if (unacknowledged == null
        || unacknowledged.frameCount() > window.getAcknowledgedFrameCount()) {
      return;
    }
    peer.acknowledged = unacknowledged.mark();
    if (unflushed == null) {
      unflushed = unacknowledged.mark();
    }
    unacknowledged = null;
    if (flushed.containsAll(unflushed.knowledge())) {
      markSetter.accept(unflushed);
      unflushed = null;
    }
  }
}

package org.rowship.replication.ship;

import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.SendWindow;
import org.rowship.core.version.VersionVector;

/**
 * Resumes from a peer's mark, and advances it behind the shipper. Retention deletes up to the mark,
 * so it covers only what the peer has both acknowledged and flushed.
 */
final class MarkTracker {
  private static final long CHECKPOINT_INTERVAL_NANOS = 100_000_000;

  private record Checkpoint(Mark mark, long frameCount) {}

  private final Peer peer;
  private final int peerId;
  private final LocalOffice local;
  private long checkpointAtNanos;
  private @Nullable Checkpoint unacknowledged;
  private @Nullable Mark unflushed;
  private VersionVector flushed = VersionVector.EMPTY;

  MarkTracker(LocalOffice local, int peerId, Peer peer) {
    this.local = local;
    this.peerId = peerId;
    this.peer = peer;
    checkpointAtNanos = local.ticker().read();
  }

  /**
   * Returns where to resume for a peer that has sent {@code hello}, and removes from its mark what
   * it lacks.
   */
  Mark resumeMark(Message.Hello hello) {
    VersionVector logged = local.log().getLogged();
    // The peer has its current origin's changes, even those that it must capture again after a
    // crash.
    VersionVector stated = hello.logged().union(logged.filterOrigin(hello.origin()));
    Mark mark = local.marks().get(peerId);
    Mark resumePoint = mark.getResumePoint(stated);
    // The peer can still refuse this office's hello, and the next handshake then starts from this
    // mark. So only the peer's first acknowledgement adds to it.
    local
        .marks()
        .resetMark(peerId, resumePoint.withVersionVector(stated.intersect(mark.versionVector())));
    Mark advanced = local.log().skipKnownEntries(resumePoint);
    peer.acknowledged = advanced;
    return advanced;
  }

  void recordFlushed(VersionVector stated) {
    flushed = stated;
  }

  void advanceMark(Shipper shipper, SendWindow window) {
    if (unacknowledged == null && local.ticker().read() - checkpointAtNanos >= 0) {
      checkpointAtNanos = local.ticker().read() + CHECKPOINT_INTERVAL_NANOS;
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
    if (flushed.containsAll(unflushed.versionVector())) {
      local.marks().set(peerId, unflushed);
      unflushed = null;
    }
  }
}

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
   * Returns where to resume for a peer that has sent {@code hello}, and resets its mark to that.
   */
  Mark resumeMark(Message.Hello hello) {
    VersionVector logged = local.log().getLogged();
    // The peer has its current origin's changes, even those that it must capture again after a
    // crash.
    VersionVector stated = hello.logged().union(logged.filterOrigin(hello.origin()));
    Mark resumePoint = local.marks().get(peerId).getResumePoint(stated);
    // The peer can still dispute the changes that this office has made or relays, which are then
    // checked against the old mark. The peer's first acknowledgement replaces that mark.
    VersionVector disputable =
        stated
            .filterOffices(officeId -> officeId != peerId)
            .subtract(local.marks().get(peerId).versionVector());
    local.marks().set(peerId, resumePoint.withVersionVector(stated.subtract(disputable)));
    peer.acknowledged = resumePoint;
    return resumePoint;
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

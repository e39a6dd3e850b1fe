package org.rowship.replication.snapshot;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.apply.ApplyTrial;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.SegmentLog;

/**
 * Takes snapshot transfers from one neighbor at a time, since one usually makes the others small or
 * unnecessary. Neighbors repeat their offers, and the parent's is preferred.
 *
 * <p>Idle, then receiving once an offer is accepted, then also merging from the first header on,
 * then idle. After a closed link it takes offers again, unless all chunks are in the log. The merge
 * continues if the same snapshot follows.
 */
public final class SnapshotReceiver {
  private static final Duration PARENT_PREFERENCE = Duration.ofMillis(1500);

  private final TransferContext context;
  private final SnapshotSender sender;
  private final SnapshotTarget target;
  private final SegmentLog log;
  private final AppliedVersionVector applied;

  private int activePeerId = Office.NONE;
  private int incomingPeerId = Office.NONE;
  private long idleSinceNanos;
  private @Nullable IncomingSnapshot incoming;
  private SnapshotTarget.@Nullable RunningMerge merger;

  public SnapshotReceiver(TransferContext context, SnapshotSender sender, SnapshotTarget target) {
    this.context = context;
    this.sender = sender;
    this.target = target;
    log = context.log();
    applied = context.applied();
    idleSinceNanos = context.ticker().read();
  }

  public SnapshotTarget getTarget() {
    return target;
  }

  /** Returns whether to request the snapshot that a peer offers. */
  public synchronized boolean acceptOffer(int peerId, VersionVector withheld) {
    int parentId = context.topology().get().getParentId(context.officeId());
    boolean mayGoFirst =
        peerId == parentId
            || parentId == Office.NONE
            || context.ticker().read() - idleSinceNanos > PARENT_PREFERENCE.toNanos();
    if (activePeerId != Office.NONE
        || !mayGoFirst
        || (applied.hasRows() && log.getLogged().containsAll(withheld))) {
      return false;
    }
    activePeerId = peerId;
    return true;
  }

  /**
   * Records that the first {@code loggedChunkCount} chunks of a requested snapshot are in the log.
   */
  public synchronized void recordChunks(int peerId, SnapshotHeader header, int loggedChunkCount) {
    if (peerId != activePeerId || !applied.get().containsAll(header.since())) {
      return;
    }
    if (incoming != null && !incoming.isInterrupted()) {
      incoming.tryRecordChunks(header, loggedChunkCount);
      return;
    } else if (incoming != null
        && peerId == incomingPeerId
        && incoming.tryRecordChunks(header, loggedChunkCount)) {
      sender.startRelay(peerId, incoming);
      return;
    } else if (incoming != null) {
      incoming.abandon();
    }
    IncomingSnapshot started = new IncomingSnapshot(header, loggedChunkCount);
    incoming = started;
    incomingPeerId = peerId;
    sender.startRelay(peerId, started);
    merger = target.startMerge(peerId, started, () -> endMerge(started));
  }

  public synchronized void recordClosedLink(int peerId) {
    if (peerId != activePeerId) {
      return;
    } else if (incoming != null) {
      incoming.recordClosedLink();
    }
    if (incoming == null || incoming.isInterrupted()) {
      releasePeer();
    }
  }

  public synchronized @Nullable TransferProgress getProgress(int peerId) {
    if (peerId != activePeerId) {
      return null;
    }
    return merger == null ? TransferProgress.REQUESTED : merger.getProgress();
  }

  /** Returns what a snapshot covers that will be merged even if its sender is lost. */
  public synchronized VersionVector getUnmergedVersionVector() {
    return incoming != null && incoming.hasAllChunks()
        ? incoming.getHeader().covered()
        : VersionVector.EMPTY;
  }

  public synchronized @Nullable ApplyTrial createTrial() {
    return merger == null ? null : merger.createTrial();
  }

  /** Returns why the merge keeps failing, if it does. */
  public synchronized List<ChannelStatus> getFailures() {
    return Stream.ofNullable(merger == null ? null : merger.getFailure()).toList();
  }

  private synchronized void endMerge(IncomingSnapshot ended) {
    if (ended.equals(incoming)) {
      incoming = null;
      merger = null;
      if (!ended.isInterrupted()) {
        releasePeer();
      }
    }
  }

  private void releasePeer() {
    activePeerId = Office.NONE;
    idleSinceNanos = context.ticker().read();
  }
}

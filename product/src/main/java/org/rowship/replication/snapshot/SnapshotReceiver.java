package org.rowship.replication.snapshot;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.apply.ApplyDryRun;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.SegmentLog;

/**
 * Takes snapshot transfers from one neighbor at a time, since one usually makes the others small or
 * unnecessary. Neighbors repeat their offers, and the uplink's is preferred.
 *
 * <p>Idle, then receiving once an offer is accepted, then also merging from the first header on,
 * then idle. After a closed link it takes offers again, unless all chunks are in the log. The merge
 * continues if the same snapshot follows.
 *
 * <p>Beside a slow transfer, it also receives the snapshots that it does not make unnecessary. They
 * wait in the log, and a complete one is merged first.
 */
public final class SnapshotReceiver {
  private static final Duration UPLINK_PREFERENCE = Duration.ofMillis(1500);

  /** A transfer is slow if, this long after its start, it needs {@link #SLOW_SECONDS_LEFT} more. */
  private static final Duration RATE_MEASUREMENT_TIME = Duration.ofSeconds(10);

  private static final double SLOW_SECONDS_LEFT = 30;

  /** A requested snapshot. {@code header} is null until it arrives. */
  private record Transfer(VersionVector covered, @Nullable SnapshotHeader header, int chunkCount) {
    boolean hasAllChunks() {
      return header != null
          && header.isComplete()
          && chunkCount >= header.chunkedPayload().chunkCount();
    }
  }

  private final TransferContext context;
  private final SnapshotSender sender;
  private final SnapshotTarget target;
  private final SegmentLog log;
  private final AppliedVersionVector applied;

  private final Map<Integer, Transfer> queuedByPeer = new LinkedHashMap<>();

  private final Map<Integer, VersionVector> mergedSurplusByChildId = new HashMap<>();
  private Transfer activeTransfer = new Transfer(VersionVector.EMPTY, null, 0);

  private long activeSinceNanos;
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
    int uplinkId = context.route().get().getUplinkId();
    boolean mayGoFirst =
        peerId == uplinkId
            || uplinkId == Office.NONE
            || context.ticker().read() - idleSinceNanos > UPLINK_PREFERENCE.toNanos();
    if (peerId == activePeerId
        || queuedByPeer.containsKey(peerId)
        || !(activePeerId == Office.NONE ? mayGoFirst : mayQueueOffer(withheld))
        || (applied.hasRows() && log.getLogged().containsAll(withheld))) {
      return false;
    }
    queuedByPeer.put(peerId, new Transfer(withheld, null, 0));
    if (activePeerId == Office.NONE) {
      activateTransfer(peerId);
    }
    return true;
  }

  private boolean mayQueueOffer(VersionVector withheld) {
    if (!applied.hasRows()
        || context.ticker().read() - activeSinceNanos < RATE_MEASUREMENT_TIME.toNanos()
        || activeTransfer.hasAllChunks()
        || (incoming != null
            && !incoming.isInterrupted()
            && incoming.estimateSecondsLeft() < SLOW_SECONDS_LEFT)) {
      return false;
    }
    VersionVector missing = withheld.subtract(log.getLogged());
    VersionVector unrequested =
        queuedByPeer.values().stream()
            .map(Transfer::covered)
            .reduce(missing.subtract(activeTransfer.covered()), VersionVector::subtract);
    return unrequested.getCount() > missing.getCount() / 2;
  }

  /**
   * Takes the transfer of {@code peerId} from the queue, and starts its merge if it has a header.
   */
  private void activateTransfer(int peerId) {
    activePeerId = peerId;
    activeSinceNanos = context.ticker().read();
    activeTransfer = Objects.requireNonNull(queuedByPeer.remove(peerId));
    SnapshotHeader header = activeTransfer.header();
    if (header != null) {
      recordActiveChunks(peerId, header, activeTransfer.chunkCount());
    }
  }

  /**
   * Records that the first {@code loggedChunkCount} chunks of a requested snapshot are in the log.
   */
  public synchronized void recordChunks(int peerId, SnapshotHeader header, int loggedChunkCount) {
    if (!applied.get().containsAll(header.since())) {
      return;
    }
    Transfer latest = new Transfer(header.covered(), header, loggedChunkCount);
    if (peerId == activePeerId) {
      activeTransfer = latest;
      recordActiveChunks(peerId, header, loggedChunkCount);
    } else if (queuedByPeer.replace(peerId, latest) != null
        && latest.hasAllChunks()
        && !activeTransfer.hasAllChunks()) {
      // The slow transfer's merge and relay end as after a closed link, but its chunks keep
      // arriving.
      queuedByPeer.put(activePeerId, activeTransfer);
      if (incoming != null) {
        incoming.recordClosedLink();
      }
      activateTransfer(peerId);
    }
  }

  private void recordActiveChunks(int peerId, SnapshotHeader header, int loggedChunkCount) {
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
    IncomingSnapshot started = new IncomingSnapshot(header, loggedChunkCount, context.ticker());
    incoming = started;
    incomingPeerId = peerId;
    sender.startRelay(peerId, started);
    merger = target.startMerge(peerId, started, () -> endMerge(peerId, started));
  }

  public synchronized void recordClosedLink(int peerId) {
    if (peerId != activePeerId) {
      queuedByPeer.computeIfPresent(peerId, (id, queued) -> queued.hasAllChunks() ? queued : null);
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
      return queuedByPeer.containsKey(peerId) ? TransferProgress.REQUESTED : null;
    }
    return merger == null ? TransferProgress.REQUESTED : merger.getProgress();
  }

  /** Returns what a snapshot covers that will be merged even if its sender is lost. */
  public synchronized VersionVector getUnmergedVersionVector() {
    return queuedByPeer.values().stream()
        .filter(Transfer::hasAllChunks)
        .map(Transfer::covered)
        .reduce(
            incoming != null && incoming.hasAllChunks()
                ? incoming.getHeader().covered()
                : VersionVector.EMPTY,
            VersionVector::union);
  }

  public synchronized @Nullable ApplyDryRun createDryRun() {
    return merger == null ? null : merger.createDryRun();
  }

  /** Returns why the merge keeps failing, if it does. */
  public synchronized List<ChannelStatus> getFailures() {
    return Stream.ofNullable(merger == null ? null : merger.getFailure()).toList();
  }

  /**
   * Returns what the last merged snapshot of each partial child covered beyond the version vector.
   */
  public synchronized Map<Integer, VersionVector> getMergedSurpluses() {
    return Map.copyOf(
        Maps.transformValues(mergedSurplusByChildId, covered -> covered.subtract(applied.get())));
  }

  private synchronized void endMerge(int peerId, IncomingSnapshot ended) {
    if (ended.isMerged() && context.route().get().getConfiguredTree().isPartial(peerId)) {
      mergedSurplusByChildId.put(peerId, ended.getHeader().covered());
    }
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
    queuedByPeer.entrySet().stream()
        .max(Comparator.comparing(entry -> entry.getValue().hasAllChunks()))
        .map(Map.Entry::getKey)
        .ifPresent(this::activateTransfer);
  }
}

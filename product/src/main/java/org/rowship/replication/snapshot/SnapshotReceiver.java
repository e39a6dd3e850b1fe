package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotEstimate;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.apply.Applier;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.SegmentLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes snapshot transfers from one neighbor at a time, since one usually makes the others small or
 * unnecessary. Neighbors repeat their offers, and the parent's is preferred.
 *
 * <p>Idle, then receiving once an offer is accepted, then also merging when {@link
 * IncomingSnapshot} allows it, then idle. A closed link ends the transfer, unless all chunks are in
 * the log.
 */
public final class SnapshotReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);
  private static final Duration PARENT_PREFERENCE = Duration.ofMillis(1500);
  static final long LARGE_SNAPSHOT_ROW_COUNT = 100_000;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final SegmentLog log;
  private final AppliedVersionVector applied;
  private final Applier applier;
  private final Repacker repacker;
  private final IntSupplier parentId;
  private final TaskGroup tasks;

  private int activePeerId = Office.NONE;
  private long idleSinceNanos = System.nanoTime();
  private @Nullable IncomingSnapshot incoming;
  private @Nullable SnapshotMerge merge;
  private volatile @Nullable ChannelStatus failure;

  public SnapshotReceiver(
      SegmentLog log,
      AppliedVersionVector applied,
      Applier applier,
      Repacker repacker,
      IntSupplier parentId,
      TaskGroup tasks) {
    this.log = log;
    this.applied = applied;
    this.applier = applier;
    this.repacker = repacker;
    this.parentId = parentId;
    this.tasks = tasks;
  }

  /** Returns whether to request the state that a peer offers. */
  public synchronized boolean acceptOffer(int peerId, VersionVector withheld) {
    boolean mayGoFirst =
        peerId == parentId.getAsInt()
            || parentId.getAsInt() == Office.NONE
            || System.nanoTime() - idleSinceNanos > PARENT_PREFERENCE.toNanos();
    if (activePeerId != Office.NONE
        || !mayGoFirst
        || (applied.hasRows() && log.getLogged().containsAll(withheld))) {
      return false;
    }
    activePeerId = peerId;
    return true;
  }

  /** Records that the first {@code loggedChunkCount} parts of a requested state are in the log. */
  public synchronized void recordChunks(int peerId, SnapshotHeader state, int loggedChunkCount) {
    if (peerId != activePeerId || !applied.get().containsAll(state.since())) {
      return;
    }
    if (incoming != null) {
      incoming.recordChunks(state, loggedChunkCount);
      return;
    }
    IncomingSnapshot started = new IncomingSnapshot(state, loggedChunkCount);
    SnapshotMerge job = new SnapshotMerge(started, peerId, log, !applied.hasRows());
    incoming = started;
    merge = job;
    tasks.start("state-merge", () -> runMerge(peerId, started, job));
  }

  public synchronized void recordClosedLink(int peerId) {
    if (peerId == activePeerId && incoming == null) {
      reset();
    } else if (peerId == activePeerId && incoming != null) {
      incoming.recordClosedLink();
    }
  }

  public synchronized @Nullable TransferProgress getProgress(int peerId) {
    if (peerId != activePeerId) {
      return null;
    }
    if (incoming == null) {
      return new TransferProgress(0, 0, 0, 0);
    }
    SnapshotHeader header = incoming.getHeader();
    long totalBytes = header.getExpectedByteCount();
    return new TransferProgress(
        totalBytes,
        Math.min(totalBytes, incoming.getByteCount()),
        header.getExpectedRowCount(),
        merge == null ? 0 : merge.getMergedRowCount());
  }

  /** Takes an auto-commit connection. */
  public void restoreFillfactors(Connection connection) {
    repacker.restoreFillfactors(connection);
  }

  /** Returns why the merge keeps failing, if it does. */
  public List<ChannelStatus> getFailures() {
    ChannelStatus status = failure;
    return status == null ? List.of() : List.of(status);
  }

  private void runMerge(int peerId, IncomingSnapshot state, SnapshotMerge job)
      throws InterruptedException {
    SnapshotEstimate estimate = state.getHeader().estimate();
    if (!estimate.sample().isEmpty()) {
      repacker.repackTables(estimate, state::isAbandoned);
    }
    Instant startedAt = null;
    for (int failureCount = 0; state.awaitMergeable(); ) {
      startedAt = failureCount == 0 || startedAt == null ? Instant.now() : startedAt;
      try {
        applier.runExclusively(job).get();
        applied.setHasRows();
        log.raiseLogStart(job.getLogStartAddition());
        LOG.info(
            "merged a state transfer from office {} in {} ms",
            peerId,
            Duration.between(startedAt, Instant.now()).toMillis());
        break;
      } catch (ExecutionException e) {
        if (e.getCause() instanceof IncomingSnapshot.StalledException stall) {
          LOG.info("office {}: {}; the merge waits for all parts", peerId, stall.getMessage());
          continue;
        }
        String cause = "merging its state transfer failed: " + String.valueOf(e.getCause());
        if (failureCount++ == 0) {
          LOG.warn("office {}: {}; retrying", peerId, cause);
        }
        failure = new ChannelStatus(peerId, startedAt, cause);
        Thread.sleep(RETRY_DELAY.toMillis());
      }
    }
    reset();
  }

  private synchronized void reset() {
    activePeerId = Office.NONE;
    idleSinceNanos = System.nanoTime();
    incoming = null;
    merge = null;
    failure = null;
  }
}

package org.rowship.transfer;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.rowship.apply.Applier;
import org.rowship.apply.LaneStatus;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.Parcel;
import org.rowship.core.segment.StateHeader;
import org.rowship.core.topology.Office;
import org.rowship.log.AppliedKnowledge;
import org.rowship.log.SegmentLog;
import org.rowship.ship.PeerStatus.TransferProgress;
import org.rowship.task.TaskGroup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes state transfers from one neighbor at a time, since one usually makes the others small or
 * unnecessary. Neighbors repeat their offers, and the parent's is preferred.
 *
 * <p>Idle, then receiving once an offer is accepted, then merging once all parts are durable, then
 * idle. A closed link ends receiving, but not merging.
 */
public final class StateReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(StateReceiver.class);
  private static final Duration PARENT_PREFERENCE = Duration.ofMillis(1500);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final SegmentLog log;
  private final AppliedKnowledge applied;
  private final Applier applier;
  private final IntSupplier parentId;
  private final TaskGroup tasks;

  private int activePeerId = Office.NONE;
  private long idleSinceNanos = System.nanoTime();
  private @Nullable StateHeader header;
  private int partCount;
  private @Nullable StateMerge merge;
  private volatile @Nullable LaneStatus failure;

  public StateReceiver(
      SegmentLog log,
      AppliedKnowledge applied,
      Applier applier,
      IntSupplier parentId,
      TaskGroup tasks) {
    this.log = log;
    this.applied = applied;
    this.applier = applier;
    this.parentId = parentId;
    this.tasks = tasks;
  }

  /** Returns whether to request the state that a peer offers. */
  public synchronized boolean acceptOffer(int peerId, Knowledge withheld) {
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

  /** Records that the first {@code durablePartCount} parts of a requested state are durable. */
  public synchronized void recordParts(int peerId, StateHeader state, int durablePartCount) {
    if (peerId != activePeerId || merge != null || !applied.get().containsAll(state.since())) {
      return;
    }
    header = state;
    partCount = durablePartCount;
    if (partCount >= state.parcel().partCount()) {
      StateMerge job = new StateMerge(state, peerId, log, !applied.hasRows());
      merge = job;
      tasks.start("state-merge", () -> runMerge(peerId, job));
    }
  }

  public synchronized void recordClosedLink(int peerId) {
    if (peerId == activePeerId && merge == null) {
      reset();
    }
  }

  public synchronized @Nullable TransferProgress getProgress(int peerId) {
    if (peerId != activePeerId) {
      return null;
    }
    if (header == null) {
      return new TransferProgress(0, 0, 0, 0);
    }
    long totalBytes = header.parcel().byteCount();
    return new TransferProgress(
        totalBytes,
        Math.min(totalBytes, (long) partCount * Parcel.PART_BYTES),
        header.rowCount(),
        merge == null ? 0 : merge.getMergedRowCount());
  }

  /** Returns why the merge keeps failing, if it does. */
  public List<LaneStatus> getFailures() {
    LaneStatus status = failure;
    return status == null ? List.of() : List.of(status);
  }

  private void runMerge(int peerId, StateMerge job) throws InterruptedException {
    Instant startedAt = Instant.now();
    for (int failureCount = 0; ; failureCount++) {
      try {
        applier.runExclusively(job, failureCount).get();
        break;
      } catch (ExecutionException e) {
        String cause = "merging its state transfer failed: " + String.valueOf(e.getCause());
        if (failureCount == 0) {
          LOG.warn("office {}: {}; retrying", peerId, cause);
        }
        failure = new LaneStatus(peerId, startedAt, cause);
        Thread.sleep(RETRY_DELAY.toMillis());
      }
    }
    applied.setHasRows();
    log.raiseFloor(job.getFloorAddition());
    LOG.info(
        "merged a state transfer from office {} in {} ms",
        peerId,
        Duration.between(startedAt, Instant.now()).toMillis());
    reset();
  }

  private synchronized void reset() {
    activePeerId = Office.NONE;
    idleSinceNanos = System.nanoTime();
    header = null;
    merge = null;
    failure = null;
  }
}

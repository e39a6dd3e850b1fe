package org.rowship.replication.apply;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.KeyHashes;
import org.rowship.core.change.RowEdit;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.store.CommitLock;

/**
 * Orders one batch after the earlier ones that are still running. Keys that none of them has are
 * released at once, and the others as those batches end. The commit follows that of each earlier
 * batch in the same channel, so a reader sees a prefix of each channel.
 */
final class BatchOrder implements ApplyPipeline.RowOrder {
  /** Fewer edits are not worth an additional statement. */
  private static final int MIN_RELEASED_EDIT_COUNT = 32;

  /**
   * Writing ahead stops at the first shared key whose updates cannot be queued, so it starts when
   * only this many batches precede.
   */
  private static final int MAX_WRITE_AHEAD_DISTANCE = 2;

  /**
   * A batch that must end before this one commits, and the indexes of the edits that wait for it.
   */
  private record Blocker(BatchOrder batch, BitSet sharedEdits) {}

  private final ScheduledBatch scheduled;
  private final CountDownLatch keysPublished = new CountDownLatch(1);
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile KeyHashes keys = KeyHashes.EMPTY;
  private volatile @Nullable CommitLock commitLock;
  private volatile double lockTableShare;
  private volatile boolean isCommitted;
  private List<BatchOrder> predecessors;

  BatchOrder(ScheduledBatch scheduled, List<BatchOrder> predecessors) {
    this.scheduled = scheduled;
    this.predecessors = predecessors;
    if (scheduled.isStreamed()) {
      keysPublished.countDown();
    }
  }

  /** Lets the channel's next batch write ahead. It must precede {@link #releaseEdits}. */
  void setCommitLock(CommitLock lock) {
    commitLock = lock;
  }

  /**
   * Sets the share of PostgreSQL's lock table that the batch's tables can take. It must precede
   * {@link #releaseEdits}, which writes nothing until the earlier batches leave that much.
   */
  void setLockTableShare(double share) {
    lockTableShare = share;
  }

  /** Waits for every earlier batch, as a batch whose keys are unknown must. */
  void awaitPredecessors() throws SQLException, InterruptedException {
    for (BatchOrder predecessor : predecessors) {
      awaitPredecessor(predecessor);
    }
  }

  /**
   * With skewed keys, the edits after the last blocker are the channel's serial work, so they are
   * as few as possible.
   */
  @Override
  public void releaseEdits(
      List<RowEdit> edits,
      ApplyPipeline.EditWriter writer,
      ApplyPipeline.@Nullable EarlyWriter earlyWriter)
      throws SQLException, InterruptedException {
    keys = new KeyHashes(edits);
    keysPublished.countDown();
    List<BatchOrder> earlier = predecessors;
    List<Blocker> blockers = findBlockers(edits);
    awaitLockTableSpace(earlier);
    if (scheduled.getLockPolicy().isQueued()) {
      // The LockMonitor cannot see these unlimited waits, so they precede the first row lock.
      for (Blocker blocker : blockers) {
        awaitPredecessor(blocker.batch());
      }
    }
    BitSet pending = new BitSet(edits.size());
    pending.set(0, edits.size());
    int minEditCount = 1;
    boolean hasWrittenAhead = false;
    for (int index = 0; index < blockers.size(); index++) {
      BatchOrder next = blockers.get(index).batch();
      if (!next.hasEnded()) {
        List<Blocker> remaining = blockers.subList(index, blockers.size());
        BitSet ready = (BitSet) pending.clone();
        remaining.forEach(blocker -> ready.andNot(blocker.sharedEdits()));
        List<RowEdit> queueable =
            hasWrittenAhead || earlyWriter == null
                ? List.of()
                : selectQueueable(edits, remaining, earlyWriter);
        boolean writesAhead =
            !hasWrittenAhead
                && (remaining.size() <= MAX_WRITE_AHEAD_DISTANCE
                    || ready.cardinality() + queueable.size() == pending.cardinality());
        if (ready.cardinality() >= minEditCount || (writesAhead && earlyWriter != null)) {
          writer.writeEdits(selectEdits(edits, ready));
          pending.andNot(ready);
          minEditCount = MIN_RELEASED_EDIT_COUNT;
        }
        if (writesAhead && earlyWriter != null) {
          writeAhead(blockers, earlyWriter, queueable);
          hasWrittenAhead = true;
        }
      }
      awaitPredecessor(next);
    }
    writer.writeEdits(selectEdits(edits, pending));
  }

  @Override
  public boolean isPipelined() {
    return commitLock != null;
  }

  void releaseSuccessors(boolean hasCommitted) {
    predecessors = List.of();
    isCommitted = hasCommitted;
    keysPublished.countDown();
    ended.countDown();
  }

  /** The channel's last batch commits only after the others, so its lock stands for them all. */
  private void writeAhead(
      List<Blocker> blockers, ApplyPipeline.EarlyWriter writer, List<RowEdit> queueable)
      throws SQLException {
    CommitLock lock = null;
    for (Blocker blocker : blockers) {
      lock = scheduled.sharesChannel(blocker.batch().scheduled) ? blocker.batch().commitLock : lock;
    }
    if (lock != null) {
      writer.writeAhead(lock, queueable);
    }
  }

  /** The lock that the triggers wait for orders only the batches of the same channel. */
  private List<RowEdit> selectQueueable(
      List<RowEdit> edits, List<Blocker> blockers, ApplyPipeline.EarlyWriter writer)
      throws SQLException {
    BitSet shared = new BitSet();
    BitSet sharedAcrossChannels = new BitSet();
    for (Blocker blocker : blockers) {
      (scheduled.sharesChannel(blocker.batch().scheduled) ? shared : sharedAcrossChannels)
          .or(blocker.sharedEdits());
    }
    shared.andNot(sharedAcrossChannels);
    List<RowEdit> queueable = new ArrayList<>();
    for (RowEdit edit : selectEdits(edits, shared)) {
      if (writer.canQueue(edit)) {
        queueable.add(edit);
      }
    }
    return queueable;
  }

  /** A batch that waits for an application's lock delays only others that may wait too. */
  private void awaitLockTableSpace(List<BatchOrder> earlier)
      throws SQLException, InterruptedException {
    double totalShare = lockTableShare;
    for (BatchOrder batch : Lists.reverse(earlier)) {
      if (lockTableShare > 0
          && batch.lockTableShare > 0
          && !batch.hasEnded()
          && (scheduled.getLockPolicy().isQueued()
              || !batch.scheduled.getLockPolicy().isQueued())) {
        totalShare += batch.lockTableShare;
        if (totalShare > 1) {
          awaitPredecessor(batch);
        }
      }
    }
  }

  private boolean hasEnded() {
    return ended.getCount() == 0;
  }

  private static List<RowEdit> selectEdits(List<RowEdit> edits, BitSet indexes) {
    List<RowEdit> selected = new ArrayList<>(indexes.cardinality());
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      selected.add(edits.get(index));
    }
    return selected;
  }

  private List<Blocker> findBlockers(List<RowEdit> edits) throws InterruptedException {
    List<Blocker> blockers = new ArrayList<>();
    for (BatchOrder predecessor : predecessors) {
      predecessor.keysPublished.await();
      BitSet sharedEdits =
          predecessor.hasEnded() ? new BitSet() : predecessor.keys.findMatches(edits);
      if (scheduled.dependsOn(predecessor.scheduled) || !sharedEdits.isEmpty()) {
        blockers.add(new Blocker(predecessor, sharedEdits));
      }
    }
    predecessors = List.of();
    return blockers;
  }

  private void awaitPredecessor(BatchOrder predecessor) throws SQLException, InterruptedException {
    // A batch that waits for an application's lock holds its rows like that application.
    if (predecessor.scheduled.getLockPolicy().isQueued()
        && !scheduled.getLockPolicy().isQueued()
        && !predecessor.ended.await(LockPolicy.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
      throw SqlStates.createLockTimeout(
          "lock timeout: another office's change of the same row waits for a lock");
    }
    predecessor.ended.await();
    if (!predecessor.isCommitted && scheduled.dependsOn(predecessor.scheduled)) {
      throw new RetryException("an earlier batch of the same channel rolled back");
    }
  }
}

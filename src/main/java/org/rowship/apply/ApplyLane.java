package org.rowship.apply;

import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.LanePosition;
import org.rowship.log.LaneCursor;
import org.rowship.log.LogEntry;

/** The applier's progress in one lane. Only the scheduler's thread changes it. */
final class ApplyLane {
  /** Failures are expected under contention, so fewer than this are not reported. */
  private static final int REPORTED_FAILURE_COUNT = 4;

  private final LaneCursor cursor;
  private LanePosition committedPosition;
  private int runningBatchCount;

  /** Set from a failure until the lane's other running batches have rolled back too. */
  private boolean isRewinding;

  private int failureCount;
  private int lockFailureCount;
  private long retryAtNanos = System.nanoTime();
  private volatile @Nullable LaneStatus blockedStatus;

  ApplyLane(LaneCursor cursor) {
    this.cursor = cursor;
    committedPosition = cursor.getPosition();
  }

  int getId() {
    return cursor.getLane();
  }

  LanePosition getCommittedPosition() {
    return committedPosition;
  }

  int getRunningBatchCount() {
    return runningBatchCount;
  }

  int getFailureCount() {
    return failureCount;
  }

  int getLockFailureCount() {
    return lockFailureCount;
  }

  @Nullable LaneStatus getBlockedStatus() {
    return blockedStatus;
  }

  /** Returns the number of changes that no batch has taken yet. */
  long getPendingRowCount() {
    return cursor.getLaneEnd().rowTotal() - cursor.getPosition().rowTotal();
  }

  /**
   * Returns the next entry that may start now, after skipping those that {@code applied} covers.
   */
  @Nullable LogEntry peek(Knowledge applied) throws SQLException {
    if (isRewinding
        || (failureCount > 0 && (runningBatchCount > 0 || System.nanoTime() - retryAtNanos < 0))) {
      return null;
    }
    LogEntry entry = cursor.peek();
    for (; entry != null && entry.segment().isCoveredBy(applied); entry = cursor.peek()) {
      cursor.advance();
    }
    if (runningBatchCount == 0) {
      committedPosition = cursor.getPosition();
      if (entry == null) {
        clearFailures();
      }
    }
    return entry;
  }

  /**
   * Moves entries to {@code batch} up to the limits, and at least one. Returns their image bytes.
   */
  long takeEntries(List<LogEntry> batch, long maxRowCount, long maxImageBytes) throws SQLException {
    long rowCount = 0;
    long imageBytes = 0;
    runningBatchCount++;
    for (LogEntry entry = cursor.peek();
        entry != null && rowCount < maxRowCount;
        entry = cursor.peek()) {
      if (rowCount > 0 && imageBytes + entry.segment().imageBytes() > maxImageBytes) {
        break;
      }
      batch.add(entry);
      cursor.advance();
      rowCount += Math.max(1, entry.segment().rowCount());
      imageBytes += entry.segment().imageBytes();
    }
    return imageBytes;
  }

  void recordCommit(LanePosition end) {
    if (end.position() > committedPosition.position()) {
      committedPosition = end;
    }
    if (!isRewinding) {
      clearFailures();
    }
    endBatch();
  }

  void recordFailure(String cause, boolean isLockFailure) {
    if (!isRewinding) {
      isRewinding = true;
      failureCount++;
      lockFailureCount += isLockFailure ? 1 : 0;
      retryAtNanos = System.nanoTime() + LockPolicy.getRetryDelay(failureCount).toNanos();
      if (failureCount >= REPORTED_FAILURE_COUNT) {
        LaneStatus previous = blockedStatus;
        blockedStatus =
            new LaneStatus(getId(), previous == null ? Instant.now() : previous.blockedAt(), cause);
      }
    }
    endBatch();
  }

  private void endBatch() {
    runningBatchCount--;
    if (isRewinding && runningBatchCount == 0) {
      isRewinding = false;
      cursor.seek(committedPosition);
    }
  }

  private void clearFailures() {
    failureCount = 0;
    lockFailureCount = 0;
    blockedStatus = null;
  }
}

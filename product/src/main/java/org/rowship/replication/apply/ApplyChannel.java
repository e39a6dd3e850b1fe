package org.rowship.replication.apply;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.LogEntry;

/** The applier's progress in one channel. Only the scheduler's thread changes it. */
final class ApplyChannel {
  /** Failures are expected under contention, so fewer than this are not reported. */
  private static final int REPORTED_FAILURE_COUNT = 4;

  private static final Duration REPORTED_WAIT = Duration.ofSeconds(5);

  private final ChannelCursor cursor;
  private final SegmentGate gate;
  private volatile @Nullable ChannelStatus gateStatus;
  private ChannelPosition committedPosition;
  private int runningBatchCount;

  /** Set from a failure until the channel's other running batches have rolled back too. */
  private boolean isRewinding;

  private int failureCount;
  private int lockFailureCount;
  private long retryAtNanos = System.nanoTime();
  private volatile @Nullable ChannelStatus blockedStatus;

  ApplyChannel(ChannelCursor cursor, SegmentGate gate) {
    this.gate = gate;
    this.cursor = cursor;
    committedPosition = cursor.getPosition();
  }

  int getId() {
    return cursor.getChannel();
  }

  ChannelPosition getCommittedPosition() {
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

  @Nullable ChannelStatus getBlockedStatus() {
    ChannelStatus wait = gateStatus;
    return wait != null && wait.blockedAt().plus(REPORTED_WAIT).isBefore(Instant.now())
        ? wait
        : blockedStatus;
  }

  /** Returns the number of changes that no batch has taken yet. */
  long getPendingRowCount() {
    return cursor.getChannelEnd().rowTotal() - cursor.getPosition().rowTotal();
  }

  /**
   * Returns the next entry that may start now, after skipping those that {@code applied} covers.
   */
  @Nullable LogEntry peek(VersionVector applied) throws SQLException {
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
    String cause = entry == null ? null : gate.findWaitCause(entry.segment(), applied);
    if (cause == null) {
      gateStatus = null;
      return entry;
    } else if (gateStatus == null) {
      gateStatus = new ChannelStatus(getId(), Instant.now(), cause);
    }
    return null;
  }

  /**
   * Moves entries to {@code batch} up to the limits, and at least one. Returns their image bytes.
   */
  long takeEntries(
      List<LogEntry> batch, VersionVector applied, long maxRowCount, long maxImageBytes)
      throws SQLException {
    long rowCount = 0;
    long imageBytes = 0;
    runningBatchCount++;
    for (LogEntry entry = cursor.peek();
        entry != null && rowCount < maxRowCount;
        entry = cursor.peek()) {
      if (rowCount > 0
          && (imageBytes + entry.segment().imageBytes() > maxImageBytes
              || gate.findWaitCause(entry.segment(), applied) != null)) {
        break;
      }
      batch.add(entry);
      cursor.advance();
      rowCount += Math.max(1, entry.segment().rowCount());
      imageBytes += entry.segment().imageBytes();
    }
    return imageBytes;
  }

  void recordCommit(ChannelPosition end) {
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
        ChannelStatus previous = blockedStatus;
        blockedStatus =
            new ChannelStatus(
                getId(), previous == null ? Instant.now() : previous.blockedAt(), cause);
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

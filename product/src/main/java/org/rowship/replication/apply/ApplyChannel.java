package org.rowship.replication.apply;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;

/** The scheduler's progress in one channel. */
final class ApplyChannel {
  /** Failures and waits are expected under contention, so shorter ones are not reported. */
  private static final Duration REPORTED_FAILURE_DURATION = Duration.ofMillis(200);

  private static final Duration REPORTED_GATE_DURATION = Duration.ofSeconds(5);

  /** A base that arrives in the same rounds of live traffic is applied within this time. */
  private static final Duration OVERDUE_GATE_DURATION = Duration.ofMillis(100);

  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(250);

  /** A migration stops the channel of each office that has run it first, usually for a moment. */
  private static final Duration REPORTED_MIGRATION_DURATION = Duration.ofSeconds(2);

  /** A change of the catalog cancels this delay. */
  private static final Duration MIGRATION_RETRY_DELAY = Duration.ofSeconds(30);

  /** Each failed attempt leaves dead rows and WAL, so a large batch is retried less often. */
  private static final long REWRITE_NANOS_PER_BYTE = 20;

  private static final Duration MAX_REWRITE_DELAY = Duration.ofMinutes(1);

  /** By then, the batches have shrunk to the rejected entry. */
  private static final int LOOKAHEAD_FAILURE_COUNT = 8;

  private static final Duration MIN_LOOKAHEAD_DELAY = Duration.ofSeconds(2);

  private final ChannelCursor cursor;
  private final SegmentGate gate;
  private final PartialEntries partialEntries;
  private @Nullable LogEntry readyEntry;
  private ChannelPosition committedPosition;
  private int runningBatchCount;

  /** Set from a failure until the channel's other running batches have rolled back too. */
  private boolean isRewinding;

  private int failureCount;
  private long retryAtNanos;
  private boolean awaitsDependencies;
  private boolean isLookaheadNext;
  private long lookaheadAtNanos;
  private @Nullable LockEscalation escalation;
  private ApplyScheduler.@Nullable Wait failureWait;
  private ApplyScheduler.@Nullable Wait gateWait;

  ApplyChannel(ChannelCursor cursor, SegmentGate gate, ChangeDeferrer deferrer) {
    this.cursor = cursor;
    this.gate = gate;
    partialEntries = new PartialEntries(cursor.getChannel(), deferrer);
    committedPosition = cursor.getPosition();
  }

  int getId() {
    return cursor.getChannel();
  }

  ChannelPosition getCommittedPosition() {
    return partialEntries.limitPosition(committedPosition);
  }

  boolean isRunning() {
    return runningBatchCount > 0;
  }

  /** Returns whether batches have taken all its entries, and none of them has failed. */
  boolean isCurrent() {
    return failureCount == 0 && cursor.isAtEnd();
  }

  int getFailureCount() {
    return failureCount;
  }

  /**
   * Returns whether the next batch should include later entries. If they correct a row that
   * violates a constraint, the batch's net effect is valid.
   */
  boolean isLookaheadNext() {
    return isLookaheadNext;
  }

  /** Returns whether its last batch had no other channel, and waits for its dependency vector. */
  boolean awaitsDependencies() {
    return awaitsDependencies;
  }

  boolean isFirstRetryDue(long nowNanos) {
    return failureCount == 1 && !awaitsDependencies && nowNanos - retryAtNanos >= 0;
  }

  LockPolicy getLockPolicy(LogEntry next, long nowNanos) {
    return (escalation == null ? new LockEscalation(nowNanos) : escalation)
        .getPolicy(ScheduledBatch.isStreamed(next.segment()));
  }

  ApplyScheduler.@Nullable Wait getReportedWait(long nowNanos) {
    if (isGateWaitAbove(REPORTED_GATE_DURATION, nowNanos)) {
      return gateWait;
    }
    return failureWait != null && isReported(failureWait, nowNanos)
        ? failureWait
        : partialEntries.getReportedWait(nowNanos);
  }

  private boolean isReported(ApplyScheduler.Wait wait, long nowNanos) {
    long waitNanos = nowNanos - wait.sinceNanos();
    return wait.needsMigration()
        ? waitNanos > REPORTED_MIGRATION_DURATION.toNanos()
        : failureCount > 1 && waitNanos > REPORTED_FAILURE_DURATION.toNanos();
  }

  /** Returns whether the channel can continue soon without a commit or a new log entry. */
  boolean needsPolling(long nowNanos) {
    return failureCount > 0
        || partialEntries.isPollPending()
        || (gateWait != null && !isGateWaitAbove(OVERDUE_GATE_DURATION.multipliedBy(2), nowNanos));
  }

  /** Returns the number of changes that no batch has taken yet. */
  long getPendingRowCount() {
    return cursor.getChannelEnd().rowTotal() - cursor.getPosition().rowTotal();
  }

  /**
   * Returns the next entry that may start now, after skipping those that {@code applied} covers.
   */
  @Nullable LogEntry peekEntry(VersionVector applied, long nowNanos) throws SQLException {
    if (isRewinding || (failureCount > 0 && (isRunning() || nowNanos - retryAtNanos < 0))) {
      return null;
    }
    return findEntry(applied, nowNanos);
  }

  /**
   * Like {@link #peekEntry}, for a batch with other channels. A failed channel has no such entry,
   * unless that batch ends its wait because it {@code followsDependencyVectors}.
   */
  @Nullable LogEntry peekSharedEntry(
      VersionVector applied, boolean followsDependencyVectors, long nowNanos) throws SQLException {
    if (isRewinding
        || (failureCount > 0
            && (isRunning() || !awaitsDependencies || !followsDependencyVectors))) {
      return null;
    }
    LogEntry entry = findEntry(applied, nowNanos);
    return entry == null
            || readyEntry != null
            || (failureCount > 0 && ScheduledBatch.isStreamed(entry.segment()))
        ? null
        : entry;
  }

  /** Returns the entry after one that was taken for the same batch, if it may start. */
  @Nullable LogEntry peekFollowingEntry(VersionVector applied) throws SQLException {
    LogEntry entry = partialEntries.peekEntry(cursor, applied, false);
    return entry == null || gate.findWaitCause(entry.segment(), applied) != null ? null : entry;
  }

  /** Consumes the entry that {@link #peekSharedEntry} or {@link #peekFollowingEntry} returned. */
  void takeEntry(boolean startsBatch) {
    runningBatchCount += startsBatch ? 1 : 0;
    cursor.advance();
  }

  private @Nullable LogEntry findEntry(VersionVector applied, long nowNanos) throws SQLException {
    readyEntry =
        isRunning() ? null : partialEntries.findReadyEntry(committedPosition, applied, nowNanos);
    if (readyEntry != null) {
      return readyEntry;
    }
    LogEntry entry =
        partialEntries.peekEntry(cursor, applied, isGateWaitAbove(OVERDUE_GATE_DURATION, nowNanos));
    while (entry != null && entry.segment().isCoveredBy(applied)) {
      cursor.advance();
      clearFailures();
      entry = partialEntries.peekEntry(cursor, applied, false);
    }
    if (!isRunning()) {
      committedPosition = cursor.getPosition();
    }
    String cause = entry == null ? null : gate.findWaitCause(entry.segment(), applied);
    gateWait =
        cause == null || cause.equals(SegmentGate.APPLYING)
            ? null
            : extendWait(gateWait, cause, /* needsMigration= */ false, nowNanos);
    return cause == null ? entry : null;
  }

  /** Returns entries up to the limits, starting with the one that {@link #peekEntry} returned. */
  List<LogEntry> takeEntries(VersionVector applied, long maxRowCount, long maxImageBytes)
      throws SQLException {
    List<LogEntry> entries = new ArrayList<>();
    long rowCount = 0;
    long imageBytes = 0;
    runningBatchCount++;
    if (readyEntry != null) {
      return List.of(readyEntry);
    }
    for (LogEntry entry;
        rowCount < maxRowCount
            && (entry = partialEntries.peekEntry(cursor, applied, false)) != null; ) {
      imageBytes += entry.segment().imageBytes();
      if (!entries.isEmpty()
          && (imageBytes > maxImageBytes || gate.findWaitCause(entry.segment(), applied) != null)) {
        break;
      }
      entries.add(entry);
      cursor.advance();
      rowCount += Math.max(1, entry.segment().rowCount());
    }
    return entries;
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

  void recordFailure(ScheduledBatch batch, ApplyFailure failure, long nowNanos) {
    LockPolicy policy = batch.getLockPolicy();
    if (!isRewinding) {
      boolean isShared = batch.getChannelEnds().size() > 1;
      if (isShared) {
        // The cause can be in another channel.
        clearFailures();
      }
      awaitsDependencies = failure.isDependencyWait() && !isShared;
      isRewinding = true;
      failureCount++;
      long delayNanos = TimeUnit.MILLISECONDS.toNanos(1L << Math.min(failureCount, 10));
      retryAtNanos =
          nowNanos + (failureCount == 1 ? 0 : Math.min(MAX_RETRY_DELAY.toNanos(), delayNanos));
      long rewriteNanos = failure.isPersistent() ? getRewriteDelayNanos(batch) : 0;
      if (failureCount == 1) {
        lookaheadAtNanos = nowNanos;
      } else if (isLookaheadNext) {
        lookaheadAtNanos = nowNanos + MIN_LOOKAHEAD_DELAY.toNanos() + rewriteNanos;
      } else {
        retryAtNanos += rewriteNanos;
      }
      // A larger batch shrinks first, because the migration can wait for its earlier entries.
      if (failure.needsMigration() && batch.getEntries().size() == 1) {
        retryAtNanos = nowNanos + MIGRATION_RETRY_DELAY.toNanos();
      }
      isLookaheadNext =
          failure.isInvalidRow()
              && failureCount >= LOOKAHEAD_FAILURE_COUNT
              && nowNanos - lookaheadAtNanos >= 0
              && getPendingRowCount() > 0;
      if (escalation == null) {
        escalation = new LockEscalation(policy.isQueued() ? policy.firstAttemptNanos() : nowNanos);
      }
      escalation.recordFailure(policy, failure);
      failureWait =
          extendWait(failureWait, failure.describeCause(), failure.needsMigration(), nowNanos);
    }
    endBatch();
  }

  void cancelRetryDelay(long nowNanos) {
    retryAtNanos = nowNanos;
  }

  private long getRewriteDelayNanos(ScheduledBatch batch) {
    return Math.min(
        MAX_REWRITE_DELAY.toNanos(),
        (batch.getImageBytes() * REWRITE_NANOS_PER_BYTE) << Math.min(failureCount, 8));
  }

  private boolean isGateWaitAbove(Duration duration, long nowNanos) {
    return gateWait != null && nowNanos - gateWait.sinceNanos() > duration.toNanos();
  }

  private ApplyScheduler.Wait extendWait(
      ApplyScheduler.@Nullable Wait wait, String cause, boolean needsMigration, long nowNanos) {
    return new ApplyScheduler.Wait(
        getId(), wait == null ? nowNanos : wait.sinceNanos(), cause, needsMigration);
  }

  private void endBatch() {
    runningBatchCount--;
    if (isRewinding && !isRunning()) {
      isRewinding = false;
      cursor.seek(committedPosition);
    }
  }

  private void clearFailures() {
    failureCount = 0;
    awaitsDependencies = false;
    isLookaheadNext = false;
    escalation = null;
    failureWait = null;
  }
}

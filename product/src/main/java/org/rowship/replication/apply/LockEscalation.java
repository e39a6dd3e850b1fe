package org.rowship.replication.apply;

import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.SqlStates;

/**
 * Chooses the {@link LockPolicy} for each attempt at the same changes.
 *
 * <p>A small batch tries the short timeout twice. Then it alternates between a queued attempt,
 * which steady local writers cannot starve, and a short one, with which the scheduler applies the
 * transactions before the blocked one. A large transaction always queues.
 *
 * <p>Apply is the victim of a deadlock, and then tries another write order. If none succeeds, the
 * application becomes the victim, as it could of a local statement.
 */
final class LockEscalation {
  private static final int MAX_DEADLOCK_COUNT = 24;

  /** A large transaction is reordered only within its chunks, and each attempt is costly. */
  private static final int MAX_LARGE_DEADLOCK_COUNT = 6;

  private final long firstAttemptNanos;

  private int lockFailureCount;
  private boolean wasRejected;

  /** Counts queued attempts, since the last one that timed out. */
  private int deadlockCount;

  LockEscalation(long nowNanos) {
    firstAttemptNanos = nowNanos;
  }

  boolean isQueued(boolean isLarge) {
    return isLarge || (lockFailureCount > 0 && lockFailureCount % 2 == 0);
  }

  LockPolicy getPolicy(boolean isLarge) {
    if (!isQueued(isLarge)) {
      return wasRejected ? LockPolicy.AFTER_REJECTION : LockPolicy.SHORT_TIMEOUT;
    }
    return new LockPolicy(
        true,
        firstAttemptNanos,
        deadlockCount,
        deadlockCount >= (isLarge ? MAX_LARGE_DEADLOCK_COUNT : MAX_DEADLOCK_COUNT),
        wasRejected);
  }

  void recordFailure(LockPolicy policy, ApplyFailure failure) {
    if (failure.kind() == ApplyFailure.Kind.OTHER) {
      wasRejected |=
          !SqlStates.isUniqueViolation(failure.cause())
              && !(failure.cause() instanceof RetryException);
      lockFailureCount = 0;
      deadlockCount = 0;
      return;
    }
    lockFailureCount++;
    if (policy.isQueued()) {

      deadlockCount = failure.kind() == ApplyFailure.Kind.DEADLOCK ? deadlockCount + 1 : 0;
    }
  }
}

package org.rowship.replication.apply;

import java.util.HashSet;
import java.util.Set;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.SqlStates;

/**
 * Chooses the {@link LockPolicy} for each attempt at the same changes.
 *
 * <p>A small batch tries the short timeout twice. Then it alternates between a queued attempt,
 * which steady local writers cannot starve, and a short one, with which the scheduler applies the
 * transactions before the blocked one. A large transaction always queues.
 *
 * <p>Apply is the victim of every deadlock. After one it reverses its write order. If both orders
 * keep deadlocking, no order of row locks can succeed without aborting an application, so it locks
 * the tables that it writes.
 */
final class LockEscalation {
  private static final int TABLE_LOCK_DEADLOCK_COUNT = 6;

  private final long firstAttemptNanos;
  private final Set<Integer> writtenTableIds = new HashSet<>();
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
        deadlockCount % 2 == 1,
        deadlockCount >= TABLE_LOCK_DEADLOCK_COUNT ? Set.copyOf(writtenTableIds) : Set.of(),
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
      writtenTableIds.addAll(failure.tableIds());
      // Behind one long transaction, a table lock would only stall the other writers too.
      deadlockCount = failure.kind() == ApplyFailure.Kind.DEADLOCK ? deadlockCount + 1 : 0;
    }
  }
}

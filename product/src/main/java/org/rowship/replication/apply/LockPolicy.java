package org.rowship.replication.apply;

import java.util.Set;

/**
 * How one apply transaction treats applications' locks.
 *
 * @param isQueued whether it keeps its position in a lock's queue, under the {@link LockMonitor};
 *     otherwise it rolls back after {@link #TIMEOUT_MILLIS}
 * @param firstAttemptNanos when these changes first met a lock, or first started if they are large
 * @param isReversed whether it writes tables and keys in descending order
 * @param lockedTableIds the tables whose writers it blocks before its first write
 * @param locksNewKeys whether it locks and reads a key before an insert, so that a row that loses
 *     never meets a constraint
 */
record LockPolicy(
    boolean isQueued,
    long firstAttemptNanos,
    boolean isReversed,
    Set<Integer> lockedTableIds,
    boolean locksNewKeys) {
  static final int TIMEOUT_MILLIS = 25;
  static final LockPolicy SHORT_TIMEOUT = new LockPolicy(false, 0, false, Set.of(), false);
  static final LockPolicy AFTER_REJECTION = new LockPolicy(false, 0, false, Set.of(), true);
}

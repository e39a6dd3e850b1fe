package org.rowship.replication.apply;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * How one apply transaction treats applications' locks.
 *
 * @param isQueued whether it keeps its position in a lock's queue, under the {@link LockMonitor};
 *     otherwise it rolls back after {@link #TIMEOUT_MILLIS}
 * @param firstAttemptNanos when these changes first met a lock, or first started if they are large
 * @param deadlockCount the deadlocks of the preceding attempts, which selects the write order
 * @param winsDeadlocks whether the application is the victim of a deadlock
 * @param locksNewKeys whether it locks and reads a key before an insert, so that a row that loses
 *     never meets a constraint
 */
record LockPolicy(
    boolean isQueued,
    long firstAttemptNanos,
    int deadlockCount,
    boolean winsDeadlocks,
    boolean locksNewKeys) {
  static final int TIMEOUT_MILLIS = 25;
  static final LockPolicy SHORT_TIMEOUT = new LockPolicy(false, 0, 0, false, false);
  static final LockPolicy AFTER_REJECTION = new LockPolicy(false, 0, 0, false, true);

  /** Returns the order of this attempt: ascending, then descending, then another each time. */
  <T> List<T> reorderRows(List<T> ascending) {
    if (deadlockCount <= 1) {
      return deadlockCount == 0 ? ascending : Lists.reverse(ascending);
    }
    List<T> shuffled = new ArrayList<>(ascending);
    Collections.shuffle(shuffled, new Random(deadlockCount * 0x9E3779B97F4A7C15L));
    return shuffled;
  }
}

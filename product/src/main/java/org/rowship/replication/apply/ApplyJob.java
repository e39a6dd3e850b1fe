package org.rowship.replication.apply;

import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import org.rowship.core.change.Change;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.store.Arrival;

/** The work of one apply transaction. */
public interface ApplyJob {
  /** Returns what the office knows in addition once the transaction commits. */
  VersionVector getVersionVector();

  /** Returns what the origins of the changes had applied. */
  default DependencyVector getDependencyVector() {
    return DependencyVector.EMPTY;
  }

  /** Returns whether the job sets its own lock timeouts, so that no wait of it is cancelled. */
  default boolean managesLocks() {
    return false;
  }

  /** Returns whether {@link LockPolicy#locksNewKeys} holds from the first attempt. */
  default boolean locksNewKeys() {
    return false;
  }

  /** See {@link ApplyChannel#isLookaheadNext}. */
  default boolean isLookahead() {
    return false;
  }

  /** See {@link ScheduledBatch.Ordering}. */
  default boolean hasCycle() {
    return false;
  }

  /** Waits for each earlier job that {@link #apply} could wait for. */
  default void awaitPredecessors() throws SQLException, InterruptedException {}

  Arrival getArrival(Change change);

  void apply(ApplyTransaction transaction)
      throws SQLException, InterruptedException, ExecutionException;
}

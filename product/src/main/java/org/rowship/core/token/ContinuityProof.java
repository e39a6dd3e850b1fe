package org.rowship.core.token;

import com.google.common.collect.Comparators;
import java.util.function.Supplier;
import org.rowship.core.version.VersionVector;

/**
 * What an agent process remembers across restarts of its database. Each change that left the office
 * passed through the agent, so a database that has all that the agent has seen lacks no release and
 * no edit that another office can have. Thread-safe.
 */
public final class ContinuityProof {
  private VersionVector seen = VersionVector.EMPTY;
  private Supplier<VersionVector> sessionChanges = () -> VersionVector.EMPTY;
  private ResumptionState reachedState = ResumptionState.SUSPENDED;
  private boolean isRetired;

  /**
   * Ends the previous database session, whose links must be closed.
   *
   * @param changes returns what the new session has logged or applied
   */
  public synchronized void startSession(Supplier<VersionVector> changes) {
    seen = seen.union(sessionChanges.get());
    sessionChanges = changes;
  }

  public synchronized void recordState(ResumptionState state) {
    reachedState = Comparators.max(reachedState, state);
  }

  /**
   * A retirement is no replicated change here, so an old disk could have all changes without it.
   */
  public synchronized void recordRetirement() {
    isRetired = true;
  }

  /** Returns the state that the earlier sessions prove for the current one. */
  public synchronized ResumptionState getProvenState(int officeId, VersionVector applied) {
    return !isRetired
            && applied.containsAll(seen.filterOffice(officeId))
            && sessionChanges.get().containsAll(seen)
        ? reachedState
        : ResumptionState.SUSPENDED;
  }
}

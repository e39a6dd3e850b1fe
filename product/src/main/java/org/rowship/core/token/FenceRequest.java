package org.rowship.core.token;

import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;

/**
 * Asks the head office to replace the sender's {@link TokenFence}.
 *
 * @param previousOrigin that of the fence which the sender knows, or 0
 * @param fence null to remove it
 * @param ownChanges the sender's commits, which include each edit that a known release outranks
 */
public record FenceRequest(
    long previousOrigin, @Nullable TokenFence fence, VersionVector ownChanges) {
  /**
   * Returns whether an office has to send a request.
   *
   * @param stored the fence in its own copy of the table
   * @param current the fence for what it has applied
   * @param mayResumeEarly whether nothing shows that its disk is old
   */
  public static boolean isDue(
      ResumptionState state,
      @Nullable TokenFence stored,
      TokenFence current,
      boolean mayResumeEarly) {
    if (state == ResumptionState.SUSPENDED && mayResumeEarly) {
      return true;
    }
    return stored != null && (state.hasOwnChanges() || !stored.equals(current));
  }

  /** An office that has all of its earlier changes needs no fence. */
  public static FenceRequest create(
      ResumptionState state,
      @Nullable TokenFence stored,
      TokenFence current,
      VersionVector ownChanges) {
    return new FenceRequest(
        stored == null ? 0 : stored.origin(), state.hasOwnChanges() ? null : current, ownChanges);
  }

  /** A delayed request of an earlier incarnation must not replace the fence of a later one. */
  public boolean canReplace(@Nullable TokenFence stored) {
    long storedOrigin = stored == null ? 0 : stored.origin();
    return storedOrigin == previousOrigin || (fence != null && storedOrigin == fence.origin());
  }
}

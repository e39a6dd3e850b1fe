package org.rowship.core.token;

import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * The head office's promise to use no token that a restarted office has released in a change which
 * its disk may lack. Each release goes to the head office, so the restarted office can use its
 * tokens without asking the offices that may have such a change.
 *
 * @param origin the incarnation that has requested the fence
 * @param knownChanges those of the office's other incarnations that it has applied
 */
public record TokenFence(long origin, VersionVector knownChanges) {
  /** Returns the fence that the incarnation {@code origin} needs. */
  public static TokenFence ofApplied(long origin, VersionVector applied) {
    return new TokenFence(
        origin,
        applied.filterOffice(ChangeId.getOfficeId(origin)).filterOrigins(other -> other != origin));
  }

  /** Returns whether a token is unusable that {@code change} has released. SQL repeats this. */
  public boolean blocks(ChangeId change) {
    return change.getOfficeId() == ChangeId.getOfficeId(origin)
        && change.origin() != origin
        && !knownChanges.contains(change);
  }
}

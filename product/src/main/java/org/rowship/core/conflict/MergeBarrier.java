package org.rowship.core.conflict;

import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;

/**
 * Delays merging until the head office has applied all that its disk may have lost. Its own earlier
 * merges can return before the losers that they resolved, and a new total would omit those for
 * good.
 */
public final class MergeBarrier {
  private @Nullable VersionVector recovered;

  /**
   * The caller reads {@code logged} after {@code isCaughtUp}, the state of the token suspension.
   */
  public boolean isPassed(boolean isCaughtUp, VersionVector logged, VersionVector applied) {
    if (recovered == null && isCaughtUp) {
      recovered = logged;
    }
    return recovered != null && applied.containsAll(recovered);
  }
}

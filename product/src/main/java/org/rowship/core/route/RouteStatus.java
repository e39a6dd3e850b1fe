package org.rowship.core.route;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One office's choice of an uplink.
 *
 * @param uplinkId 0 at the head office
 * @param rootId the office at which the chain of usable uplinks ends
 * @param failbackInSeconds the time until the return to a preferred candidate, if one is pending
 * @param uplinkChangeCount the switches since the agent connected to its database
 * @param candidates the parent, and then the fallbacks
 */
public record RouteStatus(
    int uplinkId,
    int rootId,
    @Nullable Double failbackInSeconds,
    long uplinkChangeCount,
    List<Candidate> candidates) {
  /** Whether a candidate could serve as the uplink. */
  public enum State {
    READY,
    /** It answers, but lacks changes, or its database does not respond. */
    BEHIND,
    UNREACHABLE,
    /** It has closed the last attempt, and stated a reason. */
    REFUSED
  }

  /** {@code lastError} tells why there is no connection. */
  public record Candidate(int officeId, State state, @Nullable String lastError) {
    boolean isConnected() {
      return state == State.READY || state == State.BEHIND;
    }
  }

  /**
   * Returns whether {@code officeId} has a connected fallback, and either a connected parent or
   * another root. A move that it has missed then arrives once one of those reaches the head office.
   */
  public boolean canRelyOnRoute(int officeId) {
    return candidates.stream().skip(1).anyMatch(Candidate::isConnected)
        && (rootId != officeId || candidates.get(0).isConnected());
  }

  /** Returns the status of an office that has not yet dialed anyone. */
  public static RouteStatus ofStart(int officeId, int parentId) {
    return new RouteStatus(parentId, officeId, null, 0, List.of());
  }
}

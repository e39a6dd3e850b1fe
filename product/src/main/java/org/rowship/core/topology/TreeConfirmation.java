package org.rowship.core.topology;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when an office whose disk may lack a retirement can admit its children. The retired child
 * would not say so itself, so the office first hears the {@link Revocations} of the others.
 */
public final class TreeConfirmation {
  /** A running child dials twice a second, and replaces a stalled link after 3 s. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** What the office's disk knows of retirements. */
  public enum State {
    /** The database or the directory is current. */
    CONFIRMED,
    /**
     * Both are restored or new. The office waits for at most {@link #TIMEOUT}, because an offline
     * neighbor must not stop the others after an ordinary restore.
     */
    OUTDATED,
    /**
     * The database is restored, and the directory has no tree. After {@link #TIMEOUT}, the office
     * still needs two children, of which each vouches for the other.
     */
    MISSING
  }

  private final Set<Integer> heardIds = new HashSet<>();
  private State state;

  TreeConfirmation(State state) {
    this.state = state;
  }

  State getState() {
    return state;
  }

  void recordNeighbor(int peerId) {
    heardIds.add(peerId);
  }

  void confirmTree() {
    state = State.CONFIRMED;
  }

  /**
   * @param neighborIds omits the offices that a neighbor has stated to be retired
   * @param elapsed the time for which the office has accepted connections
   */
  void updateState(int parentId, List<Integer> neighborIds, Duration elapsed) {
    long heardCount = neighborIds.stream().filter(heardIds::contains).count();
    if ((neighborIds.contains(parentId) && heardIds.contains(parentId))
        || (heardCount > 0 && heardCount == neighborIds.size())
        || (elapsed.compareTo(TIMEOUT) >= 0 && (state == State.OUTDATED || heardCount >= 2))) {
      confirmTree();
    }
  }
}

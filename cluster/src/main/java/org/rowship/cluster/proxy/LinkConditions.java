package org.rowship.cluster.proxy;

/**
 * The simulated state of the link between an office and its parent, or another peer.
 *
 * @param upCut whether nothing gets from the office to its parent
 * @param downCut whether nothing gets from the parent to the office
 * @param delayMs the one-way delay
 * @param bandwidthMbitS the bandwidth in each direction, or 0 for no limit
 */
public record LinkConditions(boolean upCut, boolean downCut, int delayMs, double bandwidthMbitS) {
  public static final LinkConditions HEALTHY = new LinkConditions(false, false, 0, 0);
  private static final int MAX_DELAY_MS = 600_000;

  /** The direction of traffic, as seen from the child. */
  public enum Direction {
    UP,
    DOWN,
    BOTH
  }

  public LinkConditions {
    if (delayMs < 0 || delayMs > MAX_DELAY_MS) {
      throw new IllegalArgumentException(
          "the delay must be from 0 to " + MAX_DELAY_MS + " ms, but is " + delayMs);
    }
    if (!Double.isFinite(bandwidthMbitS) || bandwidthMbitS < 0) {
      throw new IllegalArgumentException(
          "the bandwidth must be positive, or 0 for no limit, but is " + bandwidthMbitS);
    }
  }

  public LinkConditions withCut(Direction direction) {
    return new LinkConditions(
        upCut || direction != Direction.DOWN,
        downCut || direction != Direction.UP,
        delayMs,
        bandwidthMbitS);
  }

  /** Keeps the speed. */
  LinkConditions addCuts(LinkConditions other) {
    return new LinkConditions(
        upCut || other.upCut, downCut || other.downCut, delayMs, bandwidthMbitS);
  }

  /** Returns the conditions as the other end sees them. */
  LinkConditions reverseCuts() {
    return new LinkConditions(downCut, upCut, delayMs, bandwidthMbitS);
  }

  boolean limitsSpeed() {
    return delayMs > 0 || bandwidthMbitS > 0;
  }

  public LinkConditions withSpeed(int newDelayMs, double newBandwidthMbitS) {
    return new LinkConditions(upCut, downCut, newDelayMs, newBandwidthMbitS);
  }
}

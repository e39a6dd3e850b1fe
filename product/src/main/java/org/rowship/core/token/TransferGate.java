package org.rowship.core.token;

import java.util.HashMap;
import java.util.Map;
import org.rowship.core.version.VersionVector;

/**
 * Decides when a segment with token transfers may be applied. A transfer repeats the row of its
 * base, so it waits for that base, and with it for the last writer's whole transaction.
 *
 * <p>The waits follow causality, and a sender starts a new segment at each such transfer, so they
 * form no cycle. A relay of format version 1 joins those segments. In the resulting cycle the
 * release goes first, and a grant still waits.
 */
public final class TransferGate {
  private final int managerId;
  private final Map<Integer, VersionVector> awaitedByChannel = new HashMap<>();
  private final Map<Integer, VersionVector> lastAdmittedByChannel = new HashMap<>();
  private VersionVector loggedBeforeProbe = VersionVector.EMPTY;
  private VersionVector surviving = VersionVector.EMPTY;

  public TransferGate(int managerId) {
    this.managerId = managerId;
  }

  /**
   * Returns the bases that the next segment of {@code channel} waits for; none admits it.
   *
   * @param changes the segment's own changes
   * @param bases the bases of its transfers that are in other channels
   */
  public VersionVector findMissingBases(
      int channel, VersionVector changes, VersionVector bases, VersionVector applied) {
    VersionVector destroyed =
        loggedBeforeProbe.containsAll(changes) ? bases.subtract(surviving) : VersionVector.EMPTY;
    VersionVector missing = bases.subtract(applied).subtract(destroyed);
    if (missing.isEmpty() || isInCycle(channel, missing, applied)) {
      awaitedByChannel.remove(channel);
      lastAdmittedByChannel.put(channel, changes);
      return VersionVector.EMPTY;
    }
    awaitedByChannel.put(channel, missing);
    return missing;
  }

  /** Returns the bases that any channel waits for. */
  public VersionVector getAwaitedBases(VersionVector applied) {
    VersionVector.Builder awaited = new VersionVector.Builder();
    awaitedByChannel.values().forEach(awaited::add);
    return awaited.build().subtract(applied);
  }

  /** Returns a channel that {@code channel} waits for, or {@code channel} if there is none. */
  public int getBlockingChannel(int channel, VersionVector applied) {
    VersionVector awaited = awaitedByChannel.getOrDefault(channel, VersionVector.EMPTY);
    return awaited.subtract(applied).countByOffice().keySet().stream().findFirst().orElse(channel);
  }

  /**
   * Ends the waits of all transfers in {@code logged} for bases that no office has any more.
   *
   * @param surviving what all offices together had, after this office had {@code logged}
   */
  public void recordProbe(VersionVector logged, VersionVector surviving) {
    loggedBeforeProbe = logged;
    this.surviving = surviving;
  }

  /** A channel whose admitted segments are not yet applied can still end the other's wait. */
  private boolean isInCycle(int channel, VersionVector missing, VersionVector applied) {
    return !missing.filterOffice(managerId).isEmpty()
        && !applied.containsAll(
            awaitedByChannel.getOrDefault(managerId, VersionVector.EMPTY).filterOffice(channel))
        && applied.containsAll(lastAdmittedByChannel.getOrDefault(channel, VersionVector.EMPTY))
        && applied.containsAll(lastAdmittedByChannel.getOrDefault(managerId, VersionVector.EMPTY));
  }
}

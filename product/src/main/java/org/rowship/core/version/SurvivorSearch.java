package org.rowship.core.version;

/**
 * Finds the changes that any active office still has. A change that was committed before the search
 * is destroyed if an office still lacks it after applying those.
 */
public final class SurvivorSearch {
  /**
   * One probe misses a change that moves to an office that has answered, from one that then loses
   * its disk and answers.
   */
  private static final int PROBE_COUNT = 2;

  private VersionVector surviving = VersionVector.EMPTY;
  private int probeCount;

  /** Returns false if an office has not answered, which ends the search without a result. */
  public boolean recordProbe(ProbeAnswers answers) {
    if (!answers.isComplete()) {
      return false;
    }
    surviving = surviving.union(answers.claimed());
    probeCount++;
    return true;
  }

  /** The next probe must start after the previous one has ended. */
  public boolean needsProbe() {
    return probeCount < PROBE_COUNT;
  }

  public VersionVector getSurvivingChanges() {
    return surviving;
  }

  /** Returns whether each earlier change outside {@code applied} is destroyed. */
  public boolean provesLoss(VersionVector applied) {
    return !needsProbe() && applied.containsAll(surviving);
  }
}

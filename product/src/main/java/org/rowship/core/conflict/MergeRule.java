package org.rowship.core.conflict;

/**
 * What the head office does with an open loser. Each action except {@link Action#WAIT} is final for
 * that loser, and none adds a loser, so merging ends whatever a merge function returns.
 *
 * @param isRedundant whether the loser has no effect that the winner lacks, as for two plain
 *     deletes
 * @param areRows whether neither the winner nor the loser is a delete
 * @param isExcluded whether the row is protected, or the loser was set aside or is from a retired
 *     office or an adopted copy
 * @param hasMissingBase whether the row has a missing base that is not known to be destroyed
 */
public record MergeRule(
    boolean isRedundant, boolean areRows, boolean isExcluded, boolean hasMissingBase) {
  /** The next step for one loser. */
  public enum Action {
    /** Resolves the conflict without a write, since no fact is hidden. */
    KEEP_WINNER,
    CALL_FUNCTION,
    /** A function that sums another table could miss rows of a transaction that has not arrived. */
    WAIT,
    LEAVE_OPEN
  }

  /** {@code isSuspended} is whether this office may still be running from an old disk. */
  public Action chooseAction(boolean hasFunction, boolean isSuspended) {
    // Redundant inserts may each have added to a total, which only the function can know.
    boolean callsFunction = hasFunction && areRows && !isExcluded;
    if (callsFunction) {
      return isSuspended || hasMissingBase ? Action.WAIT : Action.CALL_FUNCTION;
    }
    return isRedundant ? Action.KEEP_WINNER : Action.LEAVE_OPEN;
  }
}

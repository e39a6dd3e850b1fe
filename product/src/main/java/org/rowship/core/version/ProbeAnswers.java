package org.rowship.core.version;

import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * What the offices have answered to one probe, each at another time.
 *
 * @param captured the changes of which an answering office has a copy
 * @param claimed those, and the counters that row recovery will add
 */
public record ProbeAnswers(
    VersionVector captured, VersionVector claimed, Set<Integer> activeIds, Set<Integer> doneIds) {
  public boolean isComplete() {
    return doneIds.containsAll(activeIds);
  }

  /** Counts the offices that match {@code isExcluded} as retired. */
  public ProbeAnswers withoutOffices(IntPredicate isExcluded) {
    return new ProbeAnswers(
        captured,
        claimed,
        activeIds.stream().filter(id -> !isExcluded.test(id)).collect(Collectors.toSet()),
        doneIds);
  }

  public boolean hasAnsweredOrLeft(int officeId) {
    return doneIds.contains(officeId) || !activeIds.contains(officeId);
  }

  /** Returns whether no answering office has {@code id}, and its own has answered or is retired. */
  public boolean isLost(ChangeId id) {
    return hasAnsweredOrLeft(id.getOfficeId()) && !captured.contains(id);
  }
}

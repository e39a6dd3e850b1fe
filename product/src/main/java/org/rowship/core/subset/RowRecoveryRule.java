package org.rowship.core.subset;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.core.version.VersionVector;

/**
 * The head office's decisions on changes that survive only at partial offices. It asks all offices
 * in rounds. A counter is lost if a partial office has it in one round, and neither a full office
 * nor its origin can deliver it in that round and the next. Each partial office then sends its
 * parent a snapshot. What those do not add belongs to replaced or destroyed changes, and is closed.
 */
public final class RowRecoveryRule {
  private Map<Integer, RecoveryState> previousStates = Map.of();

  /**
   * What follows from the last two rounds.
   *
   * @param lost the counters for which a partial office may send a snapshot
   * @param senderIds the partial offices whose snapshots are still needed
   * @param closable the counters that the head office adds to its version vector and log start
   * @param silentIds the offices whose answers are awaited
   */
  public record Decision(
      VersionVector lost, Set<Integer> senderIds, VersionVector closable, Set<Integer> silentIds) {
    public static final Decision NONE =
        new Decision(VersionVector.EMPTY, Set.of(), VersionVector.EMPTY, Set.of());

    /** Returns the surplus that the snapshot of {@code officeId} may have. */
    public VersionVector getPermission(int officeId) {
      return senderIds.contains(officeId) ? lost : VersionVector.EMPTY;
    }
  }

  /**
   * Ends one round.
   *
   * @param states the answers to requests that were all sent after the previous round had ended
   * @param fullIds those of {@code activeIds} that are full offices
   * @param headApplied the head office's version vector
   */
  public Decision recordRound(
      Map<Integer, RecoveryState> states,
      Set<Integer> activeIds,
      Set<Integer> fullIds,
      VersionVector headApplied) {
    Map<Integer, RecoveryState> earlierStates = previousStates;
    previousStates = Map.copyOf(states);
    Set<Integer> silentIds = Set.copyOf(Sets.difference(activeIds, states.keySet()));
    Set<Integer> unprovenIds =
        Sets.difference(activeIds, Sets.intersection(earlierStates.keySet(), states.keySet()));
    if (!Collections.disjoint(unprovenIds, fullIds)) {
      return new Decision(VersionVector.EMPTY, Set.of(), VersionVector.EMPTY, silentIds);
    }
    Collection<RecoveryState> earlier = earlierStates.values();
    List<RecoveryState> both = Stream.concat(earlier.stream(), states.values().stream()).toList();
    VersionVector lost =
        unite(streamPartialVectors(earlier).map(partial -> partial.getSurplus(VersionVector.EMPTY)))
            .subtract(unite(both.stream().map(RecoveryState::deliverable)))
            .filterOffices(originId -> !unprovenIds.contains(originId));
    Set<Integer> senderIds = findSenderIds(both, both, lost);
    // The earlier round's merges count, because the head office has had time to get their rows.
    boolean canClose =
        unprovenIds.isEmpty()
            && findSenderIds(both, earlier, lost).isEmpty()
            && earlier.stream()
                .allMatch(
                    state ->
                        state.partial() != null || headApplied.containsAll(state.deliverable()));
    return new Decision(
        lost,
        senderIds,
        canClose
            ? lost.subtract(
                unite(streamPartialVectors(both).map(PartialVersionVector::getOwnChanges)))
            : VersionVector.EMPTY,
        silentIds);
  }

  /**
   * Returns the partial offices that have one of {@code lost}, for which none of {@code parents}
   * has merged their snapshot.
   */
  private static Set<Integer> findSenderIds(
      Collection<RecoveryState> states, Collection<RecoveryState> parents, VersionVector lost) {
    Map<Integer, VersionVector> mergedByChildId = new HashMap<>();
    parents.forEach(
        parent ->
            parent
                .mergedByChildId()
                .forEach(
                    (childId, merged) ->
                        mergedByChildId.merge(childId, merged, VersionVector::union)));
    return streamPartialVectors(states)
        .filter(
            partial ->
                !partial
                    .getSurplus(
                        mergedByChildId.getOrDefault(partial.officeId(), VersionVector.EMPTY))
                    .intersect(lost)
                    .isEmpty())
        .map(PartialVersionVector::officeId)
        .collect(Collectors.toSet());
  }

  private static Stream<PartialVersionVector> streamPartialVectors(
      Collection<RecoveryState> states) {
    return states.stream().map(RecoveryState::partial).filter(Objects::nonNull);
  }

  private static VersionVector unite(Stream<VersionVector> vectors) {
    return vectors.reduce(VersionVector.EMPTY, VersionVector::union);
  }
}

package org.rowship.replication.apply;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.AppliedVersionVector;

/** Which changes the tables hold, as one apply transaction sees them. */
final class KnownChanges {
  private final long localOrigin;
  private final AppliedVersionVector applied;
  private final VersionVector.Builder written = new VersionVector.Builder();
  private List<Change> sequence = List.of();
  private @Nullable Map<ChangeId, Integer> sequenceIndexes;
  private ChangeId nextId = ChangeId.NONE;

  KnownChanges(long localOrigin, AppliedVersionVector applied) {
    this.localOrigin = localOrigin;
    this.applied = applied;
  }

  int getOfficeId() {
    return ChangeId.getOfficeId(localOrigin);
  }

  /** Starts changes that are written in order. The previous sequence counts as written. */
  void beginSequence(List<Change> changes) {
    sequence.stream()
        .collect(Collectors.groupingBy(change -> change.id().origin()))
        .forEach((origin, group) -> written.add(origin, Segment.collectCounters(group)));
    sequence = changes;
    sequenceIndexes = null;
    nextId = ChangeId.NONE;
  }

  /**
   * Counts exactly the sequence's changes before {@code next} as written, also after a rollback.
   */
  void setPosition(Change next) {
    nextId = next.id();
  }

  /** The result is exact for the rows that are locked by now. */
  Predicate<ChangeId> toPredicate() {
    VersionVector committed = applied.getAfterCommits();
    Map<ChangeId, Integer> indexes = getSequenceIndexes();
    int position = indexes.getOrDefault(nextId, 0);
    return id ->
        id.origin() == localOrigin
            || committed.contains(id)
            || written.getCounters(id.origin()).contains(id.counter())
            || indexes.getOrDefault(id, position) < position;
  }

  private Map<ChangeId, Integer> getSequenceIndexes() {
    if (sequenceIndexes == null) {
      sequenceIndexes = new HashMap<>();
      for (int index = 0; index < sequence.size(); index++) {
        sequenceIndexes.putIfAbsent(sequence.get(index).id(), index);
      }
    }
    return sequenceIndexes;
  }
}

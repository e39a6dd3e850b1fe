package org.rowship.core.segment;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.subset.PartialVersionVector;
import org.rowship.core.subset.Scope;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/**
 * Decides what a partial office's snapshot adds to its parent's version vector. A counter of its
 * surplus can be that of a change which it does not hold, so only the changes that are proven to be
 * among its keys are added.
 */
public final class RecoveredChanges {
  private final SnapshotHeader header;
  private final VersionVector surplus;
  private final Map<Long, List<Long>> countersByOrigin = new HashMap<>();

  /** {@code applied} is the parent's version vector. */
  public RecoveredChanges(SnapshotHeader header, int senderId, VersionVector applied) {
    this.header = header;
    surplus = new PartialVersionVector(senderId, header.covered()).getSurplus(applied);
  }

  /** Without a surplus, the snapshot adds all that it covers, and nothing needs to be recorded. */
  public boolean hasSurplus() {
    return !surplus.isEmpty();
  }

  /** Records one block of the snapshot. */
  public void recordBlock(List<Change> block) {
    for (Change change : block) {
      if (SnapshotRole.of(change) == SnapshotRole.HEAD) {
        recordChange(change.id());
      }
    }
  }

  /**
   * Records a base that the parent lacks. The merge removes it if the sender holds its key and
   * knows it.
   */
  public void recordMissingBase(ChangeId base, RowKey key, Scope scope) {
    if (header.subscription().holdsKey(key, scope)) {
      recordChange(base);
    }
  }

  public VersionVector getAddition() {
    VersionVector.Builder addition = header.covered().subtract(surplus).toBuilder();
    countersByOrigin.forEach(
        (origin, counters) -> addition.add(origin, CounterSet.of(Longs.toArray(counters))));
    return addition.build();
  }

  private void recordChange(ChangeId id) {
    if (surplus.contains(id)) {
      countersByOrigin.computeIfAbsent(id.origin(), origin -> new ArrayList<>()).add(id.counter());
    }
  }
}

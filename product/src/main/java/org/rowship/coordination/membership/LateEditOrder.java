package org.rowship.coordination.membership;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/**
 * Demoted changes all have version 0, so they rank by their edit times. This dates each one after
 * its base, which can be a delete of the same statement and then has the later time.
 */
final class LateEditOrder {
  private static final int MAX_ENTRY_COUNT = 100_000;

  private final Map<ChangeId, Long> editTimes = new HashMap<>();

  /** The entries that exceeded the limit, and the latest of their edit times. */
  private final VersionVector.Builder removedIds = new VersionVector.Builder();

  private long removedEditTime = Long.MIN_VALUE;

  /** Takes the changes of each row in their order. */
  Change dateAfterBase(Change change) {
    Stamp stamp = change.stamp();
    ChangeId base = change.base();
    Long baseTime = editTimes.remove(base);
    if (baseTime == null && removedIds.getCounters(base.origin()).contains(base.counter())) {
      baseTime = removedEditTime;
    }
    long editTime = stamp.editedAtMicros();
    if (baseTime != null) {
      editTime = Math.max(editTime, change.id().compareTo(base) > 0 ? baseTime : baseTime + 1);
    }
    recordEditTime(change.id(), editTime);
    return change.withStamp(
        new Stamp(stamp.id(), stamp.version(), editTime, stamp.tokenHolder(), stamp.tokenEpoch()));
  }

  private void recordEditTime(ChangeId id, long editTime) {
    if (editTimes.size() == MAX_ENTRY_COUNT) {
      editTimes.keySet().stream()
          .collect(Collectors.groupingBy(ChangeId::origin))
          .forEach(
              (origin, ids) ->
                  removedIds.add(
                      origin,
                      CounterSet.of(ids.stream().mapToLong(ChangeId::counter).sorted().toArray())));
      removedEditTime = Math.max(removedEditTime, Collections.max(editTimes.values()));
      editTimes.clear();
    }
    editTimes.put(id, editTime);
  }
}

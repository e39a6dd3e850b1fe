package org.rowship.core.change;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.rowship.core.version.ChangeId;

/**
 * Restores the order in which several offices made their changes, as far as the changes show it.
 */
public final class CausalOrder {
  private CausalOrder() {}

  /**
   * Keeps the order of each office's changes, and puts each change after its base. Edit times
   * decide the rest, so a wrong clock only makes collisions more likely.
   */
  public static List<Change> sortChanges(List<Change> changes) {
    Map<Integer, Queue<Change>> queuesByOffice = new TreeMap<>();
    Set<ChangeId> pendingIds = new HashSet<>(2 * changes.size());
    for (Change change : changes) {
      queuesByOffice
          .computeIfAbsent(change.id().getOfficeId(), unused -> new ArrayDeque<>())
          .add(change);
      pendingIds.add(change.id());
    }
    Queue<Queue<Change>> ready =
        new PriorityQueue<>(
            Comparator.comparingLong(queue -> queue.element().stamp().editedAtMicros()));
    ready.addAll(queuesByOffice.values());
    ListMultimap<ChangeId, Queue<Change>> waitingByBase = ArrayListMultimap.create();
    List<Change> sorted = new ArrayList<>(changes.size());

    for (Queue<Change> queue; (queue = ready.poll()) != null; ) {
      Change change = queue.element();
      if (pendingIds.contains(change.base())) {
        waitingByBase.put(change.base(), queue);
        continue;
      }
      sorted.add(queue.remove());
      pendingIds.remove(change.id());
      if (waitingByBase.containsKey(change.id())) {
        ready.addAll(waitingByBase.removeAll(change.id()));
      }
      if (!queue.isEmpty()) {
        ready.add(queue);
      }
    }
    // Changes that a restored office has logged again can follow their successors.
    return sorted.size() == changes.size() ? sorted : changes;
  }
}

package org.rowship.storage.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * Holds back captured items, in order, until their transactions are visible. Logical decoding shows
 * a commit once it is flushed, but queries see it only after its backend has finished, which can
 * wait for a synchronous standby. A version vector must not claim it before that.
 */
final class VisibilityQueue<T> {
  private record Entry<T>(T item, List<Integer> transactionIds) {}

  private final Deque<Entry<T>> entries = new ArrayDeque<>();

  void add(T item, List<Integer> transactionIds) {
    entries.add(new Entry<>(item, transactionIds));
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean hasTransactions() {
    return entries.stream().anyMatch(entry -> !entry.transactionIds().isEmpty());
  }

  /** Removes the items before the first one with a transaction that is not visible. */
  List<T> takeVisible(Predicate<Integer> isVisible) {
    List<T> items = new ArrayList<>();
    while (!entries.isEmpty() && entries.element().transactionIds().stream().allMatch(isVisible)) {
      items.add(entries.remove().item());
    }
    return items;
  }
}

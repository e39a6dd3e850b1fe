package org.rowship.core.knowledge;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * An immutable set of change IDs: for each origin, the counters that were received or that provably
 * belong to no committed change.
 */
public final class Knowledge {
  public static final Knowledge EMPTY = new Knowledge(Map.of());

  /** Holds no empty set. */
  private final Map<Long, CounterSet> countersByOrigin;

  private Knowledge(Map<Long, CounterSet> countersByOrigin) {
    this.countersByOrigin = countersByOrigin;
  }

  public static Knowledge of(long origin, CounterSet counters) {
    return counters.isEmpty() ? EMPTY : new Knowledge(Map.of(origin, counters));
  }

  public static Knowledge of(ChangeId id) {
    return of(id.origin(), CounterSet.of(id.counter()));
  }

  public Map<Long, CounterSet> asMap() {
    return Collections.unmodifiableMap(countersByOrigin);
  }

  public CounterSet getCounters(long origin) {
    return countersByOrigin.getOrDefault(origin, CounterSet.EMPTY);
  }

  public boolean isEmpty() {
    return countersByOrigin.isEmpty();
  }

  /** Returns the number of counters, which includes those of closed gaps. */
  public long getCount() {
    return countersByOrigin.values().stream().mapToLong(CounterSet::getCount).sum();
  }

  public boolean contains(ChangeId id) {
    return getCounters(id.origin()).contains(id.counter());
  }

  public boolean containsAll(Knowledge other) {
    for (Map.Entry<Long, CounterSet> entry : other.countersByOrigin.entrySet()) {
      if (!getCounters(entry.getKey()).containsAll(entry.getValue())) {
        return false;
      }
    }
    return true;
  }

  public Knowledge union(Knowledge other) {
    return containsAll(other) ? this : toBuilder().add(other).build();
  }

  public Knowledge subtract(Knowledge other) {
    Builder builder = new Builder();
    countersByOrigin.forEach(
        (origin, counters) -> builder.add(origin, counters.subtract(other.getCounters(origin))));
    return builder.build();
  }

  public Knowledge filterOrigins(LongPredicate predicate) {
    Map<Long, CounterSet> result = new HashMap<>(countersByOrigin);
    result.keySet().removeIf(origin -> !predicate.test(origin));
    return new Knowledge(result);
  }

  /** Returns the part that originates at {@code officeId}, in any incarnation. */
  public Knowledge filterOffice(int officeId) {
    return filterOrigins(origin -> ChangeId.getOfficeId(origin) == officeId);
  }

  public Builder toBuilder() {
    return new Builder().add(this);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Knowledge knowledge
        && countersByOrigin.equals(knowledge.countersByOrigin);
  }

  @Override
  public int hashCode() {
    return countersByOrigin.hashCode();
  }

  @Override
  public String toString() {
    return countersByOrigin.toString();
  }

  /** A mutable union, for adding many sets without copying the map each time. */
  public static final class Builder {
    private final Map<Long, CounterSet> countersByOrigin = new HashMap<>();

    public Builder add(long origin, CounterSet counters) {
      if (!counters.isEmpty()) {
        countersByOrigin.merge(origin, counters, CounterSet::union);
      }
      return this;
    }

    public Builder add(Knowledge knowledge) {
      knowledge.countersByOrigin.forEach(this::add);
      return this;
    }

    public CounterSet getCounters(long origin) {
      return countersByOrigin.getOrDefault(origin, CounterSet.EMPTY);
    }

    public Knowledge build() {
      return new Knowledge(new HashMap<>(countersByOrigin));
    }
  }
}

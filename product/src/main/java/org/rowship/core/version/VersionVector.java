package org.rowship.core.version;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/**
 * An immutable set of change IDs: for each origin, the counters that were received or that provably
 * belong to no committed change. It has an origin for each database start that ever wrote, so only
 * the methods that say so visit all origins.
 */
public final class VersionVector {
  public static final VersionVector EMPTY = new VersionVector(OriginTrie.EMPTY);

  /** A hash of the content, which does not depend on how the version vector was built. */
  public record Digest(long high, long low) {}

  private final OriginTrie trie;

  private VersionVector(OriginTrie trie) {
    this.trie = trie;
  }

  public static VersionVector of(long origin, CounterSet counters) {
    return new VersionVector(OriginTrie.createLeaf(origin, counters));
  }

  public static VersionVector of(ChangeId id) {
    return of(id.origin(), CounterSet.of(id.counter()));
  }

  /** Visits all origins, in order. */
  public void forEach(BiConsumer<Long, CounterSet> action) {
    trie.forEach(action);
  }

  /** Copies all origins, in order. */
  public Map<Long, CounterSet> asMap() {
    Map<Long, CounterSet> countersByOrigin = new LinkedHashMap<>();
    forEach(countersByOrigin::put);
    return Collections.unmodifiableMap(countersByOrigin);
  }

  public CounterSet getCounters(long origin) {
    return trie.getCounters(origin);
  }

  public boolean isEmpty() {
    return trie.originCount == 0;
  }

  public int getOriginCount() {
    return trie.originCount;
  }

  /** Returns the number of counters, which includes those of closed gaps. */
  public long getCount() {
    return trie.counterCount;
  }

  /** Returns the number of counters of each office that has any. */
  public Map<Integer, Long> countByOffice() {
    Map<Integer, Long> counts = new HashMap<>();
    forEachOfficeCount(counts::put);
    return counts;
  }

  /** Visits the entries of {@link #countByOffice}, in order. */
  void forEachOfficeCount(BiConsumer<Integer, Long> action) {
    trie.forEachSubtree(
        ChangeId.INCARNATION_BITS,
        office -> action.accept(ChangeId.getOfficeId(office.origin), office.counterCount));
  }

  public Digest getDigest() {
    return new Digest(trie.digestHigh, trie.digestLow);
  }

  public boolean contains(ChangeId id) {
    return getCounters(id.origin()).contains(id.counter());
  }

  public boolean containsAll(VersionVector other) {
    return trie.containsAll(other.trie);
  }

  public VersionVector union(VersionVector other) {
    OriginTrie union = trie.union(other.trie);
    return union.equals(trie) ? this : new VersionVector(union);
  }

  public VersionVector subtract(VersionVector other) {
    return new VersionVector(trie.subtract(other.trie));
  }

  public VersionVector intersect(VersionVector other) {
    return subtract(subtract(other));
  }

  public VersionVector filterOrigin(long origin) {
    return new VersionVector(trie.findSubtree(origin, 0));
  }

  /** Visits all origins. */
  public VersionVector filterOrigins(LongPredicate predicate) {
    Builder builder = new Builder();
    forEach(
        (origin, counters) ->
            builder.add(origin, predicate.test(origin) ? counters : CounterSet.EMPTY));
    return builder.build();
  }

  /** Returns the part that originates at {@code officeId}, in any incarnation. */
  public VersionVector filterOffice(int officeId) {
    return new VersionVector(
        trie.findSubtree((long) officeId << ChangeId.INCARNATION_BITS, ChangeId.INCARNATION_BITS));
  }

  public VersionVector filterOffices(IntPredicate predicate) {
    return countByOffice().keySet().stream()
        .filter(predicate::test)
        .map(this::filterOffice)
        .reduce(EMPTY, VersionVector::union);
  }

  /** Returns a part with at most {@code maxOriginCount} origins, which is empty only if this is. */
  public VersionVector limitOrigins(int maxOriginCount) {
    return new VersionVector(trie.getFirstSubtree(maxOriginCount));
  }

  public Builder toBuilder() {
    return new Builder().add(this);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof VersionVector versionVector && trie.equals(versionVector.trie);
  }

  @Override
  public int hashCode() {
    return trie.hashCode();
  }

  @Override
  public String toString() {
    return asMap().toString();
  }

  /** A mutable union, for adding many sets without updating the trie each time. */
  public static final class Builder {
    /**
     * More origins come from decoding a whole version vector, of which an agent holds many copies.
     */
    private static final int MAX_PENDING_COUNT = 1024;

    private OriginTrie base = OriginTrie.EMPTY;
    private boolean needsInterning;

    /** Each set includes that of {@link #base}. */
    private final Map<Long, CounterSet> pending = new HashMap<>();

    public Builder add(long origin, CounterSet counters) {
      if (!counters.isEmpty()) {
        pending.put(origin, getCounters(origin).union(counters));
      }
      if (pending.size() > MAX_PENDING_COUNT) {
        needsInterning = true;
        add(EMPTY);
      }
      return this;
    }

    public Builder add(VersionVector versionVector) {
      base = mergePending().union(versionVector.trie);
      pending.clear();
      return this;
    }

    public CounterSet getCounters(long origin) {
      CounterSet counters = pending.get(origin);
      return counters != null ? counters : base.getCounters(origin);
    }

    public VersionVector build() {
      OriginTrie merged = mergePending();
      if (needsInterning) {
        needsInterning = false;
        merged = merged.intern();
      }
      return new VersionVector(merged);
    }

    private OriginTrie mergePending() {
      OriginTrie addition = OriginTrie.EMPTY;
      for (Map.Entry<Long, CounterSet> entry : pending.entrySet()) {
        addition = addition.union(OriginTrie.createLeaf(entry.getKey(), entry.getValue()));
      }
      return base.union(addition);
    }
  }
}

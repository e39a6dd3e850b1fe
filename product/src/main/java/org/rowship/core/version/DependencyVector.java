package org.rowship.core.version;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * A summary of applied version vector: the number of known counters in each channel. An office
 * applies a prefix of each channel, so a count identifies that prefix. The highest counter would
 * not, since transactions commit out of counter order.
 */
public record DependencyVector(ImmutableSortedMap<Integer, Long> countsByChannel) {
  public static final DependencyVector EMPTY = new DependencyVector(ImmutableSortedMap.of());

  /**
   * Summarizes the channels other than {@code ownChannel}, whose order needs no dependency vector.
   */
  public static DependencyVector of(VersionVector applied, int ownChannel) {
    Map<Integer, Long> counts = applied.countByOffice();
    counts.remove(ownChannel);
    return new DependencyVector(ImmutableSortedMap.copyOf(counts));
  }

  public DependencyVector union(DependencyVector other) {
    if (other.countsByChannel.isEmpty()) {
      return this;
    }
    Map<Integer, Long> counts = new HashMap<>(countsByChannel);
    other.countsByChannel.forEach((channel, count) -> counts.merge(channel, count, Math::max));
    return new DependencyVector(ImmutableSortedMap.copyOf(counts));
  }

  public boolean isCoveredBy(VersionVector applied) {
    return countsByChannel.isEmpty() || getMissingCounts(applied).isEmpty();
  }

  /** Returns by how many counters {@code applied} is behind, for each channel in which it is. */
  public Map<Integer, Long> getMissingCounts(VersionVector applied) {
    Map<Integer, Long> appliedCounts = applied.countByOffice();
    Map<Integer, Long> missingCounts = new TreeMap<>();
    countsByChannel.forEach(
        (channel, count) ->
            missingCounts.put(channel, count - appliedCounts.getOrDefault(channel, 0L)));
    missingCounts.values().removeIf(count -> count <= 0);
    return missingCounts;
  }
}

package org.rowship.core.knowledge;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.topology.Office;

/**
 * A summary of applied knowledge: the number of known counters in each lane. An office applies a
 * prefix of each lane, so a count identifies that prefix. The highest counter would not, since
 * transactions commit out of counter order.
 */
public record Frontier(ImmutableSortedMap<Integer, Long> countsByLane) {
  public static final Frontier EMPTY = new Frontier(ImmutableSortedMap.of());

  /** Summarizes the lanes other than {@code ownLane}, whose order needs no frontier. */
  public static Frontier of(Knowledge applied, int ownLane) {
    Map<Integer, Long> counts = applied.countByOffice();
    counts.remove(ownLane);
    return new Frontier(ImmutableSortedMap.copyOf(counts));
  }

  public Frontier union(Frontier other) {
    if (other.countsByLane.isEmpty()) {
      return this;
    }
    Map<Integer, Long> counts = new HashMap<>(countsByLane);
    other.countsByLane.forEach((lane, count) -> counts.merge(lane, count, Math::max));
    return new Frontier(ImmutableSortedMap.copyOf(counts));
  }

  public boolean isCoveredBy(Knowledge applied) {
    return countsByLane.isEmpty() || getMissingCounts(applied).isEmpty();
  }

  /** Returns by how many counters {@code applied} is behind, for each lane in which it is. */
  public Map<Integer, Long> getMissingCounts(Knowledge applied) {
    Map<Integer, Long> appliedCounts = applied.countByOffice();
    Map<Integer, Long> missingCounts = new TreeMap<>();
    countsByLane.forEach(
        (lane, count) -> missingCounts.put(lane, count - appliedCounts.getOrDefault(lane, 0L)));
    missingCounts.values().removeIf(count -> count <= 0);
    return missingCounts;
  }

  public Encoder encode(Encoder output) {
    output.writeUnsigned(countsByLane.size());
    countsByLane.forEach((lane, count) -> output.writeUnsigned(lane).writeUnsigned(count));
    return output;
  }

  public byte[] toByteArray() {
    return encode(new Encoder()).toByteArray();
  }

  public static Frontier decode(Decoder input) {
    int laneCount = input.readCount("frontier lanes");
    if (laneCount == 0) {
      return EMPTY;
    }
    Map<Integer, Long> counts = new HashMap<>();
    for (int index = 0; index < laneCount; index++) {
      counts.put(
          input.readInt("a lane", Office.MAX_ID),
          input.readLong("a frontier count", Long.MAX_VALUE));
    }
    return new Frontier(ImmutableSortedMap.copyOf(counts));
  }
}

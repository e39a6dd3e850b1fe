package org.rowship.core.version;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Proves which gaps belong to transactions that have ended, from samples of the open ones. A
 * transaction that stays idle holds back only the gaps that existed when it became idle, so it
 * cannot make version vector grow however long it stays open.
 */
public final class GapProof {
  /**
   * An open transaction that has drawn a counter.
   *
   * @param idlePeriod null while it runs a statement; otherwise a value that its next statement
   *     changes
   */
  public record Writer(String transactionId, @Nullable String idlePeriod) {}

  private CounterSet candidates = CounterSet.EMPTY;

  /** The transactions that were open when the candidates were chosen. */
  private Set<String> ownerIds = Set.of();

  /** The highest counter that each idle writer of the last sample can have. */
  private Map<Writer, Long> maxCounters = Map.of();

  /**
   * Returns the counters whose transactions are now known to have ended. The arguments must be read
   * in this order.
   *
   * @param gaps counters that were drawn and are not captured
   * @param lastCounter the highest counter that was drawn
   */
  public CounterSet addSample(CounterSet gaps, List<Writer> writers, long lastCounter) {
    if (candidates.isEmpty()) {
      candidates = gaps;
      ownerIds = writers.stream().map(Writer::transactionId).collect(Collectors.toSet());
    }
    long maxOpenCounter = 0;
    boolean isBounded = true;
    Map<Writer, Long> idleWriters = new HashMap<>();
    for (Writer writer : writers) {
      Long maxCounter = maxCounters.get(writer);
      if (writer.idlePeriod() != null) {
        idleWriters.put(writer, maxCounter == null ? lastCounter : maxCounter);
      }
      if (ownerIds.contains(writer.transactionId())) {
        isBounded &= maxCounter != null;
        maxOpenCounter = Math.max(maxOpenCounter, maxCounter == null ? 0 : maxCounter);
      }
    }
    maxCounters = idleWriters;
    if (!isBounded) {
      return CounterSet.EMPTY;
    }
    CounterSet ended = candidates.subtract(CounterSet.ofRange(1, maxOpenCounter));
    candidates = CounterSet.EMPTY;
    return ended;
  }
}

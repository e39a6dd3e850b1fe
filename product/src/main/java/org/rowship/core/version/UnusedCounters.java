package org.rowship.core.version;

import java.util.BitSet;

/**
 * The counters of one origin that provably belong to no change, as one bit for each counter of a
 * range. A backlog can have too many gaps for a {@link CounterSet}.
 */
public final class UnusedCounters {
  /** Limits the size to 32 MiB. */
  private static final int MAX_BIT_COUNT = 1 << 28;

  private final long firstCounter;
  private final int bitCount;
  private final BitSet unused = new BitSet();

  /** Starts with all counters from {@code firstCounter} to {@code lastCounter}. */
  public UnusedCounters(long firstCounter, long lastCounter) {
    this.firstCounter = firstCounter;
    bitCount = (int) Math.max(0, Math.min(MAX_BIT_COUNT, lastCounter - firstCounter + 1));
    unused.set(0, bitCount);
  }

  public void removeRange(long first, long last) {
    unused.clear(toIndex(first), toIndex(last + 1));
  }

  public void removeAll(CounterSet counters) {
    for (int index = 0; index < counters.getBoundCount(); index += 2) {
      removeRange(counters.getBound(index), counters.getBound(index + 1) - 1);
    }
  }

  /** Returns {@code counters} with the unused ones that directly precede each of its ranges. */
  public CounterSet fillGaps(CounterSet counters) {
    CounterSet.Builder filled = new CounterSet.Builder();
    for (int index = 0; index < counters.getBoundCount(); index += 2) {
      long first = counters.getBound(index);
      if (first > firstCounter && first <= firstCounter + bitCount) {
        first = firstCounter + unused.previousClearBit(toIndex(first) - 1) + 1;
      }
      filled.addRange(first, counters.getBound(index + 1) - 1);
    }
    return filled.build();
  }

  public boolean isFragmented(int maxRangeCount) {
    int start = unused.nextSetBit(0);
    for (int count = 0; start >= 0 && count < maxRangeCount; count++) {
      start = unused.nextSetBit(unused.nextClearBit(start));
    }
    return start >= 0;
  }

  private int toIndex(long counter) {
    return (int) Math.max(0, Math.min(bitCount, counter - firstCounter));
  }
}

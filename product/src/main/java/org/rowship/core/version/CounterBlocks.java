package org.rowship.core.version;

/**
 * The two ranges of change counters. A transaction draws single counters within a window of {@link
 * #SIZE}, and then reserves whole blocks of that size. So the counters that a large or long
 * transaction skips, or draws in turn with others, do not fragment a version vector.
 */
public final class CounterBlocks {
  public static final int SIZE = 1024;

  /** The start of the first block. Single counters are below it. */
  public static final long FIRST_COUNTER = 1L << 48;

  /** A transaction locks this number plus the last counter before its window or its blocks. */
  public static final long LOCK_PREFIX = 0x5A7CL << 48;

  public static final long MAX_COUNTER = 4 * FIRST_COUNTER - 1;

  public static final CounterSet BLOCK_COUNTERS = CounterSet.ofRange(FIRST_COUNTER, MAX_COUNTER);

  private CounterBlocks() {}

  /** Returns the {@code counters} of ended transactions together with the rest of their blocks. */
  public static CounterSet fillBlocks(CounterSet counters) {
    if (counters.getMax() < FIRST_COUNTER) {
      return counters;
    }
    CounterSet.Builder filled = new CounterSet.Builder();
    for (int index = 0; index < counters.getBoundCount(); index += 2) {
      long first = counters.getBound(index);
      long mask = first < FIRST_COUNTER ? 0 : SIZE - 1;
      filled.addRange(first & ~mask, (counters.getBound(index + 1) - 1) | mask);
    }
    return filled.build();
  }
}

package org.rowship.core.version;

/**
 * Decides which of an office's own counter gaps may be closed. A counter is unused if no open
 * transaction may own it, the outbox lacks it and the log lacks it.
 *
 * <p>After a restore, a gap of an earlier incarnation can be a transaction that was open in the
 * backup and then committed and shipped. So those gaps stay open, unless there are too many to
 * keep. The newest stay open even then, and anti-entropy delivers a change that an older one has
 * hidden.
 */
public final class GapRule {
  /** An origin with more ranges is fragmented. */
  public static final int MAX_RANGE_COUNT = 4096;

  /** An earlier incarnation's backlog keeps this many gaps open until the office has caught up. */
  public static final int MAX_RESTORED_RANGE_COUNT = 100_000;

  private static final int KEPT_COUNTER_COUNT = 2 * CounterBlocks.SIZE;

  /** Where the counters of one origin are. A result may omit what is outside {@code gaps}. */
  public interface CounterUsage<E extends Exception> {
    CounterSet readOpenCounters(CounterSet gaps) throws E;

    CounterSet readOutboxCounters(CounterSet gaps) throws E;

    CounterSet getLoggedCounters();
  }

  private GapRule() {}

  /** Reads {@code usage} in the order in which a change moves, so that none passes unseen. */
  public static <E extends Exception> CounterSet findClosableGaps(
      CounterUsage<E> usage, boolean isCurrentOrigin) throws E {
    CounterSet gaps = findCandidates(usage.getLoggedCounters(), isCurrentOrigin);
    if (!gaps.isEmpty()) {
      gaps = gaps.subtract(usage.readOpenCounters(gaps));
    }
    if (!gaps.isEmpty()) {
      gaps = gaps.subtract(usage.readOutboxCounters(gaps));
    }
    return gaps.subtract(usage.getLoggedCounters());
  }

  private static CounterSet findCandidates(CounterSet logged, boolean isCurrentOrigin) {
    if (!isCurrentOrigin && !isFragmented(logged)) {
      return CounterSet.EMPTY;
    }
    long lastCounter =
        getLastClosableCounter(
            logged.subtract(CounterBlocks.BLOCK_COUNTERS).getMax(), isCurrentOrigin);
    return CounterSet.ofRange(1, lastCounter)
        .union(
            CounterSet.ofRange(
                CounterBlocks.FIRST_COUNTER,
                getLastClosableCounter(logged.getMax(), isCurrentOrigin)))
        .subtract(logged);
  }

  public static long getLastClosableCounter(long lastCounter, boolean isCurrentOrigin) {
    return isCurrentOrigin ? lastCounter : lastCounter - KEPT_COUNTER_COUNT;
  }

  public static boolean isFragmented(CounterSet counters) {
    return counters.getBoundCount() > 2 * MAX_RANGE_COUNT;
  }
}

package org.rowship.core.subset;

/**
 * Limits the rounds and the progress reports on the link of a partial office. Their cost is mostly
 * fixed, and the network's traffic would otherwise decide how many a small depot gets. A quiet link
 * delays nothing. See journal/subset-benchmark.md.
 */
public final class PartialLinkPacing {
  /** Less than the log's longest round, so a busy network's rounds do not wait a second time. */
  static final long ROUND_INTERVAL_NANOS = 25_000_000;

  /** A full office's round has this many changes at its heaviest live traffic. */
  static final int FULL_ROUND_CHANGE_COUNT = 80;

  static final long REPORT_INTERVAL_NANOS = 1_000_000_000;

  /** An edit on a quiet link causes up to three reports: it is logged, flushed and applied. */
  static final int REPORT_BURST_COUNT = 6;

  private long nextRoundNanos;

  /** When the reports so far would have ended, had each taken a whole interval. */
  private long reportsEndNanos;

  public PartialLinkPacing(long nowNanos) {
    nextRoundNanos = nowNanos;
    reportsEndNanos = nowNanos;
  }

  /**
   * Returns how long {@code changeCount} changes must wait for their round. A change of a shared
   * table can be a token transfer, for which an application waits.
   */
  public long getRoundDelayNanos(int changeCount, boolean hasSharedChange, long nowNanos) {
    return hasSharedChange || changeCount >= FULL_ROUND_CHANGE_COUNT
        ? 0
        : Math.max(0, nextRoundNanos - nowNanos);
  }

  public void recordRound(long nowNanos) {
    nextRoundNanos = nowNanos + ROUND_INTERVAL_NANOS;
  }

  public boolean allowsReport(long nowNanos) {
    return reportsEndNanos - nowNanos <= (REPORT_BURST_COUNT - 1) * REPORT_INTERVAL_NANOS;
  }

  public void recordReport(long nowNanos) {
    reportsEndNanos = nowNanos + Math.max(0, reportsEndNanos - nowNanos) + REPORT_INTERVAL_NANOS;
  }
}

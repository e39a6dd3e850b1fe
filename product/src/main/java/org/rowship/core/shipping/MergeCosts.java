package org.rowship.core.shipping;

import com.google.common.primitives.Doubles;
import org.jspecify.annotations.Nullable;

/**
 * Chooses between the two ways to merge a snapshot. An in-place merge costs by the received rows,
 * but blocks the writers of those rows and all other channels until it commits. An exchange costs
 * by the tables' rows, and blocks nobody. The rates are those of a 4-core office; see
 * journal/table-exchange.md.
 *
 * @param byteCount the size of the encoded snapshot
 */
public record MergeCosts(long snapshotRowCount, long byteCount, long tableRowCount) {
  private static final double IN_PLACE_SECONDS_PER_ROW = 23e-6;
  private static final double IN_PLACE_SECONDS_PER_BYTE = 2e-8;
  private static final long IN_PLACE_DISK_BYTES_PER_ROW = 300;
  private static final double LOAD_SECONDS_PER_ROW = 2.5e-6;
  private static final double JOIN_SECONDS_PER_ROW = 0.8e-6;
  private static final double COPY_SECONDS_PER_ROW = 3e-6;
  private static final double INDEX_SECONDS_PER_ROW = 1.2e-6;

  /** An exchange can block writers as long. */
  private static final double MAX_WRITER_WAIT_SECONDS = 0.5;

  private static final double MAX_CHANNEL_PAUSE_SECONDS = 4;
  private static final double MIN_IDLE_SECONDS = 3;
  private static final double MAX_DELAY_SECONDS = 30;
  private static final double MIN_PRIORITY_SECONDS = 10;
  private static final double MAX_PRIORITY_SECONDS = 45;

  /** It leaves time for a merge in place within the two minutes of a catch-up. */
  private static final double MIN_DELAY_BESIDE_WRITERS_SECONDS = 45;

  public double estimateInPlaceSeconds() {
    return Math.max(
        IN_PLACE_SECONDS_PER_ROW * snapshotRowCount, IN_PLACE_SECONDS_PER_BYTE * byteCount);
  }

  /** Returns whether a merge in place blocks writers no longer than an exchange can. */
  public boolean isSmall() {
    return estimateInPlaceSeconds() <= MAX_WRITER_WAIT_SECONDS;
  }

  /** Each row gets a new version, index entries and WAL. */
  public long estimateInPlaceDiskBytes() {
    return byteCount + IN_PLACE_DISK_BYTES_PER_ROW * snapshotRowCount;
  }

  /** The load overlaps with the transfer. */
  public double estimateLoadSeconds() {
    return LOAD_SECONDS_PER_ROW * snapshotRowCount;
  }

  /** Returns the time from the end of the load until the exchange. */
  public double estimateFinishSeconds() {
    return 1
        + JOIN_SECONDS_PER_ROW * Math.min(tableRowCount, snapshotRowCount)
        + COPY_SECONDS_PER_ROW * Math.max(0, tableRowCount - snapshotRowCount)
        + INDEX_SECONDS_PER_ROW * Math.max(tableRowCount, snapshotRowCount);
  }

  /**
   * Returns why an in-place merge is better, or null. {@code idleSeconds} is the time since the
   * last local edit.
   */
  public @Nullable String findInPlaceReason(double idleSeconds) {
    double seconds = estimateInPlaceSeconds();
    if (isSmall()) {
      return "the snapshot is small";
    }
    return idleSeconds >= MIN_IDLE_SECONDS
            && seconds <= Math.min(MAX_CHANNEL_PAUSE_SECONDS, estimateFinishSeconds() / 3)
        ? "few of the rows changed, and nobody is writing"
        : null;
  }

  /**
   * Returns whether a long in-place first copy would not wait for the rest of its transfer. It only
   * appends rows, which costs a fraction of a merge.
   */
  public boolean isMergeSlowerThanLink(double transferSecondsLeft) {
    return estimateInPlaceSeconds() / 6 > Math.max(MAX_CHANNEL_PAUSE_SECONDS, transferSecondsLeft);
  }

  /**
   * Returns whether to merge in place after all, when a reader has delayed the exchange for {@code
   * delaySeconds}.
   */
  public boolean isDelayTooLong(double delaySeconds, double idleSeconds) {
    return Math.min(delaySeconds, idleSeconds)
        >= Math.min(MAX_DELAY_SECONDS, MIN_IDLE_SECONDS + 2 * estimateInPlaceSeconds());
  }

  /**
   * Returns whether migrations and large backlogs still wait for an exchange that has been delayed
   * for {@code delaySeconds}. They wait about as long as its repetition would take.
   */
  public boolean keepsPriority(double delaySeconds) {
    return delaySeconds
        < Doubles.constrainToRange(
            estimateLoadSeconds() + estimateFinishSeconds(),
            MIN_PRIORITY_SECONDS,
            MAX_PRIORITY_SECONDS);
  }

  /** Returns whether the delay is so long that blocking the writers is better than waiting on. */
  public boolean isDelayAboveLimit(double delaySeconds) {
    return delaySeconds >= Math.max(MIN_DELAY_BESIDE_WRITERS_SECONDS, 2 * estimateInPlaceSeconds());
  }
}

package org.rowship.core.shipping;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Progress of a snapshot transfer at its receiver. The totals are estimates until the sender has
 * built the whole snapshot.
 *
 * @param totalBytes 0 before the sender has built the first chunk
 * @param mergedRows the rows that are in the shadow tables, or in the open in-place transaction
 * @param laterSeconds the estimated duration of the work whose progress is not counted
 * @param inPlaceReason why the tables are not exchanged, or null
 * @param waitingFor what delays the exchange, or null
 */
public record TransferProgress(
    Phase phase,
    long totalBytes,
    long receivedBytes,
    long totalRows,
    long mergedRows,
    double laterSeconds,
    @Nullable String inPlaceReason,
    @Nullable String waitingFor) {
  public static final TransferProgress REQUESTED =
      new TransferProgress(Phase.RECEIVING, 0, 0, 0, 0, 0, null, null);

  /** An in-place merge has only the first and the last. */
  public enum Phase {
    RECEIVING,
    COPYING,
    INDEXING,
    MERGING_LOCAL_CHANGES,
    EXCHANGING,
    MERGING_IN_PLACE;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * Estimates the time until the snapshot is merged, from the progress since {@code earlier}.
   * Returns null if the transfer or a started merge has made none, or if the exchange is delayed.
   */
  public @Nullable Double estimateSecondsLeft(TransferProgress earlier, double elapsedSeconds) {
    double receiveSeconds =
        extrapolateSeconds(
            totalBytes - receivedBytes, receivedBytes - earlier.receivedBytes, elapsedSeconds);
    double mergeSeconds =
        mergedRows == 0 && earlier.mergedRows == 0
            ? 0
            : extrapolateSeconds(
                totalRows - mergedRows, mergedRows - earlier.mergedRows, elapsedSeconds);
    double seconds = Math.max(receiveSeconds, mergeSeconds) + laterSeconds;
    return totalBytes == 0 || waitingFor != null || Double.isInfinite(seconds)
        ? null
        : Math.max(1, Math.ceil(seconds));
  }

  private static double extrapolateSeconds(long remaining, long progress, double elapsedSeconds) {
    return remaining <= 0
        ? 0
        : (double) remaining * elapsedSeconds / (double) Math.max(0, progress);
  }
}

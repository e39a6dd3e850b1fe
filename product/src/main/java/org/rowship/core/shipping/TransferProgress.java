package org.rowship.core.shipping;

import org.jspecify.annotations.Nullable;

/**
 * Progress of a snapshot transfer at its receiver. The totals are estimates until the sender has
 * built the whole state.
 *
 * @param totalBytes 0 before the sender has built the first part
 */
public record TransferProgress(
    long totalBytes, long receivedBytes, long totalRows, long mergedRows) {

  /**
   * Estimates the time until the state is merged, from the progress since {@code earlier}. Returns
   * null if the transfer or a started merge has made none.
   */
  public @Nullable Double estimateSecondsLeft(TransferProgress earlier, double elapsedSeconds) {
    double receiveSeconds =
        extrapolateSeconds(
            totalBytes - receivedBytes, receivedBytes - earlier.receivedBytes, elapsedSeconds);
    // A merge that has started since earlier has no valid rate yet.
    double mergeSeconds =
        earlier.mergedRows == 0
            ? (double) (totalRows - mergedRows) * CatchUpCosts.MERGE_SECONDS_PER_ROW
            : extrapolateSeconds(
                totalRows - mergedRows, mergedRows - earlier.mergedRows, elapsedSeconds);
    double seconds = Math.max(receiveSeconds, mergeSeconds);
    return totalBytes == 0 || Double.isInfinite(seconds) ? null : Math.max(1, Math.ceil(seconds));
  }

  private static double extrapolateSeconds(long remaining, long progress, double elapsedSeconds) {
    return remaining <= 0
        ? 0
        : (double) remaining * elapsedSeconds / (double) Math.max(0, progress);
  }
}

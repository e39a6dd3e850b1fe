package org.rowship.core.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferProgressTest {
  @ParameterizedTest
  @CsvSource({
    // The link is slower than the merge.
    "100, 200, 0, 0, 16",
    "100, 200, 100, 600, 16",
    // The merge is slower than the link.
    "100, 600, 100, 150, 34",
    "1000, 1000, 100, 150, 34",
    // The link or the merge has stalled, or the merge has rolled back.
    "200, 200, 0, 0,",
    "1000, 1000, 100, 100,",
    "100, 200, 100, 0,"
  })
  void estimatesSlowerOfReceivingAndMerging(
      long earlierBytes, long bytes, long earlierRows, long rows, @Nullable Double expected) {
    TransferProgress earlier = createProgress(1000, earlierBytes, 1000, earlierRows);
    assertThat(createProgress(1000, bytes, 1000, rows).estimateSecondsLeft(earlier, 2))
        .isEqualTo(expected);
  }

  @Test
  void addsLaterPhasesUnlessExchangeIsDelayed() {
    TransferProgress indexing =
        new TransferProgress(TransferProgress.Phase.INDEXING, 9, 9, 5, 5, 17.5, null, null);
    assertThat(indexing.estimateSecondsLeft(indexing, 2)).isEqualTo(18);
    TransferProgress delayed =
        new TransferProgress(TransferProgress.Phase.EXCHANGING, 9, 9, 5, 5, 1, null, "a dump");
    assertThat(delayed.estimateSecondsLeft(indexing, 2)).isNull();
  }

  @Test
  void hasNoEstimateBeforeFirstChunk() {
    TransferProgress empty = createProgress(0, 0, 1000, 0);
    assertThat(empty.estimateSecondsLeft(empty, 2)).isNull();
  }

  private static TransferProgress createProgress(
      long totalBytes, long bytes, long totalRows, long rows) {
    return new TransferProgress(
        TransferProgress.Phase.RECEIVING, totalBytes, bytes, totalRows, rows, 0, null, null);
  }
}

package org.rowship.core.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.SnapshotEstimate;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.version.VersionVector;

/** The state has 12 million rows of 40 bytes, and its merge takes at least 96 s. */
class EarlyMergeRuleTest {
  private static final long SECOND_NANOS = 1_000_000_000L;

  @ParameterizedTest
  @CsvSource({
    "0, 0, 12000000, 2",
    // An average since the first chunk would reach 3 MB/s only after 60 s.
    "30, 500000, 5500000, 32",
    "30, 0, 12000000, 32",
    // The last chunks arrive after 480 s and 240 s.
    "0, 0, 1000000, 384",
    "0, 0, 2000000, 144"
  })
  void startsOnceMergeWouldNotWait(
      int slowSeconds, long slowBytesPerSecond, long bytesPerSecond, int expectedSecond) {
    EarlyMergeRule rule = new EarlyMergeRule(0, 0);
    int second = 0;
    long byteCount = 0;
    while (!rule.mayStart(createHeader(byteCount), byteCount, second * SECOND_NANOS)) {
      byteCount += second++ < slowSeconds ? slowBytesPerSecond : bytesPerSecond;
    }
    assertThat(second).isBetween(expectedSecond, expectedSecond + 2);
  }

  @Test
  void continuesUntilAverageRateIsHalfOfRequiredRate() {
    EarlyMergeRule rule = new EarlyMergeRule(0, 0);
    assertThat(rule.mayStart(createHeader(12_000_000), 12_000_000, 2 * SECOND_NANOS)).isTrue();
    assertThat(rule.mayContinue(12_000_000, 7 * SECOND_NANOS)).isTrue();
    assertThat(rule.mayContinue(12_000_000, 9 * SECOND_NANOS)).isFalse();
  }

  private static SnapshotHeader createHeader(long byteCount) {
    return new SnapshotHeader(
        VersionVector.EMPTY,
        VersionVector.EMPTY,
        new SnapshotEstimate(12_000_000, 0, List.of()),
        byteCount / 40,
        new ChunkedPayload(1, (int) (byteCount / ChunkedPayload.CHUNK_BYTES), byteCount),
        false);
  }
}

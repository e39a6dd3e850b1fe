package org.rowship.core.segment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.version.VersionVector;

class SnapshotHeaderTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0, false, 1000, 0",
    "100, 4000, false, 1000, 40000",
    // An incomplete state is never reported as fully received.
    "1200, 48000, false, 1201, 48040",
    "900, 36000, true, 900, 36000"
  })
  void extrapolatesTotalsUntilStateIsComplete(
      long rowCount, long byteCount, boolean isComplete, long expectedRows, long expectedBytes) {
    SnapshotHeader header =
        new SnapshotHeader(
            VersionVector.EMPTY,
            VersionVector.EMPTY,
            1000,
            rowCount,
            new ChunkedPayload(1, 1, byteCount),
            isComplete);
    assertThat(header.getExpectedRowCount()).isEqualTo(expectedRows);
    assertThat(header.getExpectedByteCount()).isEqualTo(expectedBytes);
  }
}

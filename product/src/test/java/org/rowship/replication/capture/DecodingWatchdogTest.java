package org.rowship.replication.capture;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.replication.capture.DecodingWatchdog.Sample;

class DecodingWatchdogTest {
  @ParameterizedTest
  @CsvSource({
    "spills small subtransactions, 900, 5000, 14000000, 200, true,  0, true",
    "spills a large transaction,   900,   12, 96000000, 200, true,  0, false",
    "is busy and silent,           900,    0,        0, 100, true,  0, true",
    "sends a large transaction,    900,    0,        0, 100, true,  9, false",
    "skips local tables,           900,    0,        0, 200, true,  0, false",
    "waits for a lock or the agent, 900,   0,        0, 100, false, 0, false",
    "has caught up,                100,    0,        0, 100, true,  0, false"
  })
  void recognizesAStalledSender(
      String description,
      long flushLsn,
      long spillCount,
      long spillBytes,
      long sentLsn,
      boolean isBusy,
      long messageCount,
      boolean isStalled) {
    Sample earlier = new Sample(1, 0, 0, 100, flushLsn, true, 0);
    Sample later = new Sample(1, spillCount, spillBytes, sentLsn, flushLsn, isBusy, messageCount);
    assertThat(later.isStalledSince(earlier)).as(description).isEqualTo(isStalled);
  }
}

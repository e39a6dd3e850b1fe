package org.rowship.core.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpCostsTest {
  @ParameterizedTest
  @CsvSource({
    "80000000, 12000000, Infinity, true",
    "2000000, 12000000, 10, false",
    "20000000, 12000000, 100, false",
    "2000000, 100000, 100, false",
    "2000000, 100000, 1, true",
    "26000000, 12000000, 100, false",
    "26000000, 12000000, 10, true",
    "10000, 100, 0, false",
    "0, 0, 0, false"
  })
  void choosesStateOnlyIfReplayIsSlowAndStateIsMuchFaster(
      long changeCount, long tableRowCount, double mbitPerSecond, boolean expected) {
    CatchUpCosts costs = new CatchUpCosts(changeCount, changeCount * 30, mbitPerSecond * 1e6 / 8);
    assertThat(costs.isReplayTooSlow() && costs.isSnapshotMuchFaster(tableRowCount))
        .isEqualTo(expected);
  }
}

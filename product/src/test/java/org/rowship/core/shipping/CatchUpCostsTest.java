package org.rowship.core.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpCostsTest {
  @ParameterizedTest
  @CsvSource({
    // A depot that can exchange its tables.
    "80000000, 12000000, Infinity, 1, true, true",
    "12000000, 12000000, 100, 1, true, true",
    "2000000, 12000000, 10, 1, true, false",
    "2000000, 100000, 100, 1, true, false",
    "2000000, 100000, 1, 1, true, true",
    "10000, 100, 0, 1, true, false",
    "0, 0, 0, 1, true, false",
    // Snapshots would cross four links one after another.
    "12000000, 12000000, 100, 4, true, false",
    // A depot that merges in place.
    "80000000, 12000000, Infinity, 1, false, true",
    "26000000, 12000000, 100, 1, false, false"
  })
  void choosesSnapshotOnlyIfReplayIsSlowAndSnapshotIsMuchFaster(
      long changeCount,
      long tableRowCount,
      double mbitPerSecond,
      int hopCount,
      boolean canExchange,
      boolean expected) {
    CatchUpCosts costs = new CatchUpCosts(changeCount, changeCount * 30, mbitPerSecond * 1e6 / 8);
    assertThat(
            costs.isReplayTooSlow()
                && costs.isSnapshotMuchFaster(tableRowCount, hopCount, canExchange))
        .isEqualTo(expected);
  }
}

package org.rowship.core.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpCostsTest {
  @ParameterizedTest
  @CsvSource({
    // A depot that can exchange its tables.
    "80000000, 12000000, Infinity, true, true",
    "12000000, 12000000, 100, true, true",
    "2000000, 12000000, 10, true, false",
    "2000000, 100000, 100, true, false",
    "2000000, 100000, 1, true, true",
    "10000, 100, 0, true, false",
    "0, 0, 0, true, false",
    // An exchange copies the unchanged rows too.
    "4000000, 12000000, 100, true, false",
    // A depot that merges in place.
    "80000000, 12000000, Infinity, false, true",
    "26000000, 12000000, 100, false, false"
  })
  void choosesSnapshotOnlyIfReplayIsSlowAndSnapshotIsMuchFaster(
      long changeCount,
      long tableRowCount,
      double mbitPerSecond,
      boolean canExchange,
      boolean expected) {
    CatchUpCosts costs =
        new CatchUpCosts(changeCount, changeCount * 30, mbitPerSecond * 1e6 / 8, 1);
    assertThat(costs.isReplayTooSlow() && costs.isSnapshotMuchFaster(tableRowCount, canExchange))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    // Each row has changed once.
    "12000000, 0.03, 10, false",
    "12000000, 0.06, 10, false",
    // A day of 3,000 edits/s.
    "260000000, 0.06, 10, true",
    // The link and the depot have little to do, but the sender would filter for minutes.
    "260000000, 0.001, 1000, true"
  })
  void countsOnlyTheHeldRowsOfAPartialOffice(
      long changeCount, double heldShare, double mbitPerSecond, boolean expected) {
    CatchUpCosts costs =
        new CatchUpCosts(changeCount, changeCount * 55, mbitPerSecond * 1e6 / 8, heldShare);
    assertThat(costs.isReplayTooSlow() && costs.isSnapshotMuchFaster(12_000_000, true))
        .isEqualTo(expected);
  }
}

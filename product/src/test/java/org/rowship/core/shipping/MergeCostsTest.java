package org.rowship.core.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergeCostsTest {
  @ParameterizedTest
  @CsvSource({
    "1000, 40, 0, true", "1000, 100000, 0, false",
    // 1% of the rows would block writers for seconds, so that is done only while nobody writes.
    "120000, 40, 0, false", "120000, 40, 60, true",
    "1800000, 40, 60, false", "12000000, 40, 60, false"
  })
  void mergesInPlaceOnlyIfThatBlocksNobodyForLong(
      long rowCount, int rowBytes, double idleSeconds, boolean expected) {
    MergeCosts costs = new MergeCosts(rowCount, rowCount * rowBytes, 12_000_000);
    assertThat(costs.findInPlaceReason(idleSeconds) != null).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"3600, 1, false", "5, 3600, false", "30, 30, true"})
  void givesUpDelayedExchangeOnlyAfterEditsStop(
      double delaySeconds, double idleSeconds, boolean expected) {
    assertThat(new MergeCosts(12_000_000, 0, 12_000_000).isDelayTooLong(delaySeconds, idleSeconds))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"60000, 44, false", "60000, 45, true", "12000000, 500, false", "12000000, 600, true"})
  void limitsDelayBesideWritersByTheirWaitInPlace(
      long rowCount, double delaySeconds, boolean expected) {
    assertThat(new MergeCosts(rowCount, 0, rowCount).isDelayAboveLimit(delaySeconds))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"60000, 9, true", "60000, 10, false", "12000000, 44, true", "12000000, 45, false"})
  void keepsPriorityForAboutTheTimeOfARepetition(
      long rowCount, double delaySeconds, boolean expected) {
    assertThat(new MergeCosts(rowCount, 0, rowCount).keepsPriority(delaySeconds))
        .isEqualTo(expected);
  }
}

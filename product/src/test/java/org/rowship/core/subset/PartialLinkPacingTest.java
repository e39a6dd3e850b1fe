package org.rowship.core.subset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.core.subset.PartialLinkPacing.FULL_ROUND_CHANGE_COUNT;
import static org.rowship.core.subset.PartialLinkPacing.REPORT_BURST_COUNT;
import static org.rowship.core.subset.PartialLinkPacing.REPORT_INTERVAL_NANOS;
import static org.rowship.core.subset.PartialLinkPacing.ROUND_INTERVAL_NANOS;

import org.junit.jupiter.api.Test;

class PartialLinkPacingTest {
  private static final long START_NANOS = -5;

  private final PartialLinkPacing pacing = new PartialLinkPacing(START_NANOS);

  @Test
  void delaysOnlyASmallScopedRoundThatFollowsAnother() {
    assertThat(pacing.getRoundDelayNanos(1, false, START_NANOS)).isZero();
    pacing.recordRound(START_NANOS);

    assertThat(pacing.getRoundDelayNanos(1, false, START_NANOS + 1))
        .isEqualTo(ROUND_INTERVAL_NANOS - 1);
    assertThat(pacing.getRoundDelayNanos(1, true, START_NANOS + 1)).isZero();
    assertThat(pacing.getRoundDelayNanos(FULL_ROUND_CHANGE_COUNT, false, START_NANOS + 1)).isZero();
    assertThat(pacing.getRoundDelayNanos(1, false, START_NANOS + ROUND_INTERVAL_NANOS)).isZero();
  }

  @Test
  void allowsABurstOfReportsAndThenOneInEachInterval() {
    assertThat(sendReports(START_NANOS)).isEqualTo(REPORT_BURST_COUNT);
    assertThat(sendReports(START_NANOS + REPORT_INTERVAL_NANOS - 1)).isZero();
    assertThat(sendReports(START_NANOS + REPORT_INTERVAL_NANOS)).isOne();
    assertThat(sendReports(START_NANOS + 100 * REPORT_INTERVAL_NANOS))
        .isEqualTo(REPORT_BURST_COUNT);
  }

  private int sendReports(long nowNanos) {
    int reportCount = 0;
    for (; pacing.allowsReport(nowNanos); reportCount++) {
      pacing.recordReport(nowNanos);
    }
    return reportCount;
  }
}

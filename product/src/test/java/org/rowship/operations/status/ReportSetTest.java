package org.rowship.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportSetTest {
  @ParameterizedTest
  @CsvSource({"5000, 5000, false", "9000, 100, true", "100, 9000, true", "100, 15000, false"})
  void reportBehindASilentLinkIsNotCurrent(
      long idleMillis, long unansweredMillis, boolean expected) {
    OfficeReport.Link link =
        new OfficeReport.Link(
            2,
            true,
            idleMillis,
            null,
            OfficeReport.Backlog.EMPTY,
            0,
            0,
            null,
            null,
            null,
            unansweredMillis);
    ReportSet reports =
        new ReportSet(
            1, List.of(createReport(1, link), createReport(2)), ReportSet.MAX_RESPONSE_TIME);
    assertThat(reports.findCurrentReport(2) != null).isEqualTo(expected);
  }

  private static OfficeReport.Aged createReport(int officeId, OfficeReport.Link... links) {
    return new OfficeReport.Aged(
        0,
        new OfficeReport(
            officeId,
            true,
            List.of(),
            null,
            OfficeReport.Backlog.EMPTY,
            List.of(),
            List.of(links),
            null,
            null,
            null,
            null));
  }
}

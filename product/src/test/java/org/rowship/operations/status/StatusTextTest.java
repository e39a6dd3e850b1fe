package org.rowship.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rowship.platform.config.Json;

class StatusTextTest {
  @Test
  void formatsResponseOfFormat1Agent() throws IOException {
    NetworkStatus status =
        Json.MAPPER.readValue(
            """
            {"office": "head", "generated_at": "2027-01-01T00:00:00Z", "severity": "ok", "problems": [], "open_conflicts": 0,
             "offices": [{"id": 1, "name": "head", "depth": 0, "reachable": true, "report_age_seconds": 0.0, "has_rows": true,
               "apply_backlog_rows": 70000, "apply_lag_seconds": 3.0, "lag_seconds": 3.0, "bottleneck": "apply",
               "state_transfers": [], "blocked_lanes": [], "tokens_suspended_by": []}]}
            """,
            NetworkStatus.class);
    assertThat(StatusText.formatStatus(status, false)).contains("1 of 1 offices", "70,000");
    assertThat(DelayText.describeDelay(status.offices().get(0)))
        .contains("the apply is the bottleneck");
  }

  @Test
  void foldsHealthyDepotsIntoOneRowForEachHub() {
    String text = StatusText.formatStatus(new MockNetwork(6, 40).createStatus(), false);

    assertThat(text.lines()).hasSize(18);
    assertThat(text)
        .startsWith("OK: 247 of 247 offices")
        .containsPattern("\n  hub-2 .*\n    depot-41 and 39 more +connected .* 400 \\(8.0 kB\\) ")
        .contains("--all");
  }

  @Test
  void foldsManyHealthySubtreesAndKeepsThePathToAProblem() {
    NetworkStatus status = new MockNetwork(50, 4).cutLink("depot-199").createStatus();

    assertThat(FoldedTree.listRows(status))
        .extracting(row -> row.get(0).name() + " " + row.size())
        .containsExactly("head 1", "hub-50 1", "depot-199 1", "depot-197 3", "hub-1 245");
  }

  @Test
  void printsProblemsFirstAndGroupsSimilarOnes() {
    String text = StatusText.formatStatus(MockNetwork.createIncident(), false);

    assertThat(text.lines()).hasSizeLessThan(32);
    assertThat(text)
        .containsSubsequence(
            "critical: depot-90: its database is down",
            "warning: depot-161: the link to hub-5",
            "  similar at 29 more: depot-162, depot-163",
            "warning: hub-6: the link to head",
            "OFFICE",
            "  hub-3 ",
            "    depot-90 ",
            "    depot-81 and 38 more ",
            "    depot-161 and 29 more  disconnected",
            "    depot-201 and 39 more  unknown",
            "  hub-2 ",
            "    depot-41 and 19 more ",
            "  hub-1 ");
  }

  @Test
  void keepsProblemsWithDifferentParentsApart() {
    MockNetwork network = new MockNetwork(2, 40);
    IntStream.rangeClosed(37, 44).forEach(index -> network.cutLink("depot-" + index));

    assertThat(ProblemGroup.groupProblems(network.createStatus().problems()))
        .extracting(group -> group.first().office() + " " + group.similarOffices().size())
        .containsExactly("depot-37 3", "depot-41 3");
  }

  @Test
  void listsEachOfficeAndProblemOnRequestOrInASmallNetwork() {
    NetworkStatus incident = MockNetwork.createIncident();
    assertThat(StatusText.formatStatus(incident, true).lines())
        .hasSize(4 + incident.problems().size() + 247);
    assertThat(StatusText.formatStatus(new MockNetwork(1, 48).createStatus(), false).lines())
        .hasSize(3 + 50);
  }
}

package org.rowship.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
    assertThat(StatusText.formatStatus(status)).contains("1 of 1 offices", "70,000");
    assertThat(DelayText.describeDelay(status.offices().get(0)))
        .contains("the apply is the bottleneck");
  }
}

package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.testing.TortureRun;

/**
 * The fault test with table exchanges and evictions. After a failure, its record and the logs stay
 * on disk.
 */
class ExchangeTortureIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** The plan rebuilds three offices that have no replica trigger. */
  @Test
  void promisesHoldAcrossExchangesAndEvictions() throws Exception {
    String report =
        new TortureRun(directory, Map.of())
            .runFaultTest(
                "--seed 7 --offices 5 --seconds 45 --fault-gap 3 --faults wipe,log_expiry,row_lock,cut"
                    + " --edit-rate 200 --token-rate 30 --cell-rate 200 --shared-label-rate 100"
                    + " --backlog-office depot-1 --backlog-rows 90000 --audit-interval 5 --processes 2");
    assertThat(report)
        .containsPattern("\"exchanges_after_setup\": [1-9]")
        .containsPattern("\"shared_label_edits\": [1-9]")
        .contains("\"unique_violation\":");
  }
}

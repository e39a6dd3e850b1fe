package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.testing.TortureRun;

/**
 * The fault test in a new network with fast links. After a failure, its record and the logs stay on
 * disk.
 */
class PlainTortureIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void promisesHoldUnderRandomFaults() throws Exception {
    String report =
        new TortureRun(directory, Map.of())
            .runFaultTest(
                "--seed 1 --offices 5 --seconds 45 --fault-gap 2.5 --edit-rate 300"
                    + " --token-rate 30 --cell-rate 500 --audit-interval 1 --processes 2");
    assertThat(report)
        .contains(
            "\"restore\":", "\"wipe\":", "\"granted\":", "\"concurrent_edit\":", "\"in_place\":");
  }

  @Test
  void promisesHoldAcrossAPromotion() throws Exception {
    String report =
        new TortureRun(directory, Map.of())
            .runFaultTest(
                "--seed 4 --offices 5 --seconds 45 --fault-gap 8 --faults kill,pause,migration,move"
                    + " --promote hub-1 --edit-rate 100 --token-rate 20 --cell-rate 100 --processes 2");
    assertThat(report).contains("\"promotion\": 1", "\"granted\":");
  }
}

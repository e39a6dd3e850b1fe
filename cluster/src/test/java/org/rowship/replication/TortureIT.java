package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.platform.config.ForcedThinLinks;
import org.rowship.testing.ReleasedBuild;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TortureRun;

/**
 * The fault test with all features together. After a failure, its record and the logs stay on disk.
 */
class TortureIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void checkerCatchesPlantedFaults() throws Exception {
    assertThat(
            new TortureRun(directory, Map.of())
                .runPython("unittest discover -s torture/tests -t .", List.of()))
        .containsPattern("Ran [1-9]");
  }

  /**
   * After a rolling upgrade, a hub returns with an old disk, both hubs fail together, and one
   * returns with an empty disk. Meanwhile the head office is replaced, and restarts. The seed's
   * plan also has each default kind of fault.
   */
  @Test
  void promisesHoldFromAnUpgradeThroughFailoversAndAPromotion() throws Exception {
    ReleasedBuild.runRowship(ReleasedVersion.FORMAT_3, List.of("--version")).assertSuccess();
    String report =
        new TortureRun(directory, Map.of(ForcedThinLinks.SETTING_NAME, "true"))
            .runFaultTest(
                "--seed 88 --offices 5 --upgrade-seconds 12 --seconds 67 --fault-gap 2.5 --failovers"
                    + " --promote hub-1 --edit-rate 200 --token-rate 30 --cell-rate 300 --processes 2",
                "--upgrade-from="
                    + TortureRun.quoteCommand(
                        ReleasedBuild.createBuilder(ReleasedVersion.FORMAT_3, List.of())));
    assertThat(report)
        .contains("\"upgrade\": 5", "\"promotion\": 1", "\"restore\":", "\"wipe\":")
        .contains("\"granted\":", "\"concurrent_edit\":", "\"in_place\":")
        .containsPattern("\"uplink_switches\": [1-9]");
  }
}

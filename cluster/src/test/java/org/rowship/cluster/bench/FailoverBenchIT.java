package org.rowship.cluster.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.PortRange;
import org.rowship.testing.CommandResult;

/** The command {@code bench failover}. */
class FailoverBenchIT {
  @TempDir Path directory;

  @AfterEach
  void destroyCluster() throws IOException {
    LocalCluster.destroyIfPresent(directory);
  }

  @Test
  void tokensStallFromTheKillOfTheHeadOfficeUntilAfterThePromotion() throws Exception {
    JsonNode result =
        CommandResult.runRowship(
                "bench",
                "failover",
                "--directory=" + directory,
                "--base-port=" + PortRange.reservePorts(21),
                "--offices=5",
                "--rows=2000",
                "--rate=50",
                "--live-duration=1s",
                "--failing=head",
                "--fault=promotion",
                "--fault-duration=3s",
                "--timeout=4m",
                "--json")
            .assertSuccess()
            .parseJson();

    double promotionSeconds = result.at("/promotion/max").asDouble();
    assertThat(promotionSeconds).isPositive();
    assertThat(result.at("/during_outage/tokens/max").asDouble()).isGreaterThan(promotionSeconds);
    assertThat(result.at("/during_outage/edits_by_pair/max").asDouble()).isPositive();
    assertThat(result.get("problems")).isEmpty();
  }

  @Test
  void depotIsRefusedAsTheFailingOffice() throws Exception {
    CommandResult.runRowship("bench", "failover", "--failing=depot-1")
        .assertFailure("--failing is 'depot-1', expected head or one of [hub-1, hub-2]");
  }
}

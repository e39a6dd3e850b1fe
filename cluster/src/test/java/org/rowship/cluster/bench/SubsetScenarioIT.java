package org.rowship.cluster.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.TableDigests;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.Waits;

/** The commands {@code demo subsets} and {@code bench subsets}, and that their check can fail. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SubsetScenarioIT {
  private static final String SWAP_ROW =
      """
      SET session_replication_role = replica;
      DELETE FROM shipment WHERE id = (SELECT min(id) FROM shipment);
      INSERT INTO shipment VALUES (-1, 1, 2, 1, '', '', 0, 0);
      DELETE FROM scan WHERE shipment_id = (SELECT max(shipment_id) FROM scan)
      """;

  @TempDir Path directory;

  @AfterEach
  void destroyCluster() throws IOException {
    LocalCluster.destroyIfPresent(directory);
  }

  @Test
  void demoPassesAndItsCheckerFindsAMissingAndASurplusRow() throws Exception {
    CommandResult demo =
        CommandResult.runRowship(
            "demo", "subsets", "--directory=" + directory, reservePorts(6), "--keep");
    assertThat(demo.assertSuccess().stdout())
        .containsSubsequence(
            "at head, hub, depot-full, depot-1, depot-2\n",
            "at head, hub, depot-full, depot-1, depot-3\n",
            "because its subscription is 1");

    LocalCluster cluster = LocalCluster.open(directory);
    ShipmentModel model = new ShipmentModel(new LocalDeployment(cluster), SubsetDemo.NETWORK);
    // Anti-entropy would repair the rows.
    cluster.getOffice("depot-3").kill(ProcessKind.AGENT);
    try (Connection connection = cluster.getOffice("depot-3").connectAsAdmin()) {
      Sql.execute(connection, SWAP_ROW);
    }
    assertThatThrownBy(model::checkOffices)
        .hasMessageContainingAll(
            "depot-3 has 1 missing shipments",
            "depot-3 has 1 surplus shipments, such as -1",
            "depot-3 differs from head in table scan");

    CommandResult.runRowship(
            "cluster",
            "add",
            "depot-9",
            "--parent=hub",
            "--subscription=2",
            "--directory=" + directory)
        .assertSuccess();
    LocalOffice added = LocalCluster.open(directory).getOffice("depot-9");
    List<String> tableNames = List.of("shipment", "scan");
    Waits.waitUntilAsserted(
        () ->
            assertThat(TableDigests.computeDigests(added, tableNames))
                .isEqualTo(TableDigests.computeDigests(cluster.getOffice("depot-2"), tableNames)));
  }

  @Test
  void benchmarkMeasuresEachPhase() throws Exception {
    JsonNode result =
        CommandResult.runRowship(
                "bench",
                "subsets",
                "--directory=" + directory,
                reservePorts(4),
                "--depots=1",
                "--rows=5000",
                "--rate=200",
                "--live-duration=2s",
                "--json")
            .assertSuccess()
            .parseJson();

    assertThat(result.at("/depots/1/shipment_count").asLong()).isBetween(1250L, 2000L);
    assertThat(result.get("phases")).hasSize(3);
    assertThat(result.at("/phases/2/depots/1/link_bytes").asLong())
        .isPositive()
        .isLessThan(result.at("/phases/2/depots/0/link_bytes").asLong());
  }

  private static String reservePorts(int officeCount) throws IOException {
    return "--base-port=" + PortRange.reservePorts(1 + 4 * officeCount);
  }
}

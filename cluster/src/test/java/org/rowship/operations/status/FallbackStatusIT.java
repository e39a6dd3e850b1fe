package org.rowship.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.MoreCollectors;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** What the operator's commands say about depot-1, whose fallback is hub-2. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FallbackStatusIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          TestCluster.CHAIN + "hub-2: {id: 4, parent: head}\n",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY)");

  private static CommandResult runCommand(String arguments) throws IOException {
    return cluster.runCommand(arguments.split(" "));
  }

  private static void waitUntilMetric(String sample) {
    Waits.waitUntilAsserted(
        () -> assertThat(cluster.sendGet("head", "/metrics").body()).contains(sample));
  }

  @Test
  @Order(1)
  void doctorNamesABlockedFallbackWhileAllLinksWork() throws Exception {
    waitUntilMetric("rowship_fallback_ready{office=\"depot-1\",peer=\"hub-2\"} 1");

    // The omitted metric exists only after a comparison has finished.
    Pattern.compile("rowship_(?!anti_entropy_differences)\\w+")
        .matcher(Files.readString(Path.of("docs/alerts.yml")))
        .results()
        .forEach(name -> waitUntilMetric("# TYPE " + name.group() + " "));

    runCommand("cluster link cut depot-1 --peer hub-2").assertSuccess();

    waitUntilMetric("rowship_fallback_ready{office=\"depot-1\",peer=\"hub-2\"} 0");
    Waits.waitUntilAsserted(
        () ->
            assertThat(runCommand("status").assertSuccess().stdout())
                .containsPattern("depot-1 +connected .*fallback hub-2 unreachable"));
    assertThat(runCommand("doctor").stdout())
        .contains("warning: fallback depot-1 to hub-2: expected connected, actual unreachable");
  }

  @Test
  @Order(2)
  void officeOnItsFallbackConvergesAndIsVerified() throws Exception {
    runCommand("cluster link cut depot-1 --peer hub-1").assertSuccess();
    cluster.execute("depot-1", "INSERT INTO item VALUES (1)");

    runCommand("wait").assertSuccess();
    assertThat(cluster.queryLong("hub-1", "SELECT count(*) FROM item")).isOne();
    runCommand("verify").assertSuccess();
    waitUntilMetric("rowship_office_on_fallback{office=\"depot-1\"} 1");
    Waits.waitUntilAsserted(
        () ->
            assertThat(runCommand("status").stdout())
                .startsWith("WARNING: 4 of 4 offices reachable from head, up to date")
                .containsPattern("depot-1 +connected .*via hub-2")
                .containsPattern("depot-1: the link to hub-1 is down .* uses its fallback hub-2"));
  }

  @Test
  @Order(3)
  void onlyTheDeadHubIsBlamed() throws Exception {
    cluster.kill("hub-1", ProcessKind.BOTH);
    cluster.execute("depot-1", "INSERT INTO item VALUES (2)");
    cluster.waitUntilValue("head", "SELECT count(*) FROM item", 2);

    Waits.waitUntilAsserted(
        () -> {
          JsonNode status = runCommand("status --json").parseJson();
          assertThat(status.get("problems").findValuesAsText("office")).containsOnly("hub-1");
          JsonNode depot =
              Streams.stream(status.get("offices"))
                  .filter(office -> office.get("name").asText().equals("depot-1"))
                  .collect(MoreCollectors.onlyElement());
          assertThat(depot.get("parent").asText()).isEqualTo("hub-1");
          assertThat(depot.get("uplink").asText()).isEqualTo("hub-2");
          assertThat(depot.get("route_root").asText()).isEqualTo("head");
          assertThat(depot.at("/fallbacks/0/state").asText()).isEqualTo("ready");
        });
    Waits.waitUntilAsserted(
        () ->
            assertThat(runCommand("wait --timeout 3s").assertFailure("hub-1").stderr())
                .doesNotContain("depot-1"));
    CommandResult verification = runCommand("verify --timeout 5s");
    assertThat(verification.exitCode()).isNotZero();
    assertThat(verification.stdout() + verification.stderr()).contains("hub-1");
  }
}

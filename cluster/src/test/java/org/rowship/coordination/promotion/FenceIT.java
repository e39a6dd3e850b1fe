package org.rowship.coordination.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.DependentSteps;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A promotion that needs the answers of other hubs, and old disks that have forgotten it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FenceIT {
  private static final String[] SURVIVORS = {"hub-1", "hub-2", "depot-1"};
  private static final TestCluster cluster =
      PromotionNetwork.createCluster(
          """
          head: {id: 1}
          hub-1: {id: 2, parent: head}
          hub-2: {id: 3, parent: head}
          hub-3: {id: 4, parent: head}
          depot-1: {id: 5, parent: hub-1, fallbacks: [hub-2]}
          """);
  private static final PromotionNetwork network = new PromotionNetwork(cluster);

  @RegisterExtension static final DependentSteps steps = new DependentSteps(cluster);

  private static Path firstHubDisk;
  private static Path secondHubDisk;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster.start();
    cluster.waitUntilConverged();
    firstHubDisk = cluster.copyDisk("hub-1");
    secondHubDisk = cluster.copyDisk("hub-2");
    cluster.getCluster().startAll();
    network.incrementPrice("hub-3", 1);
    cluster.waitUntilConverged();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  @Order(1)
  void fenceRefusesTheHeadOfficeUntilItIsCancelled() throws Exception {
    try (Connection blocker = cluster.connect("hub-1")) {
      blocker.setAutoCommit(false);
      Sql.execute(blocker, "LOCK TABLE item");
      cluster.execute("head", "INSERT INTO item VALUES ('blocked')");
      cluster.waitUntilValue("hub-2", "TABLE item", "blocked");
      cluster.kill("head", ProcessKind.AGENT);
      Waits.waitUntilAsserted(
          () -> network.promote("hub-1", "--timeout", "5s").assertFailure("The fence stays"));
    }
    cluster.start("head", ProcessKind.AGENT);
    network.waitUntilLogged("head", "the promotion of hub-1 has fenced head");
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("status", "--office", "hub-1").stdout())
                .contains("its promotion has fenced head"));
    network.promote("hub-2", "--cancel").assertFailure("run this command at hub-1");

    network.promote("hub-1", "--cancel").assertSuccess();

    network.incrementPrice("depot-1", 2);
    cluster.waitUntilConverged();
  }

  @Test
  @Order(2)
  void destroyedHubIsRetiredOnlyByName() throws Exception {
    cluster.kill("head", ProcessKind.AGENT);
    cluster.execute("head", "UPDATE rate SET price = 99 WHERE id = 3");
    cluster.kill("head", ProcessKind.BOTH);
    cluster.kill("hub-3", ProcessKind.BOTH);
    Waits.waitUntilAsserted(
        () ->
            network
                .promote("hub-1", "--timeout", "2s")
                .assertFailure("hub-3; start or reconnect")
                .assertFailure("Nothing was changed"));

    JsonNode result =
        network
            .promote("hub-1", "--without", "hub-3", "--ca", network.getAuthorityBackup(), "--json")
            .assertSuccess()
            .parseJson();

    assertThat(result.path("new_parents").toString())
        .isEqualTo("{\"depot-1\":\"hub-2\",\"hub-2\":\"hub-1\"}");
    for (int id = 1; id <= 3; id++) {
      network.incrementPrice("hub-2", id);
    }
    network.waitUntilEqual(SURVIVORS);
    assertThat(network.readTree("depot-1"))
        .containsExactly("hub-1", "hub-2<hub-1", "depot-1<hub-2");
    assertThat(cluster.queryStrings("hub-1", "SELECT price FROM rate WHERE id <= 3 ORDER BY id"))
        .containsExactly("2", "2", "1");
  }

  @Test
  @Order(3)
  void hubFromBeforeTheFenceHaltsAfterItHasMetTheOldHeadOffice() throws Exception {
    for (String office : List.of("hub-1", "depot-1")) {
      cluster.kill(office, ProcessKind.AGENT);
    }
    cluster.restoreDisk("hub-2", secondHubDisk);
    cluster.start("head", ProcessKind.BOTH);
    cluster.start("hub-2", ProcessKind.BOTH);
    assertOldHeadOfficeWithholdsChangesAndReceipts();
    cluster.runCommand("office", "vouch", "head", "--office", "head").assertSuccess();
    cluster.waitUntilValue("hub-2", "SELECT price FROM rate WHERE id = 3", 99);
    cluster.kill("head", ProcessKind.BOTH);
    cluster.execute("hub-2", "INSERT INTO item VALUES ('own')");

    cluster.start("hub-1", ProcessKind.AGENT);
    network.waitUntilLogged("hub-2", "replication is halted: this office has changes");
    assertThat(cluster.queryString("hub-1", "SELECT count(*) FROM rowship.conflict"))
        .isEqualTo("0");

    cluster.getOffice("hub-2").stop();
    cluster.start("hub-2", ProcessKind.DATABASE);
    cluster.runCommand("office", "recover", "--office", "hub-2").assertSuccess();
    cluster.start("hub-2", ProcessKind.AGENT);
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.runCommand("wait", "--allow-unadopted").assertSuccess();
    cluster.runCommand("office", "adopt", "--office", "hub-2").assertSuccess();
    network.waitUntilEqual(SURVIVORS);
    assertThat(cluster.queryStrings("depot-1", "TABLE item")).contains("own");
    assertThat(cluster.queryString("hub-2", "SELECT price FROM rate WHERE id = 3")).isEqualTo("1");
  }

  private static void assertOldHeadOfficeWithholdsChangesAndReceipts() throws Exception {
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("status", "--office", "head").stdout())
                .contains("it may have been replaced"));
    assertThat(cluster.queryString("head", "SELECT rowship.wait_until_reached('head', '2 s')"))
        .isEqualTo("f");
    assertThat(cluster.queryLong("hub-2", "SELECT price FROM rate WHERE id = 3")).isZero();
  }

  @Test
  @Order(4)
  void newHeadOfficeFromBeforeItsPromotionResumesItsRole() throws Exception {
    cluster.restoreDisk("hub-1", firstHubDisk);
    cluster.start("hub-1", ProcessKind.BOTH);

    network.incrementPrice("depot-1", 4);

    network.waitUntilEqual(SURVIVORS);
    assertThat(network.readTree("hub-1")).containsExactly("hub-1", "hub-2<hub-1", "depot-1<hub-2");
    assertThat(
            cluster.queryLong(
                "hub-1", "SELECT count(*) FROM rowship.office_move WHERE old_parent_id = 0"))
        .isEqualTo(1);
  }
}

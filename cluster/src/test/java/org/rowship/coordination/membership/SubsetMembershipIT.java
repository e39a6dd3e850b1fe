package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.testing.CommandResult.runRowship;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Partial offices join and retire. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SubsetMembershipIT {
  private static final String SCHEMA =
      "CREATE TABLE shipment (id int, site int, stage int NOT NULL DEFAULT 0, PRIMARY KEY (id, site))";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              """
              head: {id: 1}
              hub-1: {id: 2, parent: head}
              depot-1: {id: 3, parent: hub-1, subscription: [10]}
              """,
              "shipment: {scope: [site]}",
              SCHEMA)
          .withSeed("INSERT INTO shipment VALUES (1, 10), (2, 10), (3, 20), (4, 30)");

  @Test
  @Order(1)
  void invitedOfficeAdoptsAndReceivesOnlyHeldRows(@TempDir Path directory) throws Exception {
    cluster.executeAsAdmin("head", "CREATE DATABASE depot2");
    String url =
        cluster
            .getOffice("head")
            .getServer()
            .getAdminUrl()
            .replaceFirst("/\\w+(\\?|$)", "/depot2$1");
    Path invitation = directory.resolve("invitation");
    cluster
        .runCommand(
            "office",
            "invite",
            "depot-2",
            "--id=4",
            "--parent=head",
            "--subscription=20,21",
            "--output=" + invitation)
        .assertSuccess();
    String[] join = {
      "join",
      "--invitation=" + invitation,
      "--directory=" + directory,
      "--database=" + url,
      "--admin-listen=127.0.0.1:" + PortRange.reservePorts(1),
      "--wait",
      "--adopt"
    };

    try (Connection connection = new Database(url).connectWithDefaults()) {
      Sql.execute(connection, SCHEMA + "; INSERT INTO shipment VALUES (5, 21), (6, 30)");
      runRowship(join).assertFailure("(6,30)");
      Sql.execute(connection, "DELETE FROM shipment WHERE id = 6");
      runRowship(join).assertSuccess();
      runRowship("office", "adopt", "--directory=" + directory).assertSuccess();
      Process agent = CommandResult.startAgent(directory, directory.resolve("agent.log"));
      try {
        cluster.waitUntilValue("hub-1", "SELECT count(*) FROM shipment WHERE id = 5", 1);
        Waits.waitUntilAsserted(
            () ->
                assertThat(
                        Sql.queryString(
                            connection, "SELECT array_agg(id ORDER BY id) FROM shipment"))
                    .isEqualTo("{3,5}"));
      } finally {
        agent.destroyForcibly().waitFor();
      }
    }
    cluster.runCommand("office", "retire", "depot-2").assertSuccess();
  }

  @Test
  @Order(2)
  void retiredHubHandsOverTheRowsThatItsDepotDidNotHold() throws Exception {
    cluster.waitUntilValue("hub-1", "SELECT retired FROM rowship.office WHERE id = 4", "t");
    cluster.kill("head", ProcessKind.AGENT);
    cluster.execute(
        "hub-1",
        "INSERT INTO shipment VALUES (11, 10), (12, 30); UPDATE shipment SET stage = 2 WHERE id = 4");
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM shipment WHERE id = 11", 1);
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.start("head", ProcessKind.AGENT);
    cluster.runCommand("office", "move", "depot-1", "--parent=head").assertSuccess();
    cluster.runCommand("office", "retire", "hub-1").assertSuccess();
    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryStrings("head", "SELECT id FROM shipment WHERE id > 10"))
        .containsExactly("11");

    cluster.start("hub-1", ProcessKind.AGENT);

    cluster.waitUntilValue("head", "SELECT count(*) FROM shipment WHERE id = 12", 1);
    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryStrings("head", "SELECT losing_row ->> 'stage' FROM rowship.conflict"))
        .containsExactly("2");
  }

  @Test
  @Order(3)
  void retiredDepotHandsOverItsOwnEdits() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute(
        "depot-1",
        "INSERT INTO shipment VALUES (7, 10); UPDATE shipment SET stage = 1 WHERE id = 1");
    cluster.runCommand("office", "retire", "depot-1").assertSuccess();

    cluster.start("depot-1", ProcessKind.AGENT);

    cluster.waitUntilValue("head", "SELECT count(*) FROM shipment WHERE id = 7", 1);
    cluster.waitUntilValue(
        "head",
        "SELECT count(*) FROM rowship.conflict WHERE losing_office = 'depot-1' AND losing_row ->> 'stage' = '1'",
        1);
    assertThat(cluster.queryStrings("head", "SELECT id FROM shipment WHERE id <= 4")).hasSize(4);
  }
}

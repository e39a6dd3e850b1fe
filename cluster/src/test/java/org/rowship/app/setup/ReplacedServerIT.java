package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** An office has joined again with a new key, and a disk with its earlier key returns. */
class ReplacedServerIT {
  private static final String DEPOT = "depot";
  private static final String UPDATE = "UPDATE rate SET price = price + 1";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub: {id: 2, parent: head}\ndepot: {id: 3, parent: head}",
              "item: {}\nrate: {token: true}",
              "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE rate (id int PRIMARY KEY, price int)")
          .withSeed("INSERT INTO rate VALUES (1, 0)");

  @Test
  void replacedServerHaltsAtAnyParentUntilItJoinsAgain() throws Exception {
    cluster.execute(DEPOT, "CALL rowship.acquire_token('rate', '{\"id\": 1}', '2 min')");
    cluster.runCommand("office", "move", DEPOT, "--parent", "hub").assertSuccess();
    cluster.waitUntilConverged();
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.execute(DEPOT, "INSERT INTO item VALUES (1)");
    cluster.runCommand("office", "move", DEPOT, "--parent", "head").assertSuccess();
    cluster.waitUntilValue("hub", "SELECT parent_id FROM rowship.office WHERE id = 3", 1);
    try (TestDatabase replacement = new TestDatabase(cluster, "head", "replacement").create()) {
      replacement.runSetup("join", "--invitation", invite("first"), "--wait").assertSuccess();
    }

    // The hub has never met the replacement, and is the only office that the old server reaches.
    cluster.runCommand("office", "move", DEPOT, "--parent", "hub").assertSuccess();
    cluster.waitUntilValue("hub", "SELECT parent_id FROM rowship.office WHERE id = 3", 2);
    cluster.kill("head", ProcessKind.AGENT);
    cluster.runCommand("run", "--office", DEPOT).assertFailure("this server is replaced");
    assertThatThrownBy(() -> cluster.execute(DEPOT, UPDATE))
        .extracting("SQLState")
        .isEqualTo("RS001");
    assertThat(cluster.queryStrings("hub", "TABLE item")).doesNotContain("1");

    cluster.start("head", ProcessKind.AGENT);
    cluster.execute("head", "INSERT INTO item VALUES (2)");
    cluster.waitUntilValue("hub", "SELECT count(*) FROM item WHERE id = 2", 1);
    CommandResult.runRowship(
            "join",
            "--invitation=" + invite("second"),
            "--keep-database",
            "--directory=" + cluster.getOffice(DEPOT).getDirectory(),
            "--database=" + cluster.getOffice(DEPOT).getServer().getAdminUrl())
        .assertSuccess();
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 1", 1);
    Waits.waitUntilAsserted(() -> cluster.execute(DEPOT, UPDATE));
  }

  /** Another server can have been the office while this one had no agent. */
  @Test
  void joinSuspendsTheTokensOfAKeptDatabaseThatHasNotRestarted() throws Exception {
    cluster.execute(DEPOT, "CALL rowship.acquire_token('rate', '{\"id\": 1}', '2 min')");
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.execute(DEPOT, UPDATE);
    CommandResult.runRowship(
            "join",
            "--invitation=" + invite("third"),
            "--keep-database",
            "--directory=" + cluster.getOffice(DEPOT).getDirectory(),
            "--database=" + cluster.getOffice(DEPOT).getServer().getAdminUrl())
        .assertSuccess();
    assertThatThrownBy(() -> cluster.execute(DEPOT, UPDATE))
        .extracting("SQLState")
        .isEqualTo("RS001");
    cluster.start(DEPOT, ProcessKind.AGENT);
    Waits.waitUntilAsserted(() -> cluster.execute(DEPOT, UPDATE));
  }

  @Test
  void localClusterEnrolsADiskFromBeforeItsRebuild() throws Exception {
    Path disk = cluster.copyDisk("hub");
    cluster.deleteDisk("hub");
    cluster.start("hub", ProcessKind.BOTH);
    cluster.waitUntilConverged();
    cluster.restoreDisk("hub", disk);
    cluster.start("hub", ProcessKind.BOTH);
    cluster.execute("hub", "INSERT INTO item VALUES (3)");
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 3", 1);
  }

  private static String invite(String fileName) throws Exception {
    String file = cluster.getDirectory().resolve("_" + fileName + ".invitation").toString();
    Waits.waitUntilAsserted(
        () -> cluster.runCommand("office", "invite", DEPOT, "--output", file).assertSuccess());
    return file;
  }
}

package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The retirement of an office that holds tokens. */
class HolderRecallIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nonline: {id: 2, parent: head}\noffline: {id: 3, parent: head}",
              "rate: {token: true}",
              "CREATE TABLE rate (id int PRIMARY KEY, price int)")
          .withSeed("INSERT INTO rate VALUES (1, 0), (2, 0), (3, 0)");

  @Test
  void connectedHolderStopsAndDeliversItsOpenTransactionFirst() throws Exception {
    cluster.execute(
        "online", "CALL rowship.acquire_token('rate', '[{\"id\": 1}, {\"id\": 2}]', '2 min')");
    try (Connection writer = cluster.connect("online")) {
      Sql.execute(writer, "BEGIN; UPDATE rate SET price = 7 WHERE id = 1");
      FutureTask<CommandResult> retirement =
          new FutureTask<>(() -> cluster.runCommand("office", "retire", "online"));
      new Thread(retirement).start();
      cluster.waitUntilValue("online", "SELECT rowship.is_retired()", "t");
      assertThatThrownBy(() -> cluster.execute("online", "UPDATE rate SET price = 8 WHERE id = 2"))
          .extracting("SQLState")
          .isEqualTo("RS001");
      assertThat(cluster.queryString("head", "SELECT retired FROM rowship.office WHERE id = 2"))
          .isEqualTo("f");
      Sql.execute(writer, "COMMIT");
      retirement.get().assertSuccess();
    }
    Waits.waitUntilAsserted(
        () -> cluster.execute("head", "UPDATE rate SET price = price + 1 WHERE id = 1"));
    assertThat(cluster.queryLong("head", "SELECT price FROM rate WHERE id = 1")).isEqualTo(8);
    assertThat(cluster.queryStrings("head", "TABLE rowship.conflict")).isEmpty();
  }

  @Test
  void unreachableHolderIsNamed() throws Exception {
    cluster.execute("offline", "CALL rowship.acquire_token('rate', '{\"id\": 3}', '2 min')");
    cluster.kill("offline", ProcessKind.AGENT);
    assertThat(cluster.runCommand("office", "retire", "offline").assertSuccess().stderr())
        .contains("offline does not answer, and holds tokens (rows: 1)");
  }
}

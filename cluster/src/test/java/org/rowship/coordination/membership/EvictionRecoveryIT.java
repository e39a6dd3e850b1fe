package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** A hub's rows are evicted after its rollback, and no other office has ever had their keys. */
class EvictionRecoveryIT {
  private static final String HUB = "hub-1";
  private static final String DEPOT = "depot-1";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          TestCluster.CHAIN,
          "account: {}",
          "CREATE TABLE account (id int PRIMARY KEY, email text UNIQUE)");

  @Test
  void adoptsOnlyEvictedRowsThatWereNeitherDeletedNorReplaced() throws Exception {
    cluster.waitUntilConverged();
    String definition = HaltIT.pinOrigin(cluster, HUB);
    Path snapshot = cluster.copyDisk(HUB);
    cluster.cutLink(DEPOT);
    cluster.start(HUB, ProcessKind.BOTH);
    cluster.execute(HUB, "INSERT INTO account VALUES (0, 'first')");
    cluster.waitUntilValue("head", "SELECT count(*) FROM account", 1);
    long counter = cluster.queryLong(HUB, "SELECT _origin_counter FROM account");

    HaltIT.rollBackDatabase(cluster, HUB, snapshot, counter);
    cluster.cutLink(HUB);
    cluster.healLink(DEPOT);
    cluster.start(HUB, ProcessKind.AGENT);
    evictUndeliveredRows();
    cluster.healLink(HUB);
    cluster.waitUntilValue(HUB, "SELECT max(kind) FROM rowship.halt", "ROLLBACK");
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.execute(
        HUB,
        """
        SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE row_key = '{"id": 1}';
        INSERT INTO account VALUES (2, 'replacement');
        DELETE FROM account WHERE id = 2
        """);

    cluster.executeAsAdmin(HUB, definition);
    cluster.runCommand("office", "recover", "--office", HUB).assertSuccess();
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.start(HUB, ProcessKind.AGENT);
    cluster.execute(DEPOT, "DELETE FROM account WHERE id > 10");
    cluster.waitUntilValue(HUB, "SELECT has_rows FROM rowship.local_state", "t");
    cluster.runCommand("wait", "--allow-unadopted").assertSuccess();
    cluster.runCommand("office", "adopt", "--office", HUB).assertSuccess();
    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryStrings("head", "SELECT id FROM account ORDER BY id"))
        .containsExactly("0", "3");
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT losing_row ->> 'email' FROM rowship.conflict WHERE state = 'superseded' AND row_key ->> 'id' = '2'"))
        .containsExactly("b");
  }

  /** The hub commits its rows once it has received their colliders and lost both links. */
  private static void evictUndeliveredRows() throws Exception {
    String receivedRows = "SELECT coalesce(max(row_total), 0) FROM rowship.segment WHERE lane = 3";
    long rowCount = cluster.queryLong(HUB, receivedRows);
    try (Connection writer = cluster.connect(HUB)) {
      writer.setAutoCommit(false);
      Sql.execute(writer, "INSERT INTO account VALUES (1, 'a'), (2, 'b'), (3, 'c')");
      cluster.execute(DEPOT, "INSERT INTO account VALUES (11, 'a'), (12, 'b'), (13, 'c')");
      cluster.waitUntilValue(HUB, "SELECT (%s) >= %d".formatted(receivedRows, rowCount + 3), "t");
      cluster.kill(DEPOT, ProcessKind.AGENT);
      writer.commit();
    }
    cluster.waitUntilValue(HUB, "SELECT count(*) FROM rowship.conflict WHERE state = 'open'", 3);
  }
}

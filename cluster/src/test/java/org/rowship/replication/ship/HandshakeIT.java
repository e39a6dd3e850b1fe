package org.rowship.replication.ship;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.shipping.HelloExchange;
import org.rowship.platform.database.Sql;
import org.rowship.testing.ClosedIncarnations;
import org.rowship.testing.TestCluster;

/** With many shared incarnations, a handshake takes more than one message in each direction. */
class HandshakeIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY)");

  @Test
  void controlMessagesWaitForTheEndOfTheHandshake() throws Exception {
    addIncarnations();
    cluster.kill("head", ProcessKind.AGENT);
    try (Connection admin = cluster.connectAsAdmin("depot")) {
      // The depot reads this table for its hello, so the head office gets no answer meanwhile.
      admin.setAutoCommit(false);
      Sql.execute(admin, "LOCK TABLE rowship.part");
      cluster.start("head", ProcessKind.AGENT);
      cluster.waitUntilValue(
          "depot",
          "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND locktype = 'relation'",
          "t");
      // The probes of this command are control messages.
      cluster.runCommand("wait", "--timeout", "2s").assertFailure("not converged");
    }
    cluster.waitUntilConverged();
    assertThat(cluster.readAgentLog("head") + cluster.readAgentLog("depot"))
        .doesNotContain("expected exactly one hello");
  }

  private static void addIncarnations() throws Exception {
    ClosedIncarnations.addIncarnations(cluster, 4 * HelloExchange.MIN_OMITTED_ORIGIN_COUNT);
    cluster.waitUntilValue(
        "head", "SELECT max(length(base)) > 10000 FROM rowship.mark WHERE reader_id = 2", "t");
  }
}

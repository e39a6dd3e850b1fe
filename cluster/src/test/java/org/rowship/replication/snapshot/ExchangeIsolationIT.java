package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** What applications see while a table exchange runs. */
class ExchangeIsolationIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(SnapshotFixtures.OFFICES, AccountClients.TABLES, AccountClients.SCHEMA)
          .withSeed(AccountClients.SEED);

  @org.junit.jupiter.api.RepeatedTest(2)
  void keepsEachReadAndWriteRight() throws Exception {
    SnapshotFixtures.withholdChanges(cluster, AccountClients.REMOTE_TRANSFER);
    AccountClients clients = new AccountClients(cluster);
    try (clients) {
      cluster.start("depot", ProcessKind.AGENT);
      waitUntilTransferIsVisible();
    }
    assertThat(clients.getWrongReadCount()).isZero();
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
    String conflicts =
        "SELECT (conflict_id, losing_row)::text FROM rowship.conflict WHERE state = 'open' ORDER BY 1";
    assertThat(cluster.queryStrings("depot", conflicts))
        .isNotEmpty()
        .isEqualTo(cluster.queryStrings("head", conflicts));
    SnapshotFixtures.checkStorage(cluster);
  }

  @Test
  void readersDetectHalfOfTransfer() throws Exception {
    try (AccountClients clients = new AccountClients(cluster)) {
      cluster.execute("depot", "UPDATE account SET balance = balance + 1 WHERE id = 20000");
      Waits.waitUntilAsserted(() -> assertThat(clients.getWrongReadCount()).isPositive());
    }
    cluster.execute("depot", "UPDATE account SET balance = balance - 1 WHERE id = 20000");
    cluster.waitUntilConverged();
  }

  @Test
  void waitsForLongReportUntilEditsStop() throws Exception {
    SnapshotFixtures.withholdChanges(cluster, AccountClients.REMOTE_TRANSFER);
    try (Connection report = cluster.connect("depot")) {
      Sql.execute(
          report,
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SET application_name = 'monthly report'; SELECT 1");
      try (AccountClients clients = new AccountClients(cluster)) {
        cluster.start("depot", ProcessKind.AGENT);
        Waits.waitUntilAsserted(
            () ->
                assertThat(cluster.runCommand("status").toString())
                    .contains("exchanging", "waiting for client backend", "monthly report"));
        assertThat(clients.getWrongReadCount()).isZero();
      }
      assertThat(SnapshotFixtures.waitUntilMerged(cluster))
          .contains("in place, because nobody is writing");
      assertThat(
              Sql.queryBoolean(
                  report, AccountClients.IS_CONSISTENT.formatted(AccountClients.ACCOUNT_SUM)))
          .isTrue();
    }
  }

  private static void waitUntilTransferIsVisible() throws SQLException {
    String balance = "SELECT balance FROM account WHERE id = 19999";
    cluster.waitUntilValue("depot", balance, cluster.queryString("head", balance));
  }
}

package org.rowship.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.operations.comparison.ComparisonProtocol;
import org.rowship.operations.comparison.Transport;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Endpoint;
import org.rowship.replication.snapshot.SnapshotFixtures;
import org.rowship.testing.Comparisons;
import org.rowship.testing.TestCluster;

/** A row whose key was changed behind the triggers stays local while its old key is edited. */
class MovedRowIT {
  private static final String DEPOT = "depot-1";
  private static final String MOVE_ROW =
      "SET session_replication_role = replica; UPDATE public.item SET id = 99 WHERE id = ";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN, "item: {}", "CREATE TABLE item (id int PRIMARY KEY, name text)")
          .withSeed("INSERT INTO item SELECT generate_series(1, 9), 'seed'")
          .withExpectedDamage();

  @BeforeEach
  void editRows() throws Exception {
    cluster.execute("head", "UPDATE item SET name = gen_random_uuid()");
    Comparisons.runAntiEntropy(cluster);
  }

  @Test
  void keepsRowLocalAfterEditArrivesInSnapshot() throws Exception {
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.executeAsAdmin(DEPOT, MOVE_ROW + 1);
    SnapshotFixtures.raiseLogStart(cluster, "hub-1", "UPDATE item SET name = 'later' WHERE id = 1");
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue(DEPOT, "SELECT name FROM item WHERE id = 1", "later");

    Comparisons.runAntiEntropy(cluster);

    assertRowIsLocalAndRemoveIt();
    Comparisons.runAntiEntropy(cluster);
    assertThat(cluster.queryLong(DEPOT, "SELECT count(*) FROM rowship.absent_base")).isZero();
  }

  @Test
  void keepsRowLocalIfEditIsInTransitAsRepairStarts() throws Exception {
    cluster.executeAsAdmin(DEPOT, MOVE_ROW + 2);
    OfficeDirectory head = OfficeDirectory.open(cluster.getOffice("head").getDirectory());
    try (Connection firstLock = lockRow(8);
        Connection secondLock = lockRow(9)) {
      // The command opens its snapshots again until the depot has this edit.
      cluster.execute("hub-1", "UPDATE item SET name = 'awaited' WHERE id = 8");
      Transport agent = Transport.createForCommand(new AdminClient(head));
      AtomicInteger closeCount = new AtomicInteger();
      Transport transport =
          new Transport() {
            @Override
            public <Q extends ComparisonProtocol.Request, R> R call(
                Endpoint<Q, R> endpoint, Q request) throws IOException, InterruptedException {
              R response = agent.call(endpoint, request);
              if (response instanceof ComparisonProtocol.Closed
                  && request.target().officeId() == head.getOfficeId()) {
                try {
                  if (closeCount.incrementAndGet() == 1) {
                    firstLock.rollback();
                    cluster.waitUntilValue(DEPOT, "SELECT name FROM item WHERE id = 8", "awaited");
                    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 8", "awaited");
                    cluster.execute("head", "UPDATE item SET name = 'later' WHERE id IN (2, 9)");
                  } else {
                    secondLock.rollback();
                  }
                } catch (SQLException e) {
                  throw new IOException(e);
                }
              }
              return response;
            }
          };

      VerifyReport report =
          Verifier.compareCopies(
              head, transport, TestCluster.TIMEOUT, new Verifier.RepairOptions(null, false));

      assertThat(report.problems()).isEmpty();
      assertThat(report.repairedCopyCount()).isZero();
    }
    assertRowIsLocalAndRemoveIt();
  }

  private static void assertRowIsLocalAndRemoveIt() throws Exception {
    assertThat(cluster.runCommand("verify", "--repair").assertFailure("Differing rows:").stdout())
        .contains("key seems to have been changed", "--source");
    assertThat(cluster.queryLong("hub-1", "SELECT max(id) FROM item")).isEqualTo(9);
    cluster.runCommand("verify", "--repair", "--source", "head").assertSuccess();
    assertThat(cluster.queryLong(DEPOT, "SELECT max(id) FROM item")).isEqualTo(9);
  }

  private static Connection lockRow(int id) throws SQLException {
    Connection connection = cluster.connect(DEPOT);
    connection.setAutoCommit(false);
    Sql.execute(connection, "SELECT FROM item WHERE id = " + id + " FOR UPDATE");
    return connection;
  }
}

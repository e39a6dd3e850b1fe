package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.testing.FlushBlocker;
import org.rowship.testing.TestCluster;

/** What an office reports as done must hold after a crash that loses its unflushed commits. */
@Timeout(400)
@SuppressWarnings("try") // Some resources act only by being open.
class UnflushedReportsIT {
  private static final String ACQUIRE = "CALL rowship.acquire_token('rate', '{\"id\": 1}', '%s')";
  private static final String INCREMENT = "UPDATE rate SET amount = amount + 1";

  /** The long timeout keeps a checkpoint from flushing the WAL. */
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN + "depot-2: {id: 4, parent: hub-1}\n",
              "item: {}\nrate: {token: true}",
              "CREATE TABLE item (id int PRIMARY KEY, amount int); CREATE TABLE rate (LIKE item INCLUDING ALL)")
          .withSeed("INSERT INTO item VALUES (1, 0), (2, 0); INSERT INTO rate VALUES (1, 0)")
          .withPostgresSetting("checkpoint_timeout", "1h");

  /** The row lock delays the apply until the depot has captured, which flushes its WAL. */
  @Test
  void waitReturnsOnlyAfterTheAppliedRowsAreFlushed() throws Exception {
    cluster.waitUntilConverged();
    AdminClient head =
        new AdminClient(OfficeDirectory.open(cluster.getOffice("head").getDirectory()));
    CountDownLatch delayed = new CountDownLatch(1);
    try (FlushBlocker blocker = FlushBlocker.blockIncidentalFlushes(cluster, "depot-1")) {
      Future<Convergence.Result> result;
      try (Connection unused =
          Fixtures.beginTransaction(cluster, "depot-1", "SELECT FROM item FOR UPDATE")) {
        cluster.execute("head", "UPDATE item SET amount = 7 WHERE id = 1");
        result =
            Fixtures.startThread(
                () ->
                    Convergence.tryAwaitConvergence(
                        head, TestCluster.TIMEOUT, delay -> delayed.countDown()));
        delayed.await();
      }
      assertThat(result.get().converged()).isTrue();
      blocker.crashServer(false);
    }
    assertThat(cluster.queryLong("depot-1", Fixtures.selectAmount(1))).isEqualTo(7);
  }

  @Test
  void versionIsConfirmedOnlyAfterTheParentHasFlushedIt() throws Exception {
    String selectConfirmed = "SELECT confirmed FROM rowship.get_row_status('item', '{\"id\": 2}')";
    cluster.waitUntilConverged();
    try (FlushBlocker unused = new FlushBlocker(cluster, "hub-1")) {
      cluster.execute("depot-1", "UPDATE item SET amount = 7 WHERE id = 2");
      cluster.waitUntilValue("hub-1", Fixtures.selectAmount(2), 7);
      // This lasts for several of the hub's progress reports.
      cluster.runCommand("wait", "--timeout", "2s").assertFailure("not converged");
      assertThat(cluster.queryString("depot-1", selectConfirmed)).isEqualTo("f");
    }
    cluster.waitUntilValue("depot-1", selectConfirmed, "t");
  }

  /** The hub keeps its incarnation, and loses an edit that then exists only at the other depot. */
  @Test
  void restoredHolderWaitsForTheNeighborsOfAHubWhoseBackendCrashed() throws Exception {
    cluster.execute("depot-1", ACQUIRE.formatted("2 min"));
    cluster.waitUntilConverged();
    Path disk = cluster.copyDisk("depot-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.execute("depot-1", ACQUIRE.formatted("2 min"));
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(office, "SELECT rowship.are_tokens_resumed()", "t");
    }
    cluster.kill("head", ProcessKind.AGENT);
    try (FlushBlocker blocker = new FlushBlocker(cluster, "hub-1")) {
      cluster.execute("depot-1", INCREMENT);
      cluster.waitUntilValue("depot-2", "SELECT amount FROM rate", 1);
      cluster.kill("depot-2", ProcessKind.AGENT);
      blocker.crashServer(true);
    }
    cluster.restoreDisk("depot-1", disk);
    cluster.start("head", ProcessKind.AGENT);
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.execute("head", "INSERT INTO item VALUES (3, 0)");
    cluster.waitUntilValue("depot-1", Fixtures.selectAmount(3), 0);
    assertThatThrownBy(() -> incrementAfterAcquiring("3s")).hasMessageContaining("suspended");
    cluster.start("depot-2", ProcessKind.AGENT);
    incrementAfterAcquiring("2 min");
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", "SELECT amount FROM rate")).isEqualTo(2);
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict")).isZero();
  }

  private static void incrementAfterAcquiring(String timeout) throws SQLException {
    cluster.execute("depot-1", ACQUIRE.formatted(timeout));
    cluster.execute("depot-1", INCREMENT);
  }
}

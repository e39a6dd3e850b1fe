package org.rowship.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.operations.comparison.ComparisonProtocol;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.Comparisons;
import org.rowship.testing.TestCluster;

class VerifyIT {
  private static final String LOCKING_SNAPSHOTS =
      "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE relation = 'rowship.migration_column'::regclass AND application_name = 'rowship'";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "item: {}",
              "CREATE TABLE item (id int PRIMARY KEY, name text UNIQUE, price numeric)")
          .withSeed("INSERT INTO item SELECT n, 'item ' || n, 1.0 FROM generate_series(1, 20000) n")
          .withExpectedDamage();

  /** It would repair some of the damage before the command sees it. */
  @BeforeAll
  static void disableAntiEntropy() throws Exception {
    Comparisons.runAntiEntropy(cluster);
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(office, "UPDATE rowship.anti_entropy SET run_interval = NULL");
    }
  }

  private static VerifyReport runVerify() throws Exception {
    return Verifier.verifyCopies(
        OfficeDirectory.open(cluster.getOffice("head").getDirectory()), TestCluster.TIMEOUT);
  }

  private static void executeWithoutCapture(String office, String script) throws Exception {
    cluster.executeAsAdmin(office, "SET session_replication_role = replica; " + script);
  }

  @Test
  void namesARowWhoseValueDiffersUnderTheSameStamp() throws Exception {
    cluster.runCommand("verify").assertSuccess();
    executeWithoutCapture("depot-1", "UPDATE public.item SET price = 1.00 WHERE id = 7000");
    CommandResult result =
        cluster.runCommand("verify", "--json").assertFailure("Differing rows: 1.");
    assertThat(result.parseJson().at("/differences/0/key").toString()).isEqualTo("{\"id\":7000}");
    assertThat(result.parseJson().at("/differences/0/copies/1/offices").toString())
        .isEqualTo("[\"depot-1\"]");
    executeWithoutCapture("depot-1", "UPDATE public.item SET price = 1.0 WHERE id = 7000");
    assertThat(runVerify().identical()).isTrue();
  }

  @Test
  void repairsChangedMissingAndExtraRowsAndLogsTheReplacedOnes() throws Exception {
    cluster.execute("head", "DELETE FROM item WHERE id = 1003");
    cluster.waitUntilConverged();
    executeWithoutCapture(
        "hub-1",
        """
        UPDATE public.item SET name = 'changed' WHERE id = 1001; DELETE FROM public.item WHERE id = 1002;
        INSERT INTO public.item (id, name) VALUES (1003, 'over a tombstone'), (30000, 'item 1001');
        UPDATE public.item SET price = 2 WHERE id > 14000 AND id <= 20000
        """);
    CommandResult dryRun =
        cluster
            .runCommand("verify", "--repair", "--dry-run")
            .assertFailure("Differing rows: 6,004.");
    assertThat(dryRun.stdout()).contains("would be repaired at hub-1 from head");
    assertThat(cluster.queryString("hub-1", "SELECT name FROM item WHERE id = 1001"))
        .isEqualTo("changed");
    cluster.runCommand("verify", "--repair").assertSuccess();
    cluster.assertCopiesEqual();
    assertThat(
            cluster.queryStrings(
                "hub-1",
                "SELECT losing_row ->> 'name' FROM rowship.conflict WHERE kind = 'repair' AND losing_row -> 'price' <> '2'"))
        .containsExactlyInAnyOrder("changed", "over a tombstone", "item 1001");
    cluster.execute(
        "hub-1",
        "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE losing_row ->> 'name' = 'changed'");
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 1001", "changed");
  }

  @Test
  void deliversASavedChangeThatTheMajorityLacks() throws Exception {
    cluster.execute("depot-1", "INSERT INTO item (id) VALUES (50000)");
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      if (!office.equals("depot-1")) {
        executeWithoutCapture(office, "DELETE FROM public.item WHERE id = 50000");
      }
    }
    cluster.runCommand("verify", "--repair").assertSuccess();
    cluster.assertCopiesEqual();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM item WHERE id = 50000")).isOne();
    cluster.execute("head", "DELETE FROM item WHERE id = 50000");
    cluster.waitUntilConverged();
  }

  @Test
  void needsASourceWithoutAMajority() throws Exception {
    cluster.execute("head", "INSERT INTO item (id) VALUES (40000)");
    cluster.waitUntilConverged();
    executeWithoutCapture("head", "UPDATE public.item SET price = 5 WHERE id = 40000");
    executeWithoutCapture("hub-1", "UPDATE public.item SET price = 6 WHERE id = 40000");
    assertThat(
            cluster.runCommand("verify", "--repair").assertFailure("Differing rows: 1.").stdout())
        .contains("--source");
    cluster.runCommand("verify", "--repair", "--source", "hub-1").assertSuccess();
    assertThat(cluster.queryLong("depot-1", "SELECT price FROM item WHERE id = 40000"))
        .isEqualTo(6);
  }

  @Test
  void findsAndRepairsALostConflict() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("head", "UPDATE item SET price = 7 WHERE id = 2001");
    cluster.execute("depot-1", "UPDATE item SET price = 8 WHERE id = 2001");
    cluster.healLink("depot-1");
    cluster.runCommand("wait").assertSuccess();
    cluster.executeAsAdmin(
        "head", "DELETE FROM rowship.conflict_entry WHERE row_key -> 'id' = '2001'");
    assertThat(runVerify().differences())
        .singleElement()
        .satisfies(row -> assertThat(row.key().get("id").asInt()).isEqualTo(2001));
    cluster.runCommand("verify", "--repair").assertSuccess();
    assertThat(
            cluster.queryLong(
                "head",
                "SELECT losing_row -> 'price' FROM rowship.conflict WHERE row_key -> 'id' = '2001'"))
        .isEqualTo(7);
  }

  @Test
  void ignoresAResolvedConflictThatOneOfficeHasDeleted() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("head", "UPDATE item SET price = 7 WHERE id = 2002");
    cluster.execute("depot-1", "UPDATE item SET price = 8 WHERE id = 2002");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE row_key -> 'id' = '2002'");
    cluster.executeAsAdmin(
        "head", "DELETE FROM rowship.conflict_entry WHERE row_key -> 'id' = '2002'");
    assertThat(runVerify().identical()).isTrue();
  }

  @Test
  void failsWhenAnOfficeCannotApplyAChange() throws Exception {
    try (Connection connection = cluster.connect("depot-1")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "SELECT FROM item WHERE id = 3001 FOR UPDATE");
      cluster.execute("head", "UPDATE item SET price = 9 WHERE id = 3001");
      cluster.runCommand("verify", "--timeout", "3s").assertFailure("depot-1");
    }
  }

  @Test
  void reportsAnOfficeWhoseTableIsLockedAndLeavesNoSnapshot() throws Exception {
    try (Connection connection = cluster.connect("depot-1")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "LOCK TABLE item");
      cluster.runCommand("verify", "--timeout", "5s").assertFailure("depot-1");
      cluster.waitUntilValue("depot-1", LOCKING_SNAPSHOTS, 0);
    }
  }

  @Test
  void closesTheSnapshotOfAKilledCommand() throws Exception {
    new AdminClient(OfficeDirectory.open(cluster.getOffice("head").getDirectory()))
        .call(
            ComparisonProtocol.OPEN,
            new ComparisonProtocol.Target(1, 1, 60_000, ComparisonProtocol.Mode.FOREGROUND));
    assertThat(cluster.queryLong("head", LOCKING_SNAPSHOTS)).isOne();
    cluster.waitUntilValue("head", LOCKING_SNAPSHOTS, 0);
  }

  @Test
  void failsWhenAnOfficeIsUnreachable() throws Exception {
    cluster.cutLink("depot-1");
    cluster.runCommand("verify", "--timeout", "3s").assertFailure("depot-1");
    cluster.healLink("depot-1");
    cluster.runCommand("wait").assertSuccess();
  }

  @Test
  void reportsNothingUnderLiveTraffic() throws Exception {
    cluster.slowLink("depot-1", 50, 100);
    AtomicBoolean isRunning = new AtomicBoolean(true);
    ExecutorService executor = Executors.newCachedThreadPool();
    List<Future<?>> writers = new ArrayList<>();
    for (String office : cluster.getOfficeNames()) {
      writers.add(executor.submit(() -> writeRandomEdits(office, isRunning)));
    }
    try {
      long inTransitRowCount = 0;
      for (int round = 0; round < 5; round++) {
        VerifyReport report = runVerify();
        assertThat(report.identical()).as(report.formatText()).isTrue();
        inTransitRowCount +=
            report.tables().stream().mapToLong(VerifyReport.TableResult::inTransitRowCount).sum();
      }
      assertThat(inTransitRowCount).isPositive();
    } finally {
      isRunning.set(false);
      executor.shutdown();
    }
    for (Future<?> writer : writers) {
      writer.get();
    }
  }

  private static Void writeRandomEdits(String office, AtomicBoolean isRunning) throws Exception {
    try (Connection connection = cluster.connect(office)) {
      while (isRunning.get()) {
        int id = ThreadLocalRandom.current().nextInt(1, 500);
        Sql.update(
            connection,
            ThreadLocalRandom.current().nextInt(4) == 0
                ? "DELETE FROM item WHERE id = ?"
                : "INSERT INTO item (id, price) VALUES (?, random()) ON CONFLICT (id) DO UPDATE SET price = excluded.price",
            id);
        Thread.sleep(Duration.ofMillis(5).toMillis());
      }
    }
    return null;
  }
}

package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/** The depot corrects a row that the head office rejects, in a backlog with unique collisions. */
class CorrectedRowIT {
  private static final String SWAP =
      "UPDATE item SET code = 0 WHERE id = %1$s; UPDATE item SET code = %1$s WHERE id = %2$s; UPDATE item SET code = %2$s WHERE id = %1$s";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "item: {}",
              "CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, amount int)")
          .withSeed(
              "INSERT INTO item SELECT id, id, 1 FROM unnest('{1, 2, 11, 12, 21, 22, 23, 24}'::int[]) id");

  /** The direct checks must keep rejecting rows, however long a test takes. */
  @BeforeAll
  static void postponeRelaxation() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(
          office, "UPDATE rowship.rejection_policy SET set_aside_delay = '1 hour'");
    }
  }

  @BeforeAll
  static void addCheck() throws Exception {
    cluster.execute("head", "ALTER TABLE item ADD CHECK (amount > 0)");
  }

  @Test
  void appliesACorrectionAfterASwap() throws Exception {
    saveInvalidRow(5);
    cluster.execute("depot", SWAP.formatted(1, 2));
    cluster.execute("depot", "UPDATE item SET amount = 1 WHERE id = 5");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, selectItems(0), "1 2 1", "2 1 1", "5 5 1");
    assertEverywhere(cluster, selectConflicts(0));
  }

  @Test
  void appliesACorrectionAfterASwapAndACollision() throws Exception {
    saveInvalidRow(15);
    cluster.cutLink("depot");
    cluster.execute("head", "INSERT INTO item VALUES (16, 17, 1)");
    cluster.execute("depot", SWAP.formatted(11, 12) + "; INSERT INTO item VALUES (17, 17, 1)");
    cluster.execute("depot", "UPDATE item SET amount = 2 WHERE id = 17");
    cluster.execute("depot", "DELETE FROM item WHERE id = 15");
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, selectItems(10), "11 12 1", "12 11 1", "17 17 2");
    assertEverywhere(cluster, selectConflicts(10), "16");
  }

  /** Row 23 starts the evictions, and row 22 outranks row 21, which is evicted before its write. */
  @Test
  void waitsForAnInvalidRowThatTheSwapEvicts() throws Exception {
    for (int amount = 2; amount < 9; amount++) {
      cluster.execute("depot", "UPDATE item SET amount = %s WHERE id = 22".formatted(amount));
    }
    saveInvalidRow(25);
    cluster.execute(
        "depot",
        """
        UPDATE item SET code = -23 WHERE id = 23; UPDATE item SET code = -21 WHERE id = 21;
        UPDATE item SET code = 23 WHERE id = 24; UPDATE item SET code = 21 WHERE id = 22;
        UPDATE item SET code = 24 WHERE id = 23; UPDATE item SET code = 22, amount = -7 WHERE id = 21;
        UPDATE item SET amount = 1 WHERE id = 25
        """);
    // The second error follows the end of the first attempt's transaction.
    Path serverLog = cluster.getOffice("head").getServer().process().getLogFile();
    waitUntilAsserted(
        () ->
            assertThat(Files.readAllLines(serverLog))
                .filteredOn(line -> line.contains("Failing row contains (21, 22, -7"))
                .hasSizeGreaterThan(1));
    assertThat(cluster.queryStrings("head", selectItems(20)))
        .containsExactly("21 21 1", "22 22 8", "23 23 1", "24 24 1");
    cluster.execute("depot", "UPDATE item SET amount = 7 WHERE id = 21");
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster, selectItems(20), "21 22 7", "22 21 8", "23 24 1", "24 23 1", "25 25 1");
    assertEverywhere(cluster, selectConflicts(20));
  }

  @Test
  void keepsNoRowLocksBehindALargeRenumbering() throws Exception {
    cluster.execute(
        "depot", "INSERT INTO item SELECT id, id, 1 FROM generate_series(1001, 13000) id");
    saveInvalidRow(35);
    cluster.execute("depot", "UPDATE item SET code = -code WHERE id > 1000");
    cluster.execute("depot", "UPDATE item SET code = 1 - code WHERE id > 1000");
    cluster.execute("depot", "UPDATE item SET amount = 1 WHERE id = 35");
    for (int attemptCount = 0; attemptCount < 30; attemptCount++) {
      Thread.sleep(1000);
      cluster.execute(
          "head", "SET lock_timeout = '25s'; SELECT FROM item WHERE id = 1001 FOR UPDATE");
    }
    cluster.execute("head", "ALTER TABLE item DROP CONSTRAINT item_amount_check");
    cluster.waitUntilConverged();
    addCheck();
    assertEverywhere(
        cluster, "SELECT count(*) FROM item WHERE code = id + 1 AND id > 1000", "12000");
  }

  private static void saveInvalidRow(int id) throws Exception {
    cluster.waitUntilConverged();
    cluster.execute("depot", "INSERT INTO item VALUES (%1$s, %1$s, -1)".formatted(id));
    waitUntilAsserted(
        () -> assertThat(cluster.runCommand("status").stdout()).contains("item_amount_check"));
  }

  private static String selectItems(int minId) {
    return "SELECT concat_ws(' ', id, code, amount) FROM item WHERE id - %s BETWEEN 0 AND 9 ORDER BY id"
        .formatted(minId);
  }

  private static String selectConflicts(int minId) {
    return "SELECT row_key ->> 'id' FROM rowship.conflict WHERE (row_key ->> 'id')::int - %s BETWEEN 0 AND 9"
        .formatted(minId);
  }
}

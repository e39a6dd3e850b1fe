package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A transaction that changes most of a table is applied by a table exchange. */
class BulkTransactionIT {
  private static final String CONFLICTS =
      "SELECT concat_ws(' ', row_key ->> 'id', losing_office) FROM rowship.conflict WHERE state = 'open' ORDER BY 1";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              SnapshotFixtures.OFFICES,
              "item: {}",
              "CREATE TABLE item (id int PRIMARY KEY, amount int)")
          .withSeed("INSERT INTO item SELECT generate_series(1, 270000), 0");

  @Test
  void detectsExactlyTheConcurrentEdits() throws Exception {
    // Key 1 gets an earlier conflict, key 2 an edit that the transaction replaces, and key 3 a
    // tombstone.
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.execute(
        "depot", "UPDATE item SET amount = -1 WHERE id <= 2; DELETE FROM item WHERE id = 3");
    cluster.execute("head", "UPDATE item SET amount = -2 WHERE id = 1");
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilConverged();

    cluster.kill("depot", ProcessKind.AGENT);
    cluster.execute("depot", "UPDATE item SET amount = -1 WHERE id = 4");
    // The transaction finds no base under key 8.
    cluster.executeAsAdmin(
        "depot", "SET session_replication_role = replica; DELETE FROM public.item WHERE id = 8");
    // No comparison may repair that row, or delete the record of its base.
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(office, "UPDATE rowship.anti_entropy SET run_interval = NULL");
    }
    cluster.execute(
        "head",
        "DELETE FROM item WHERE id IN (6, 7); UPDATE item SET amount = 1 WHERE id <= 260000; INSERT INTO item VALUES (3, 1), (300000, 1), (300001, 1)");
    cluster.execute(
        "depot",
        "UPDATE item SET amount = -1 WHERE id IN (5, 6); INSERT INTO item VALUES (300000, -1)");
    cluster.start("depot", ProcessKind.AGENT);
    AtomicInteger editCount = new AtomicInteger();
    Waits.waitUntilAsserted(
        () -> {
          cluster.execute("depot", "UPDATE item SET amount = amount + 1 WHERE id = 265000");
          editCount.incrementAndGet();
          assertThat(cluster.readAgentLog("depot")).contains("a transaction of");
        });

    SnapshotFixtures.waitUntilMerged(cluster);
    assertThat(cluster.readAgentLog("depot"))
        .contains("applied a transaction of 260002 changes by a table exchange");
    assertThat(cluster.queryLong("depot", "SELECT amount FROM item WHERE id = 265000"))
        .isEqualTo(editCount.get());
    assertThat(cluster.queryLong("depot", "SELECT count(*) FROM rowship.absent_base")).isPositive();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, CONFLICTS))
          .as(office)
          .containsExactly("1 depot", "300000 head", "4 depot", "5 head", "6 head");
    }
  }
}

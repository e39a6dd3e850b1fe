package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** Rows that an office rejects inside a snapshot can be set aside. */
class SnapshotSetAsideIT {
  /** Only the head office accepts a negative amount. */
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              SnapshotFixtures.OFFICES,
              "item: {}",
              """
      CREATE FUNCTION is_accepted(amount int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN IF amount < 0 THEN RETURN rowship.get_office_id() = 1; END IF; RETURN true; END';
      CREATE DOMAIN item_amount AS int CHECK (public.is_accepted(VALUE));
      CREATE TABLE item (id int PRIMARY KEY, amount item_amount)
      """)
          .withSeed("INSERT INTO item SELECT generate_series(1, 1000), 0");

  @Test
  void returningOfficeKeepsItsOwnRow() throws Exception {
    SnapshotFixtures.withholdChanges(
        cluster,
        "UPDATE item SET amount = CASE id WHEN 1 THEN -1 ELSE 5 END; INSERT INTO item VALUES (0, -2)");
    cluster.start("depot", ProcessKind.AGENT);
    setRowsAside("<= 2", "-2", "-1");
    assertEverywhere(
        cluster, "SELECT id || '=' || amount FROM item WHERE id <= 2 ORDER BY id", "1=0", "2=5");
  }

  @Test
  void firstCopyOmitsTheRow() throws Exception {
    cluster.deleteDisk("depot");
    cluster.execute("head", "UPDATE item SET amount = -3 WHERE id = 3");
    cluster.start("depot", ProcessKind.BOTH);
    setRowsAside("= 3", "-3");
    assertEverywhere(cluster, "SELECT id FROM item WHERE id IN (3, 4)", "4");
  }

  private static void setRowsAside(String idCondition, String... expectedAmounts) throws Exception {
    waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("status").stdout())
                .contains("snapshot failed", "item_amount_check", "conflict set-aside"));
    cluster.runCommand("conflict", "set-aside").assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster,
        "SELECT losing_row ->> 'amount' FROM rowship.conflict WHERE state = 'open' AND (row_key -> 'id')::int "
            + idCondition
            + " ORDER BY row_key",
        expectedAmounts);
    cluster.runCommand("verify").assertSuccess();
  }
}

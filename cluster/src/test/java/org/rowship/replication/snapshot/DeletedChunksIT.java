package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.testing.Waits.waitUntilAsserted;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** An office refuses other snapshots during a merge, so a merge without chunks must end. */
class DeletedChunksIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          SnapshotFixtures.OFFICES, "item: {}", "CREATE TABLE item (id int PRIMARY KEY)");

  @Test
  void requestsASnapshotAgainAfterItsChunksWereDeleted() throws Exception {
    SnapshotFixtures.withholdChanges(cluster, "INSERT INTO item SELECT generate_series(1, 100)");
    cluster.execute(
        "depot",
        """
        CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''injected failure''; END';
        CREATE TRIGGER refuse_row AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION refuse_row();
        ALTER TABLE item ENABLE REPLICA TRIGGER refuse_row
        """);
    cluster.start("depot", ProcessKind.AGENT);
    waitUntilAsserted(
        () ->
            assertThat(cluster.readAgentLog("depot"))
                .contains("snapshot failed", "injected failure"));

    cluster.executeAsAdmin(
        "depot", "DELETE FROM rowship.part; DROP TRIGGER refuse_row ON public.item");

    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("depot", "SELECT count(*) FROM item")).isEqualTo(100);
  }
}

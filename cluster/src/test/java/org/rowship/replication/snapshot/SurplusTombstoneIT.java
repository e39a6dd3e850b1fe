package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/** A dump that spans a table exchange has a losing delete as a tombstone beside the winning row. */
class SurplusTombstoneIT {
  @Test
  void repairsRestoredDumpAtUpgradeAndAtStart() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                SnapshotFixtures.OFFICES,
                "item: {}",
                "CREATE TABLE item (id bigint PRIMARY KEY, name text)")
            .withSeed("INSERT INTO item SELECT generate_series(1, 3)")
            .withExpectedDamage()
            .startReleased(ReleasedVersion.FORMAT_2)) {
      cluster.cutLink("depot");
      cluster.execute("depot", "DELETE FROM item");
      cluster.execute("head", "UPDATE item SET name = 'winner' WHERE id < 3");
      cluster.healLink("depot");
      cluster.runReleasedCommand("wait").assertSuccess();

      replaceLoserByTombstone(cluster, 1);
      cluster.upgradeAllOffices();
      assertRepaired(cluster, 1);

      replaceLoserByTombstone(cluster, 2);
      cluster.executeAsAdmin(
          "depot",
          "INSERT INTO rowship.exchanged_snapshot SELECT encoded FROM rowship.knowledge WHERE kind = 'applied' LIMIT 1");
      cluster.start("depot", ProcessKind.AGENT);
      assertRepaired(cluster, 2);

      assertThat(cluster.queryLong("depot", "SELECT count(*) FROM " + getTombstoneTable(cluster)))
          .isEqualTo(3);
    }
  }

  private static void replaceLoserByTombstone(TestCluster cluster, int id) throws Exception {
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.executeAsAdmin(
        "depot",
        """
        WITH loser AS (DELETE FROM rowship.conflict_entry WHERE row_key -> 'id' = '%1$s' RETURNING *)
        INSERT INTO %2$s SELECT origin, counter, version, edited_at, token_epoch, token_holder, int8send(%1$s) FROM loser
        """
            .formatted(id, getTombstoneTable(cluster)));
  }

  private static void assertRepaired(TestCluster cluster, int id) throws Exception {
    cluster.waitUntilValue(
        "depot", "SELECT state FROM rowship.conflict WHERE row_key -> 'id' = '" + id + "'", "open");
    cluster.execute("depot", "DELETE FROM item WHERE id = " + id);
    cluster.waitUntilConverged();
  }

  private static String getTombstoneTable(TestCluster cluster) throws Exception {
    return cluster.queryString(
        "depot",
        "SELECT 'rowship.tombstone_' || table_id FROM rowship.replicated_table WHERE relation = 'item'::regclass");
  }
}

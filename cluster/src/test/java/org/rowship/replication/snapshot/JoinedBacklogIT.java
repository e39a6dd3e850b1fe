package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.coordination.membership.Backups;
import org.rowship.testing.TestCluster;

/** A restored dump's uncaptured transactions are one segment, which can change a key twice. */
class JoinedBacklogIT {
  @Test
  void appliesBothChangesOfKey() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                SnapshotFixtures.OFFICES,
                "item: {}\nscan: {}",
                "CREATE TABLE item (id int PRIMARY KEY, name text); CREATE TABLE scan (id int PRIMARY KEY)")
            .withSeed("INSERT INTO item VALUES (1, 'seed'), (2, 'seed')")
            .start()) {
      cluster.waitUntilConverged();
      Backups backups = new Backups(cluster, "depot");
      backups.restoreDump(dumpUncapturedChanges(cluster, backups));
      cluster.start("depot", ProcessKind.AGENT);

      cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 2", "last");
      assertThat(cluster.queryStrings("head", "SELECT id FROM item")).containsExactly("2");
      assertThat(
              cluster.queryStrings(
                  "head",
                  "SELECT concat_ws(' ', row_key ->> 'id', losing_office) FROM rowship.conflict WHERE state = 'open' ORDER BY 1"))
          .containsExactly("1 depot", "2 depot");
      cluster.waitUntilConverged();
    }
  }

  private static Path dumpUncapturedChanges(TestCluster cluster, Backups backups) throws Exception {
    String senderId =
        cluster.queryString("depot", "SELECT max(active_pid) FROM pg_replication_slots");
    Commands.runCommand("kill", "-STOP", senderId);
    try {
      cluster.execute("depot", "INSERT INTO scan SELECT generate_series(1, 250000)");
      cluster.execute(
          "depot", "UPDATE item SET name = 'depot' WHERE id = 1; DELETE FROM item WHERE id = 2");
      cluster.execute("head", "UPDATE item SET name = 'head'");
      cluster.waitUntilValue("depot", "SELECT count(*) FROM item WHERE name = 'head'", 2);
      cluster.execute(
          "depot", "DELETE FROM item WHERE id = 1; UPDATE item SET name = 'last' WHERE id = 2");
      Path dump = backups.createDump();
      cluster.kill("depot", ProcessKind.AGENT);
      return dump;
    } finally {
      Commands.runCommand("kill", "-CONT", senderId);
    }
  }
}

package org.rowship.replication.snapshot;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** An agent that starts during an exclusive lock of one table replicates the other tables. */
class LockedTableStartIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          SnapshotFixtures.OFFICES,
          "item: {}\narchive: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY, name text);
          CREATE TABLE archive (id bigint PRIMARY KEY, state text DEFAULT 'new' CHECK (state <> '')) PARTITION BY RANGE (id);
          CREATE TABLE archive_low PARTITION OF archive FOR VALUES FROM (0) TO (100)
          """);

  @Test
  void startsWhileTableIsLocked() throws Exception {
    SnapshotFixtures.waitUntilMerged(cluster);
    cluster.kill("depot", ProcessKind.AGENT);
    try (Connection maintenance = cluster.connect("depot")) {
      Sql.execute(maintenance, "BEGIN; LOCK TABLE archive");
      cluster.start("depot", ProcessKind.AGENT);
      cluster.execute("head", "INSERT INTO item VALUES (1)");
      cluster.execute("depot", "INSERT INTO item VALUES (2)");
      for (String office : cluster.getOfficeNames()) {
        cluster.waitUntilValue(office, "SELECT count(*) FROM item", 2);
      }
    }
  }
}

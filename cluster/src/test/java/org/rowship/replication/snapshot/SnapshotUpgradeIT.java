package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/**
 * The upgrade from release 0.2.0 ends a crash loop, restores a dropped column's layout, and guards
 * partitions before a first copy.
 */
class SnapshotUpgradeIT {
  private static final String SCHEMA =
      """
      CREATE TABLE shipment (id int PRIMARY KEY, remark text, weight_kg int);
      CREATE TABLE document (id int PRIMARY KEY, code int UNIQUE DEFERRABLE, body text);
      """;

  @Test
  void repairsWhatReleaseHasLeft() throws Exception {
    try (TestCluster cluster =
        new TestCluster(SnapshotFixtures.OFFICES, "shipment: {}\ndocument: {}", SCHEMA)
            .withSeed("INSERT INTO shipment VALUES (1, 'fragile, keep upright', 120)")
            .withAgentJavaOption("-Xmx128m")
            .startReleased(ReleasedVersion.FORMAT_2)) {
      cluster.execute(
          "depot", "CREATE TABLE shipment_history AS SELECT s AS old_row FROM shipment s");
      // This is the state after a migration has dropped the column, and an exchange has followed.
      Path script =
          Files.writeString(
              cluster.getDirectory().resolve("drop.sql"), "ALTER TABLE shipment DROP remark");
      cluster.runReleasedCommand("schema", "apply", script.toString()).assertSuccess();
      cluster.runReleasedCommand("wait").assertSuccess();
      cluster.execute("depot", "VACUUM FULL shipment");
      cluster.executeAsAdmin(
          "depot",
          "UPDATE pg_attribute SET attlen = 4, attbyval = true, attstorage = 'p' WHERE attrelid = 'shipment'::regclass AND attisdropped");
      cluster.execute(
          "head",
          "INSERT INTO document SELECT i, i FROM generate_series(1, 250) i; UPDATE document SET body = (SELECT repeat('x', 500000))");
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.readAgentLog("depot")).contains("OutOfMemoryError"));

      cluster.upgradeAllOffices();

      cluster.waitUntilValue("depot", "SELECT count(body) FROM document", 250);
      assertThat(cluster.queryLong("depot", "SELECT (old_row).weight_kg FROM shipment_history"))
          .isEqualTo(120);
    }
  }

  @Test
  void guardsPartitionOfOfficeThatAwaitsFirstCopy() throws Exception {
    String schema =
        "CREATE TABLE item (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE item_all PARTITION OF item DEFAULT";
    try (TestCluster cluster =
        new TestCluster(TestCluster.CHAIN, "item: {}", schema)
            .withSeed("INSERT INTO item VALUES (1)")
            .startReleased(ReleasedVersion.FORMAT_2)) {
      cluster.deleteDisk("depot-1");
      cluster.kill("hub-1", ProcessKind.AGENT);
      cluster.runReleasedCommand("cluster", "start", "depot-1").assertSuccess();

      cluster.upgradeOffice("depot-1");

      assertThatThrownBy(() -> cluster.execute("depot-1", "TABLE item_all"))
          .hasMessageContaining("first copy");
      cluster.start("hub-1", ProcessKind.AGENT);
      cluster.waitUntilValue("depot-1", "SELECT count(*) FROM pg_statistic_ext", 0);
      cluster.execute("depot-1", "TABLE item_all");
    }
  }
}

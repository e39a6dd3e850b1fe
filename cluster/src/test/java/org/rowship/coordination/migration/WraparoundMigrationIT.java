package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.postgres.TransactionIds;
import org.rowship.testing.TestCluster;

/** A migration at an office whose catalog rows are over 2^31 transactions old. */
final class WraparoundMigrationIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot-1: {id: 2, parent: head}\n",
          "item: {}\nscan: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY);
          CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY LIST (id);
          CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1);
          """);

  @Test
  void keepsAnOldEmptyPartition() throws Exception {
    TransactionIds.advanceToSegment(cluster, "depot-1", 1100);
    TransactionIds.advanceToSegment(cluster, "depot-1", 2200);
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.applyMigration("ALTER TABLE item ADD note text", "--assume-current").assertSuccess();
    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryStrings("depot-1", "SELECT relid FROM pg_partition_tree('scan')"))
        .containsExactlyInAnyOrder("scan", "scan_1");
  }
}

package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** Migrations that read rows, at an office that has joined and lacks its first copy. */
final class FirstCopyMigrationIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot-1: {id: 2, parent: head}\n",
              "item: {}\nnote: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY);
              CREATE TABLE note (id int PRIMARY KEY);
              CREATE MATERIALIZED VIEW item_count AS SELECT count(*) FROM item;
              """)
          .withSeed("INSERT INTO item VALUES (1), (2)");

  @Test
  void leavesMaterializedViewsUnpopulated() throws Exception {
    migrateBeforeFirstCopy(
        """
        REFRESH MATERIALIZED VIEW item_count;
        CREATE MATERIALIZED VIEW double_count AS SELECT 2 * count FROM item_count;
        ALTER TABLE note ADD body text
        """);
    assertThatThrownBy(() -> cluster.execute("depot-1", "TABLE double_count"))
        .hasMessageContaining("has not been populated");
    cluster.execute("depot-1", "REFRESH MATERIALIZED VIEW item_count");
    assertThat(cluster.queryLong("depot-1", "TABLE item_count")).isEqualTo(2);
  }

  @Test
  void takesTheFirstCopyBeforeAScriptThatFailsWithoutRows() throws Exception {
    migrateBeforeFirstCopy("CREATE MATERIALIZED VIEW share AS SELECT 100 / count(*) FROM item");
    assertThat(cluster.queryLong("depot-1", "TABLE share")).isEqualTo(50);
  }

  private static void migrateBeforeFirstCopy(String script) throws Exception {
    // A stored snapshot precedes the migration, so the depot could merge it first.
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.outgoing_state", 0);
    cluster.deleteDisk("depot-1");
    cluster.start("depot-1", ProcessKind.DATABASE);
    assertThat(cluster.getOffice("depot-1").hasRows()).isFalse();
    cluster.applyMigration(script, "--assume-current").assertSuccess();
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.runCommand("wait").assertSuccess();
    cluster.assertCopiesEqual();
  }
}

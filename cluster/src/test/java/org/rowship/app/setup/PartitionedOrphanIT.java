package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.testing.TestCluster;

/** From PostgreSQL 18, a partitioned table's foreign keys are {@code NOT VALID} too. */
final class PartitionedOrphanIT {
  private static final String VIOLATION = "violates foreign key constraint";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "customer: {}\ninvoice: {}",
              """
              CREATE TABLE customer (id int PRIMARY KEY);
              CREATE TABLE invoice (id int PRIMARY KEY, customer_id int REFERENCES customer) PARTITION BY RANGE (id);
              CREATE TABLE invoice_rest PARTITION OF invoice DEFAULT
              """)
          .withSeed("INSERT INTO customer VALUES (1)")
          .withOtherPostgres("head");

  @Test
  void dumpWithAnOrphanRestoresTheForeignKey() throws Exception {
    assumeTrue(cluster.queryLong("head", "SHOW server_version_num") >= 180000);
    cluster
        .applyMigration(
            "CREATE TABLE invoice_1 PARTITION OF invoice FOR VALUES FROM (1) TO (10)",
            "--assume-current")
        .assertSuccess();
    ConcurrentEdits.editConcurrently(
        cluster, "INSERT INTO invoice VALUES (1, 1), (11, 1)", "DELETE FROM customer");
    Backups backups = new Backups(cluster, "head");
    backups.restoreDump(backups.createDump());
    assertThatThrownBy(() -> cluster.execute("head", "INSERT INTO invoice VALUES (2, 9)"))
        .hasMessageContaining(VIOLATION);
    cluster.start("head", ProcessKind.AGENT);
    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM invoice")).isEqualTo(2);

    Path invitation = cluster.getDirectory().resolve("joined.invitation");
    cluster
        .runCommand(
            "office", "invite", "joined", "--id=3", "--parent=head", "--output=" + invitation)
        .assertSuccess();
    try (TestDatabase olderServer = new TestDatabase(cluster, "depot", "joined")) {
      olderServer.runSetup("join", "--invitation", invitation).assertSuccess();
      assertThat(
              olderServer.queryStrings(
                  "SELECT conname FROM pg_constraint WHERE conrelid = 'public.invoice'::regclass AND contype = 'f'"))
          .containsExactly("invoice_customer_id_fkey");
    }
  }
}

package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Orphans are reported in local tables too, and keep no dump from being restored. */
class OrphanIT {
  private static final String HAS_RECEIVABLE_ORPHANS =
      "SELECT has_orphans FROM rowship.local_foreign_key WHERE name LIKE '%receivable%'";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          ConcurrentEdits.OFFICES,
          "customer: {}\nshipment: {}\ninvoice: {}",
          """
          CREATE TABLE customer (id int PRIMARY KEY);
          CREATE TABLE shipment (id int PRIMARY KEY, customer_id int REFERENCES customer, payer_id int);
          CREATE TABLE invoice (id int PRIMARY KEY, customer_id int CONSTRAINT "Key of invoice" REFERENCES customer) PARTITION BY RANGE (id);
          CREATE TABLE invoice_rest PARTITION OF invoice DEFAULT;
          CREATE TABLE receivable (customer_id int REFERENCES customer)
          """);

  @Test
  void dumpWithOrphansRestoresEachForeignKey() throws Exception {
    cluster.execute("head", "INSERT INTO customer VALUES (1)");
    cluster
        .applyMigration(
            "ALTER TABLE shipment ADD FOREIGN KEY (payer_id) REFERENCES customer",
            "--allow-constraints")
        .assertSuccess();
    cluster.execute("depot", "CREATE TABLE note (customer_id int REFERENCES customer)");
    editConcurrently(
        cluster,
        "INSERT INTO shipment VALUES (1, 1, 1); INSERT INTO note VALUES (1)",
        "DELETE FROM customer WHERE id = 1");
    Backups backups = new Backups(cluster, "depot");
    backups.restoreDump(backups.createDump());
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    for (String target :
        new String[] {
          "shipment VALUES (2, 9)", "shipment VALUES (2, NULL, 9)", "note VALUES (9)"
        }) {
      assertThatThrownBy(() -> cluster.execute("depot", "INSERT INTO " + target))
          .hasMessageContaining("violates foreign key constraint");
    }
    cluster.execute("depot", "DROP TABLE note");
  }

  @Test
  void waitFailsUntilARestoredPartitionedTableHasItsForeignKey() throws Exception {
    cluster.execute("head", "INSERT INTO customer VALUES (21)");
    editConcurrently(
        cluster, "INSERT INTO invoice VALUES (1, 21)", "DELETE FROM customer WHERE id = 21");
    Backups backups = new Backups(cluster, "depot");
    Path dump = backups.createDump();
    assertThatThrownBy(() -> backups.restoreDumpDespiteErrors(dump))
        .hasMessageContaining("pg_restore failed");
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilConverged();

    String statement =
        "ALTER TABLE public.invoice ADD CONSTRAINT \"Key of invoice\" FOREIGN KEY (customer_id) REFERENCES public.customer(id)";
    cluster.runCommand("wait").assertFailure(statement);
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("status").stdout())
                .contains("at depot, run: " + statement));
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("doctor", "--office", "depot").stdout())
                .contains(statement));

    cluster.execute("depot", "INSERT INTO customer VALUES (21)");
    cluster.execute("depot", statement);
    cluster.runCommand("wait").assertSuccess();
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(
          office,
          "INSERT INTO rowship.comparison_request (peer_id, is_urgent) SELECT id, true FROM rowship.office WHERE id <> rowship.get_office_id()");
    }
    cluster.waitUntilConverged();
    cluster.runCommand("verify").assertSuccess();
  }

  @Test
  void removalOfBothTablesValidatesTheirForeignKey() throws Exception {
    cluster
        .applyMigration(
            "CREATE TABLE port (id int PRIMARY KEY); CREATE TABLE berth (id int PRIMARY KEY, port_id int REFERENCES port)")
        .assertSuccess();
    cluster.runCommand("table", "add", "port", "berth", "--assume-current").assertSuccess();
    cluster.waitUntilConverged();
    String isValid = "SELECT convalidated FROM pg_constraint WHERE conname = 'berth_port_id_fkey'";
    assertEverywhere(cluster, isValid, "f");
    cluster.runCommand("table", "remove", "berth", "port").assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(cluster, isValid, "t");
  }

  @Test
  void statusReportsALocalTablesOrphanUntilItIsDeleted() throws Exception {
    cluster.execute("head", "INSERT INTO customer VALUES (11), (12)");
    cluster.waitUntilConverged();
    cluster.execute("depot", "INSERT INTO receivable VALUES (11), (NULL)");
    cluster.waitUntilValue("depot", HAS_RECEIVABLE_ORPHANS, "f");
    cluster.execute("head", "DELETE FROM customer WHERE id = 12");
    cluster.waitUntilConverged();
    assertThat(cluster.queryString("depot", HAS_RECEIVABLE_ORPHANS)).isEqualTo("f");

    cluster.execute("head", "DELETE FROM customer WHERE id = 11");
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("status").stdout())
                .contains("receivable_customer_id_fkey"));
    String query =
        cluster.queryString("depot", HAS_RECEIVABLE_ORPHANS.replace("has_orphans", "orphan_query"));
    assertThat(cluster.queryStrings("depot", query)).containsExactly("11");
    cluster.execute("depot", "DELETE FROM receivable");
    cluster.waitUntilValue("depot", HAS_RECEIVABLE_ORPHANS, "f");
  }

  @Test
  void doctorNamesALocalTableThatTheAgentCannotRead() throws Exception {
    cluster.executeAsAdmin("head", "CREATE TABLE secret (customer_id int REFERENCES customer)");
    assertThat(cluster.runCommand("doctor").stdout())
        .contains("not checked: public.secret.secret_customer_id_fkey");
  }
}

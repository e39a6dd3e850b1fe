package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.testing.TestCluster;

/** Orphans are reported in local tables too, and keep no dump from being restored. */
class OrphanIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          ConcurrentEdits.OFFICES,
          "customer: {}\nshipment: {}",
          """
          CREATE TABLE customer (id int PRIMARY KEY);
          CREATE TABLE shipment (id int PRIMARY KEY, customer_id int REFERENCES customer, payer_id int)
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
}

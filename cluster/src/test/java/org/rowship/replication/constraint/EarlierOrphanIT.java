package org.rowship.replication.constraint;

import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.testing.TestCluster;

/** A table has an orphan under a {@code NOT VALID} foreign key before it is replicated. */
class EarlierOrphanIT {
  private static final String ORPHAN_IDS =
      "SELECT row_key ->> 'id' FROM rowship.conflict WHERE table_name = '%s' AND state = 'open'";

  private static final String ADD_KEYS =
      """
      ALTER TABLE shipment ADD CONSTRAINT shipment_customer FOREIGN KEY (customer_id) REFERENCES customer NOT VALID;
      ALTER TABLE invoice ADD CONSTRAINT invoice_customer FOREIGN KEY (customer_id) REFERENCES customer NOT VALID;
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "customer: {}\nshipment: {}",
              """
              CREATE TABLE customer (id int PRIMARY KEY);
              CREATE TABLE shipment (id int PRIMARY KEY, customer_id int);
              CREATE TABLE invoice (id int PRIMARY KEY, customer_id int);
              """
                  + ADD_KEYS)
          .withSeed(
              """
              ALTER TABLE shipment DROP CONSTRAINT shipment_customer;
              ALTER TABLE invoice DROP CONSTRAINT invoice_customer;
              INSERT INTO customer VALUES (1);
              INSERT INTO shipment VALUES (1, 1), (2, 2);
              INSERT INTO invoice VALUES (3, 1), (4, 2);
              """
                  + ADD_KEYS);

  @Test
  void eachOfficeReportsAnOrphanFromBeforeSetUp() {
    waitUntilAsserted(() -> assertEverywhere(cluster, ORPHAN_IDS.formatted("shipment"), "2"));
  }

  @Test
  void eachOfficeReportsAnOrphanOfAnAddedTable() throws Exception {
    cluster.runCommand("table", "add", "invoice").assertSuccess();
    waitUntilAsserted(() -> assertEverywhere(cluster, ORPHAN_IDS.formatted("invoice"), "4"));
  }
}

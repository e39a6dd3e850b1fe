package org.rowship.replication.constraint;

import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/**
 * With more than a page of open violations, a pass examines only those that new changes affect.
 * Each test has its own rows. Shipment n references the deleted customer n.
 */
class AffectedViolationsIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "customer: {}\nshipment: {}\nlabel: {}",
              """
              CREATE TABLE customer (id int PRIMARY KEY, email text UNIQUE);
              CREATE TABLE shipment (id int PRIMARY KEY, customer_id int REFERENCES customer, code text UNIQUE);
              CREATE INDEX ON shipment (customer_id);
              CREATE TABLE label (id int PRIMARY KEY, code text UNIQUE)
              """)
          .withSeed("INSERT INTO customer SELECT generate_series(1, 1100)");

  @BeforeAll
  static void createViolations() throws Exception {
    cluster.cutLink("depot");
    cluster.execute("head", "DELETE FROM customer");
    cluster.execute(
        "depot",
        """
        INSERT INTO shipment SELECT n, n, n FROM generate_series(1, 1100) n; INSERT INTO label VALUES (1, 'a');
        INSERT INTO customer VALUES (2001, 'a'); INSERT INTO shipment VALUES (2001, 2001)""");
    cluster.execute(
        "head", "INSERT INTO customer VALUES (2002, 'a'); INSERT INTO label VALUES (2, 'a')");
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    waitUntilConflicts(1100, "foreign_key_violation");
    waitUntilConflicts(2001, "foreign_key_violation", "unique_violation");
  }

  private static void waitUntilConflicts(int id, String... expectedKinds) {
    String query =
        "SELECT kind FROM rowship.conflict WHERE row_key = '{\"id\": %s}' AND state = 'open' ORDER BY 1";
    waitUntilAsserted(() -> assertEverywhere(cluster, query.formatted(id), expectedKinds));
  }

  /** An examination would restore the cleared columns, as a change of the catalog may have. */
  @Test
  void skipsTheViolationsThatNoChangeAffects() {
    String isUnaffected =
        "(row_key = '{\"id\": 1100}' OR cause = 'eviction' AND row_key = '{\"id\": 1}')";
    waitUntilAsserted(
        () -> {
          for (String office : cluster.getOfficeNames()) {
            cluster.executeAsAdmin(
                office,
                "UPDATE rowship.violation SET foreign_key_names = NULL, colliders = '[]' WHERE "
                    + isUnaffected);
          }
          cluster.execute(
              "depot",
              "INSERT INTO customer SELECT max(id) + 3000 FROM shipment; INSERT INTO shipment SELECT max(id) + 3000, max(id) + 3000 FROM shipment");
          cluster.runCommand("wait").assertSuccess();
          assertEverywhere(
              cluster,
              "SELECT count(*) FROM rowship.violation WHERE foreign_key_names IS NULL AND colliders = '[]' AND "
                  + isUnaffected,
              "2");
        });
  }

  @Test
  void clearsAnOrphanThatIsCorrectedOrDeletedOrGetsItsParent() throws Exception {
    cluster.execute("head", "UPDATE shipment SET customer_id = NULL WHERE id = 11");
    waitUntilConflicts(11);
    cluster.execute("depot", "INSERT INTO customer VALUES (12)");
    waitUntilConflicts(12);
    cluster.execute("depot", "DELETE FROM shipment WHERE id = 13");
    waitUntilConflicts(13);
  }

  @Test
  void clearsAnOrphanWhoseParentReturns() throws Exception {
    cluster.execute("depot", "UPDATE customer SET email = 'b' WHERE id = 2002");
    waitUntilConflicts(2001);
  }

  @Test
  void clearsAnOrphanWhileItIsEvicted() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("depot", "UPDATE shipment SET code = 'x' WHERE id = 21");
    cluster.execute("head", "INSERT INTO shipment VALUES (2021, NULL, 'v')");
    cluster.execute("head", "UPDATE shipment SET code = 'w' WHERE id = 2021");
    cluster.execute("head", "UPDATE shipment SET code = 'x' WHERE id = 2021");
    cluster.healLink("depot");
    waitUntilConflicts(21, "unique_violation");
    cluster.execute("head", "UPDATE shipment SET code = 'y' WHERE id = 2021");
    waitUntilConflicts(21, "foreign_key_violation");
  }
}

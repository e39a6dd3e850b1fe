package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/**
 * Migrations meet rows that violate their constraints or are evicted. Each test has its own tables.
 */
class MigrationEvictionIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "invoice: {}\nparcel: {}\nticket: {}\ncargo: {}\ncustomer: {}\nsupplier: {}",
              """
              CREATE TABLE invoice (id int PRIMARY KEY, code text, amount int);
              CREATE TABLE total (incremental_sum int, recomputed_sum int, delete_count int); INSERT INTO total VALUES (0, 0, 0);
              CREATE FUNCTION add_amount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                UPDATE public.total SET incremental_sum = incremental_sum + coalesce(NEW.amount, 0) - coalesce(OLD.amount, 0),
                  delete_count = delete_count + (TG_OP = 'DELETE')::int;
                RETURN NULL;
              END $$;
              CREATE FUNCTION sum_amounts() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                UPDATE public.total SET recomputed_sum = (SELECT sum(amount) FROM public.invoice); RETURN NULL;
              END $$;
              CREATE TRIGGER add_amount AFTER INSERT OR UPDATE OR DELETE ON invoice FOR EACH ROW EXECUTE FUNCTION add_amount();
              CREATE CONSTRAINT TRIGGER sum_amounts AFTER INSERT OR UPDATE OR DELETE ON invoice INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION sum_amounts();
              ALTER TABLE invoice ENABLE ALWAYS TRIGGER add_amount, ENABLE ALWAYS TRIGGER sum_amounts;
              CREATE DOMAIN price AS int; CREATE TABLE parcel (id int PRIMARY KEY, code text UNIQUE, price price, kg int, label text);
              CREATE TABLE cargo (id int PRIMARY KEY, kg int);
              CREATE TABLE customer (id int PRIMARY KEY, email text); CREATE TABLE customer_note (customer_id int);
              CREATE TABLE supplier (id int PRIMARY KEY, email text); CREATE TABLE supplier_note (supplier_id int);
              CREATE TABLE ticket (id int PRIMARY KEY, code text);
              """)
          .withOtherPostgres("depot");

  private static void applyMigration(String script) throws Exception {
    cluster.applyMigration(script, "--allow-constraints", "--assume-current").assertSuccess();
  }

  private static void runOffline(String depotStatement, String migration) throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    try {
      cluster.execute("depot", depotStatement);
      applyMigration(migration);
    } finally {
      cluster.healLink("depot");
    }
    cluster.waitUntilConverged();
  }

  @Test
  void replicaTriggersSeeTheEvictionByANewConstraint() throws Exception {
    String totals =
        "SELECT concat_ws(' ', incremental_sum, recomputed_sum, delete_count) FROM total";
    cluster.execute("head", "INSERT INTO invoice VALUES (1, 'a', 1), (2, 'b', 10)");
    runOffline(
        "INSERT INTO invoice VALUES (3, 'a', 100)",
        "ALTER TABLE invoice ALTER id TYPE bigint, ADD UNIQUE (code), ADD note text DEFAULT 'n'");
    waitUntilAsserted(
        () ->
            assertEverywhere(
                cluster,
                "SELECT concat_ws(' ', row_key -> 'id', state) FROM rowship.conflict WHERE table_name = 'invoice'",
                "1 open"));
    assertEverywhere(cluster, totals, "110 110 1");

    cluster.execute("head", "UPDATE invoice SET code = 'c' WHERE id = 3");
    waitUntilAsserted(() -> assertEverywhere(cluster, totals, "111 111 1"));
    assertEverywhere(cluster, "SELECT note FROM invoice", "n", "n", "n");
  }

  @Test
  void setsAsideANullOfAColumnThatBecomesTheReplicaIdentity() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("depot", "INSERT INTO ticket VALUES (1, NULL)");
    cluster.execute("depot", "INSERT INTO ticket VALUES (2, 'b')");
    applyMigration(
        "ALTER TABLE ticket ALTER code SET NOT NULL; CREATE UNIQUE INDEX ticket_code ON ticket (code); ALTER TABLE ticket REPLICA IDENTITY USING INDEX ticket_code");
    cluster.healLink("depot");
    waitUntilAsserted(
        () -> {
          cluster.runCommand("conflict", "set-aside").assertSuccess();
          assertEverywhere(cluster, "SELECT id FROM ticket", "2");
        });
    cluster.waitUntilConverged();
  }

  @Test
  void leavesAViewUnpopulatedWhoseQueryFailsForAViolatingRow() throws Exception {
    runOffline(
        "INSERT INTO cargo VALUES (1, 0)",
        """
        ALTER TABLE cargo ADD CHECK (kg > 0), ADD note text;
        CREATE MATERIALIZED VIEW cargo_rate AS SELECT 1 / kg AS rate FROM cargo; CREATE MATERIALIZED VIEW cargo_rate_copy AS TABLE cargo_rate;
        CREATE MATERIALIZED VIEW cargo_count AS SELECT count(*) FROM cargo""");
    assertEverywhere(cluster, "SELECT id FROM cargo", "1");
    assertThat(
            cluster.queryStrings(
                "depot",
                "SELECT matviewname FROM pg_matviews WHERE ispopulated AND schemaname = 'public'"))
        .containsExactly("cargo_count");
    assertThat(cluster.queryString("depot", "TABLE cargo_count")).isEqualTo("1");
  }

  @Test
  void dropsARelaxedNotNullAfterALocalForeignKey() throws Exception {
    runOffline(
        "INSERT INTO customer VALUES (1, NULL); INSERT INTO customer_note VALUES (1)",
        "ALTER TABLE customer ALTER email SET NOT NULL");
    applyMigration(
        "ALTER TABLE customer_note ADD FOREIGN KEY (customer_id) REFERENCES customer; ALTER TABLE customer ALTER email DROP NOT NULL");
    cluster.waitUntilConverged();
    cluster.execute("depot", "INSERT INTO customer VALUES (2, NULL)");
  }

  @Test
  void addsALocalForeignKeyThatReferencesDuplicates() throws Exception {
    cluster.execute("head", "INSERT INTO supplier VALUES (1, 'a')");
    runOffline(
        "INSERT INTO supplier VALUES (2, 'a'); INSERT INTO supplier_note VALUES (1), (2)",
        """
        ALTER TABLE supplier ADD UNIQUE (email);
        ALTER TABLE supplier_note ADD CONSTRAINT noted FOREIGN KEY (supplier_id) REFERENCES supplier (id), ADD body text; -- Two clauses""");
    assertEverywhere(cluster, "SELECT id FROM supplier", "2");
    cluster.waitUntilValue(
        "depot",
        "SELECT count(*) FROM rowship.local_foreign_key WHERE has_orphans AND name LIKE '%noted'",
        1);
  }

  /** Rows 1 and 3 precede and follow row 2, which needs two relaxed checks. */
  @Test
  void waitCoversAReturnThatNeedsRelaxedChecksBesideRefusedReturns() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute(
        "depot",
        "INSERT INTO parcel VALUES (1, 'a', -1, 1, ''), (2, 'b', 1, -1, NULL), (3, 'c', -1, 1, '')");
    cluster.execute(
        "head",
        "INSERT INTO parcel VALUES (11, 'a', 1, 1, ''), (12, 'b', 1, 1, ''), (13, 'c', 1, 1, '')");
    cluster.execute("head", "UPDATE parcel SET kg = 2");
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    applyMigration(
        "ALTER DOMAIN price ADD CHECK (VALUE > 0); ALTER TABLE parcel ADD CHECK (kg > 0), ALTER label SET NOT NULL");
    cluster.waitUntilConverged();

    cluster.execute("head", "UPDATE parcel SET code = id");
    cluster.runCommand("wait").assertSuccess();
    assertEverywhere(cluster, "SELECT id FROM parcel ORDER BY id", "2", "11", "12", "13");
  }
}

package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Sets rows aside beside the head office's replica triggers, evictions and a merge function. */
class SetAsideTriggerIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          ConcurrentEdits.OFFICES,
          "parcel: {}\nline: {}\nstock: {}",
          """
          CREATE TABLE parcel (id int PRIMARY KEY, code text UNIQUE, weight int, note text);
          CREATE TABLE line (id int PRIMARY KEY, invoice_id int, amount int);
          CREATE TABLE stock (id int PRIMARY KEY, level int);
          CREATE FUNCTION rowship_merge(winner stock, loser stock) RETURNS TABLE (level int) LANGUAGE sql STABLE
            AS 'SELECT greatest(winner.level, loser.level)'
          """);

  /** The direct checks must keep rejecting rows, however long a test takes. */
  @BeforeAll
  static void postponeRelaxation() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(
          office, "UPDATE rowship.rejection_policy SET set_aside_delay = '1 hour'");
    }
  }

  @BeforeAll
  static void addLocalRules() throws Exception {
    cluster.execute(
        "head",
        """
        ALTER TABLE parcel ADD CHECK (weight < 1000); CREATE TABLE queue (note text UNIQUE); GRANT ALL ON queue TO PUBLIC;
        CREATE FUNCTION check_parcel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF OLD.note = 'billed' THEN RAISE 'parcel is billed'; END IF;
          IF NEW.note = 'sealed' THEN RAISE insufficient_privilege USING MESSAGE = 'parcel is sealed'; END IF;
          IF NEW.note = 'queued' THEN INSERT INTO public.queue VALUES (NEW.note); END IF;
          RETURN NULL; END $$;
        CREATE TRIGGER check_parcel AFTER INSERT OR UPDATE OR DELETE ON parcel FOR EACH ROW EXECUTE FUNCTION check_parcel();
        ALTER TABLE parcel ENABLE REPLICA TRIGGER check_parcel;
        CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF (SELECT sum(amount) FROM public.line WHERE invoice_id = NEW.invoice_id) <> 0 THEN RAISE 'unbalanced'; END IF;
          RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER check_balance AFTER INSERT ON line INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_balance();
        ALTER TABLE line ENABLE REPLICA TRIGGER check_balance
        """);
  }

  private static void setAside(String office, String sql, String cause) throws Exception {
    cluster.execute(office, sql);
    Waits.waitUntilAsserted(
        () -> assertThat(cluster.runCommand("status", "--json").stdout()).contains(cause));
    cluster.runCommand("conflict", "set-aside").assertSuccess();
    cluster.waitUntilConverged();
  }

  private static String selectParcels(int minId) {
    return "SELECT concat_ws(' ', id, weight) FROM parcel WHERE id - %s BETWEEN 0 AND 9 ORDER BY id"
        .formatted(minId);
  }

  @Test
  void keepsTheTransactionsThatADeferredTriggerAccepts() throws Exception {
    setAside(
        "depot",
        "INSERT INTO line VALUES (1, 1, 5), (2, 1, -5); INSERT INTO parcel VALUES (1, NULL, 5000)",
        "parcel_weight_check");
    setAside(
        "depot",
        "INSERT INTO line VALUES (3, 2, 5), (4, 2, -5), (5, 3, 7), (6, 4, 1), (7, 4, 2), (8, 4, -3)",
        "unbalanced");
    assertEverywhere(cluster, "SELECT string_agg(id::text, '' ORDER BY id) FROM line", "1234678");
  }

  @Test
  void keepsARowThatATriggerMakesImmutable() throws Exception {
    cluster.execute("depot", "INSERT INTO parcel VALUES (11, NULL, 1, 'billed')");
    cluster.waitUntilConverged();
    setAside("depot", "UPDATE parcel SET weight = 2 WHERE id = 11", "parcel is billed");
    assertEverywhere(cluster, selectParcels(10), "11 1");
  }

  @Test
  void setsAsideARowWhoseTriggerWritesADuplicate() throws Exception {
    setAside(
        "depot",
        "INSERT INTO parcel (id, note) VALUES (21, 'queued'), (22, 'queued')",
        "queue_note_key");
    assertEverywhere(cluster, selectParcels(20), "21");
  }

  @Test
  void setsAsideARowThatNeedsARefusedEviction() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("head", "INSERT INTO parcel VALUES (31, 'a', NULL, 'billed')");
    cluster.execute("depot", "INSERT INTO parcel VALUES (32, 'a')");
    cluster.healLink("depot");
    setAside("depot", "INSERT INTO parcel VALUES (33)", "parcel is billed");
    assertEverywhere(cluster, selectParcels(30), "31", "33");
  }

  @Test
  void setsAsideAnUpdateOfAnEvictedRow() throws Exception {
    cluster.execute("head", "INSERT INTO parcel VALUES (41), (42)");
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute(
        "head",
        "DO $$ BEGIN FOR n IN 1..5 LOOP UPDATE parcel SET code = 'b', weight = n WHERE id = 42; END LOOP; END $$");
    cluster.execute("depot", "UPDATE parcel SET code = 'b' WHERE id = 41");
    cluster.execute("depot", "UPDATE parcel SET code = 'c', weight = 5000 WHERE id = 41");
    cluster.healLink("depot");
    setAside("depot", "INSERT INTO parcel VALUES (43)", "parcel_weight_check");
    cluster.waitUntilValue("head", "SELECT count(*) FROM parcel WHERE id IN (42, 43)", 2);
    assertEverywhere(
        cluster,
        "SELECT count(*) FROM rowship.conflict WHERE row_key = '{\"id\": 41}' AND losing_row ->> 'weight' = '5000'",
        "1");
  }

  @Test
  void doesNotMergeARowThatWasSetAside() throws Exception {
    editConcurrently(
        cluster, "ALTER TABLE stock ADD CHECK (level < 10)", "INSERT INTO stock VALUES (1, 1)");
    setAside("head", "UPDATE stock SET level = 50", "stock_level_check");
    assertEverywhere(
        cluster,
        "SELECT concat_ws(' ', state, losing_row -> 'level', winning_row -> 'level') FROM rowship.conflict WHERE table_name = 'stock'",
        "open 50 1");

    // Another definition of the function has the open losers examined again.
    cluster.execute("head", "UPDATE stock SET level = 2");
    String selectFingerprints = "SELECT string_agg(fingerprint, '') FROM rowship.merge_function";
    String fingerprints = cluster.queryString("head", selectFingerprints);
    cluster.execute(
        "head",
        """
        CREATE OR REPLACE FUNCTION rowship_merge(winner stock, loser stock) RETURNS TABLE (level int) LANGUAGE sql STABLE
          AS 'SELECT 9'""");
    cluster.waitUntilValue(
        "head", "SELECT (%s) <> '%s'".formatted(selectFingerprints, fingerprints), "t");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT level FROM stock", "2");
  }

  @Test
  void setsAsideARowWhoseTriggerRaisesTheSqlStateOfAServerFailure() throws Exception {
    setAside(
        "depot",
        "INSERT INTO parcel (id, note) VALUES (51, 'sealed'), (52, NULL)",
        "parcel is sealed");
    assertEverywhere(cluster, selectParcels(50), "52");
  }
}

package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A replica trigger gets each change in its origin's order. */
@Timeout(300)
class ReplicaTriggerIT {
  private static final String AUDIT_DIGEST =
      "SELECT count(*) || ' ' || md5(string_agg(position || entry, ',' ORDER BY position)) FROM audit";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}\nother: {id: 3, parent: head}",
              "parcel: {}\nscan: {}\nlabel: {}\nroute: {}",
              """
              CREATE TABLE parcel (id int PRIMARY KEY, code int UNIQUE, value text);
              CREATE TABLE label (LIKE parcel INCLUDING ALL);
              CREATE TABLE route (LIKE parcel INCLUDING ALL);
              CREATE TABLE scan (id int PRIMARY KEY, code int, value text) PARTITION BY HASH (id);
              CREATE TABLE scan_0 PARTITION OF scan FOR VALUES WITH (MODULUS 2, REMAINDER 0);
              CREATE TABLE scan_1 PARTITION OF scan FOR VALUES WITH (MODULUS 2, REMAINDER 1);
              CREATE TABLE audit (position int, entry text);
              CREATE INDEX ON audit (position);
              CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                -- The position is right only if the trigger sees what all earlier ones wrote.
                INSERT INTO public.audit VALUES ((SELECT coalesce(max(position), 0) + 1 FROM public.audit), concat_ws(' ', TG_TABLE_NAME, TG_OP,
                  OLD.id, OLD.code, md5(OLD.value), NEW.id, NEW.code, md5(NEW.value)));
                RETURN coalesce(NEW, OLD);
              END $$;
              CREATE TRIGGER record_change AFTER INSERT OR UPDATE OR DELETE ON parcel FOR EACH ROW EXECUTE FUNCTION record_change();
              CREATE TRIGGER record_change AFTER INSERT OR UPDATE OR DELETE ON scan FOR EACH ROW EXECUTE FUNCTION record_change();
              CREATE TRIGGER record_change BEFORE INSERT OR UPDATE OR DELETE ON route FOR EACH ROW EXECUTE FUNCTION record_change();
              ALTER TABLE route ENABLE ALWAYS TRIGGER record_change;
              ALTER TABLE parcel ENABLE ALWAYS TRIGGER record_change;
              ALTER TABLE scan ENABLE ALWAYS TRIGGER record_change;
              """)
          .withOtherPostgres("other");

  @BeforeEach
  void clearTables() throws SQLException {
    cluster.execute("head", "DELETE FROM parcel; DELETE FROM scan; DELETE FROM route");
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(office, "TRUNCATE audit");
    }
  }

  /** Few keys give short runs and re-inserts, and many keys give long runs of mixed operations. */
  @ParameterizedTest
  @CsvSource({"20, 0.5", "2000, 0.01", "100000, 0"})
  void auditOfMixedOperationsEqualsThatOfTheOrigin(int keyCount, double scanShare)
      throws Exception {
    cluster.cutLink("depot");
    cluster.execute(
        "depot",
        """
        DO $$ BEGIN SET synchronous_commit = off; PERFORM setseed(0.25); FOR n IN 1..6000 LOOP
          EXECUTE format(CASE WHEN random() < 0.3 THEN 'DELETE FROM %%I WHERE id = $1'
            ELSE 'INSERT INTO %%I AS t VALUES ($1, $2, $2) ON CONFLICT (id) DO UPDATE
              SET value = $2, code = CASE WHEN random() < 0.1 THEN $2 ELSE t.code END' END,
            CASE WHEN random() < %s THEN 'scan' ELSE 'parcel' END) USING (random() * %s)::int, n;
          IF random() < 0.2 THEN COMMIT; END IF;
        END LOOP; END $$
        """
            .formatted(scanShare, keyCount));
    cluster.healLink("depot");
    assertAuditsEqual();
  }

  @Test
  void changeWaitsForItsBaseFromAnotherOffice() throws Exception {
    cluster.execute("head", "INSERT INTO parcel VALUES (1)");
    cluster.waitUntilConverged();
    cluster.execute(
        "other",
        """
        CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'label refused'; END $$;
        CREATE TRIGGER refuse_row AFTER INSERT ON label FOR EACH ROW EXECUTE FUNCTION refuse_row();
        ALTER TABLE label ENABLE REPLICA TRIGGER refuse_row
        """);
    try {
      cluster.execute("depot", "INSERT INTO label VALUES (-1); DELETE FROM label WHERE id = -1");
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.readAgentLog("other")).contains("label refused"));
      cluster.execute("depot", "UPDATE parcel SET value = 'first'; INSERT INTO parcel VALUES (2)");
      cluster.waitUntilValue("head", "SELECT count(*) FROM parcel", 2);
      cluster.execute(
          "head",
          "UPDATE parcel SET value = 'second' WHERE id = 1; DELETE FROM parcel WHERE id = 2");
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.readAgentLog("other")).contains("waits for its base"));
    } finally {
      cluster.execute("other", "DROP FUNCTION refuse_row CASCADE");
    }

    assertAuditsEqual();
  }

  /** The values are incompressible, so that the sender would join each backlog's segments. */
  @Test
  void backlogsThatEditARowInTurnFireEachChange() throws Exception {
    cluster.execute("head", "INSERT INTO parcel VALUES (1, 0)");
    cluster.waitUntilConverged();
    cluster.cutLink("other");
    for (int code = 1; code <= 24; code++) {
      String office = code % 2 == 0 ? "head" : "depot";
      cluster.waitUntilValue(office, "SELECT code FROM parcel", code - 1);
      cluster.execute(
          office,
          "UPDATE parcel SET code = code + 1, value = (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 250))");
    }
    cluster.healLink("other");

    assertAuditsEqual();
  }

  /** Each of the head office's rows evicts one of the depot's. */
  @Test
  void collidingChangesShareStatementsAndKeepTheirOrder() throws Exception {
    cluster.execute("head", "INSERT INTO parcel SELECT generate_series(1, 300)");
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute(
        "depot",
        """
        INSERT INTO parcel SELECT 2000000 + n, n FROM generate_series(1, 600) n; TRUNCATE audit;
        CREATE TRIGGER record_statement AFTER INSERT OR UPDATE ON parcel EXECUTE FUNCTION record_change();
        ALTER TABLE parcel ENABLE REPLICA TRIGGER record_statement
        """);
    cluster.execute(
        "head",
        """
        INSERT INTO parcel SELECT 3000000 - n, n FROM generate_series(1, 300) n;
        DO 'BEGIN FOR n IN 301..600 LOOP UPDATE parcel SET code = n WHERE id = 601 - n; END LOOP; END'
        """);
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    cluster.execute("depot", "DROP TRIGGER record_statement ON parcel");
    List<String> codes =
        cluster.queryStrings(
            "depot",
            "SELECT split_part(entry, ' ', -1) FROM audit WHERE entry ~ '(INSERT|UPDATE) ' ORDER BY position");
    long statementCount =
        cluster.queryLong("depot", "SELECT count(*) FROM audit WHERE entry ~ '(INSERT|UPDATE)$'");
    cluster.execute("head", "DELETE FROM parcel");
    cluster.waitUntilValue("head", "SELECT count(*) FROM parcel", 600);
    cluster.waitUntilConverged();

    assertThat(codes).isEqualTo(IntStream.rangeClosed(1, 600).mapToObj(String::valueOf).toList());
    assertThat(statementCount).isLessThan(30);
  }

  /** A repeated key selects the loop, and distinct keys one statement for each run. */
  @ParameterizedTest
  @ValueSource(strings = {"1", "n"})
  void beforeTriggerKeepsItsPositionAmongAfterTriggers(String key) throws Exception {
    cluster.execute("depot", "INSERT INTO route SELECT generate_series(1, 40)");
    cluster.waitUntilConverged();
    cluster.execute(
        "depot",
        """
        DO $$ BEGIN FOR n IN 1..40 LOOP
          INSERT INTO parcel SELECT generate_series(200 * n, 200 * n + 3 * %1$s);
          INSERT INTO scan VALUES (n);
          UPDATE route SET value = n WHERE id = %1$s;
        END LOOP; END $$
        """
            .formatted(key));
    assertAuditsEqual();
  }

  @Test
  void swapOfUniqueValuesIsAuditedStepByStep() throws Exception {
    cluster.execute("depot", "INSERT INTO parcel VALUES (1, 1), (2, 2)");
    cluster.execute(
        "depot",
        "BEGIN; UPDATE parcel SET code = 0 WHERE id = 1; UPDATE parcel SET code = 1 WHERE id = 2; UPDATE parcel SET code = 2 WHERE id = 1; COMMIT");
    assertAuditsEqual();
  }

  @Test
  void losingChangeIsNotAuditedAndWinningOneKeepsItsPosition() throws Exception {
    cluster.execute("head", "INSERT INTO parcel SELECT generate_series(5001, 5004)");
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("head", "UPDATE parcel SET value = 'earlier' WHERE id = 5002");
    for (int id = 5001; id <= 5004; id++) {
      cluster.execute("depot", "UPDATE parcel SET value = 'depot' WHERE id = " + id);
    }
    cluster.execute("head", "UPDATE parcel SET value = 'later' WHERE id = 5003; TRUNCATE audit");
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryStrings(
                "head", "SELECT split_part(entry, ' ', 3) FROM audit ORDER BY position"))
        .containsExactly("5001", "5002", "5004");
  }

  /** The transaction has about 70 chunks, and its last row collides. */
  @ParameterizedTest
  @ValueSource(strings = {"parcel", "label"})
  void largeTransactionFitsTheSubtransactionCache(String table) throws Exception {
    cluster.cutLink("depot");
    cluster.execute("head", "INSERT INTO " + table + " VALUES (9999, 10140)");
    cluster.execute(
        "depot",
        "INSERT INTO "
            + table
            + " SELECT n, n, repeat('x', 270000) FROM generate_series(10001, 10140) n");
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM " + table + " WHERE id > 10000"))
        .isEqualTo(140);
    assertThat(cluster.queryLong("head", "SELECT count(DISTINCT xmin::text) FROM " + table))
        .isLessThanOrEqualTo(64);
    cluster.execute("head", "INSERT INTO " + table + " VALUES (9999); DELETE FROM " + table);
  }

  private static void assertAuditsEqual() throws SQLException {
    cluster.waitUntilConverged();
    for (String office : List.of("head", "other")) {
      assertThat(cluster.queryString(office, AUDIT_DIGEST))
          .isNotNull()
          .isEqualTo(cluster.queryString("depot", AUDIT_DIGEST));
    }
  }
}

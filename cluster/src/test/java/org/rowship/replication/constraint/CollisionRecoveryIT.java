package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.assertRefused;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;
import static org.rowship.testing.ServerStatistics.readHeadCounter;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Unusual rows and constraints block no channel, and many collisions cost linear work. */
class CollisionRecoveryIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "parcel: {}\nroster: {}\nstop: {}\nlabel: {}\nrate: {}\nbooking: {}\nslot: {}\nline: {}\nscan: {}\nstock: {}\ntag: {}\nvisit: {}",
              """
          CREATE TABLE parcel (id int PRIMARY KEY, code text UNIQUE, weight int);
          CREATE TABLE tag (id int PRIMARY KEY, code varchar); CREATE UNIQUE INDEX ON tag (code bpchar_ops);
          CREATE TABLE visit (id int PRIMARY KEY, position int UNIQUE);
          CREATE FUNCTION await_release() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN WHILE NOT pg_try_advisory_xact_lock(130) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN NULL; END';
          CREATE TRIGGER await_release AFTER DELETE ON visit FOR EACH ROW WHEN (rowship.is_internal_write()) EXECUTE FUNCTION await_release();
          ALTER TABLE visit ENABLE REPLICA TRIGGER await_release;
          CREATE TYPE shift AS ENUM ('early', 'late');
          CREATE DOMAIN required_shift AS shift NOT NULL;
          CREATE TABLE roster (id int PRIMARY KEY, shift required_shift UNIQUE);
          CREATE TABLE stop (route int, position int, PRIMARY KEY (route, position), UNIQUE (position, route) DEFERRABLE);
          CREATE TABLE label (id int PRIMARY KEY, document xml, parts xml[]);
          CREATE TABLE rate (id int PRIMARY KEY, zone int, lane int, UNIQUE NULLS NOT DISTINCT (zone, lane));
          CREATE TABLE booking (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), during int4range, EXCLUDE USING gist (during WITH &&));
          CREATE TABLE slot (id int PRIMARY KEY, position int UNIQUE);
          CREATE TABLE line (parcel_id int REFERENCES parcel, number int, PRIMARY KEY (parcel_id, number));
          CREATE TABLE scan (scanned_at timestamptz PRIMARY KEY, note text);
          CREATE TABLE stock (id int PRIMARY KEY, code text UNIQUE, level int);
          CREATE FUNCTION rowship_merge(winner stock, loser stock) RETURNS TABLE (code text, level int) LANGUAGE sql STABLE
            AS 'SELECT winner.code, greatest(winner.level, loser.level)';
          CREATE FUNCTION observe_scan() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
          CREATE TRIGGER observe_scan AFTER UPDATE ON scan FOR EACH ROW EXECUTE FUNCTION observe_scan();
          ALTER TABLE scan ENABLE REPLICA TRIGGER observe_scan
          """)
          .withPostgresSetting("timezone", "Europe/Ljubljana");

  /** The direct checks must keep rejecting rows, however long a test takes. */
  @BeforeAll
  static void postponeRelaxation() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(
          office, "UPDATE rowship.rejection_policy SET set_aside_delay = '1 hour'");
    }
  }

  private static void assertParcels(int minId, String... expectedIds) throws SQLException {
    assertEverywhere(
        cluster,
        "SELECT id FROM parcel WHERE id - " + minId + " BETWEEN 0 AND 9 ORDER BY id",
        expectedIds);
  }

  @Test
  void rowsCollideByTheOperatorClassOfTheirIndex() throws Exception {
    editConcurrently(
        cluster, "INSERT INTO tag VALUES (1, 'a')", "INSERT INTO tag VALUES (2, 'a ')");

    assertEverywhere(cluster, "SELECT id FROM tag", "2");
  }

  /** A temporary value of row 1 evicts row 2, which returns in the same transaction. */
  @Test
  void writerFindsARowThatOneTransactionEvictsAndReturns() throws Exception {
    String hasSession = "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = '%s'";
    cluster.execute("depot", "INSERT INTO visit VALUES (1, 1)");
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("head", "INSERT INTO visit VALUES (2, 2)");
    cluster.execute(
        "depot", "BEGIN; UPDATE visit SET position = 2; UPDATE visit SET position = 3; COMMIT");
    FutureTask<List<String>> writer =
        new FutureTask<>(
            () -> cluster.queryStrings("head", "SELECT id FROM visit WHERE id = 2 FOR UPDATE"));

    try (Connection gate = cluster.connect("head")) {
      Sql.execute(gate, "SELECT pg_advisory_lock(130)");
      cluster.healLink("depot");
      cluster.waitUntilValue("head", hasSession.formatted("PgSleep"), "t");
      new Thread(writer).start();
      cluster.waitUntilValue("head", hasSession.formatted("transactionid"), "t");
    }

    assertThat(writer.get()).containsExactly("2");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT position FROM visit ORDER BY id", "3", "2");
  }

  /** The open writer could reach the row during the commit, so the transaction must not commit. */
  @Test
  void evictionWithItsReturnWaitsForTheTablesOpenWriters() throws Exception {
    cluster.execute("depot", "INSERT INTO visit VALUES (11, 11), (19, 19)");
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("head", "INSERT INTO visit VALUES (12, 12)");
    cluster.execute(
        "depot",
        "BEGIN;" + "UPDATE visit SET position = position + 1 WHERE id = 11;".repeat(2) + "COMMIT");
    String position = "SELECT position FROM visit WHERE id = 11";

    try (Connection holder = cluster.connect("head")) {
      Sql.execute(holder, "BEGIN; SELECT FROM visit WHERE id = 19 FOR KEY SHARE");
      cluster.healLink("depot");
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'visit'::regclass AND NOT granted",
          "t");
      cluster.execute("head", "UPDATE visit SET position = 20 WHERE id = 19 AND false");
      assertThat(Sql.queryLong(holder, "SELECT id FROM visit WHERE id = 12 FOR UPDATE"))
          .isEqualTo(12);
      assertThat(cluster.queryLong("head", position)).isEqualTo(11);
    }
    cluster.waitUntilValue("head", position, 13);
    cluster.execute("head", "DELETE FROM visit WHERE id > 10");
    cluster.waitUntilConverged();
  }

  @Test
  void rowThatItsTableRefusesDelaysNoOtherReturn() throws Exception {
    editConcurrently(
        cluster,
        "INSERT INTO parcel VALUES (1, 'a', -1), (2, 'b', 1)",
        "INSERT INTO parcel VALUES (3, 'a', 1), (4, 'b', 1)");
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(office, "ALTER TABLE parcel ADD CONSTRAINT positive CHECK (weight > 0)");
    }
    cluster.execute("head", "UPDATE parcel SET code = NULL WHERE id IN (3, 4)");
    cluster.waitUntilConverged();
    assertParcels(0, "2", "3", "4");
    assertEverywhere(
        cluster,
        "SELECT row_key ->> 'id' FROM rowship.conflict WHERE state = 'open' AND return_error LIKE '%positive%'",
        "1");
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(office, "ALTER TABLE parcel DROP CONSTRAINT positive");
      cluster.waitUntilValue(office, "SELECT weight FROM parcel WHERE id = 1", -1);
    }
  }

  @Test
  void rowThatATriggerSkipsOrModifiesStaysEvicted() throws Exception {
    String insert =
        "INSERT INTO parcel SELECT %s + n, 'return' || n, n FROM generate_series(1, 4) n";
    editConcurrently(cluster, insert.formatted(900), insert.formatted(905));
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(
          office,
          """
          CREATE FUNCTION alter_parcel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            CASE NEW.id WHEN 901 THEN RETURN NULL; WHEN 902 THEN NEW.weight := 9; WHEN 903 THEN NEW.id := 900; ELSE END CASE;
            RETURN NEW;
          END $$;
          CREATE TRIGGER alter_parcel BEFORE INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION alter_parcel();
          ALTER TABLE parcel ENABLE REPLICA TRIGGER alter_parcel""");
    }
    cluster.execute("head", "DELETE FROM parcel WHERE id BETWEEN 906 AND 909");
    cluster.waitUntilConverged();
    assertParcels(900, "904");
    assertEverywhere(
        cluster, "SELECT count(*) FROM rowship.conflict WHERE return_error LIKE '%trigger%'", "3");
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(office, "DROP TRIGGER alter_parcel ON parcel");
    }
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office, "SELECT sum(weight) FROM parcel WHERE id BETWEEN 901 AND 904", 10);
    }
  }

  @Test
  void returnThatFailsWithAnySqlStateDelaysNoOtherReturn() throws Exception {
    String insert =
        "INSERT INTO parcel SELECT %s + n, 'state' || n, n FROM generate_series(1, 4) n";
    editConcurrently(cluster, insert.formatted(800), insert.formatted(805));
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(
          office,
          """
          CREATE FUNCTION refuse_parcel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            CASE NEW.id WHEN 801 THEN RAISE SQLSTATE '45000'; WHEN 802 THEN RAISE configuration_limit_exceeded;
              WHEN 803 THEN PERFORM FROM missing_table; ELSE END CASE;
            RETURN NEW;
          END $$;
          CREATE TRIGGER refuse_parcel BEFORE INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION refuse_parcel();
          ALTER TABLE parcel ENABLE REPLICA TRIGGER refuse_parcel""");
    }
    cluster.execute("head", "DELETE FROM parcel WHERE id BETWEEN 806 AND 809");
    cluster.waitUntilConverged();
    assertParcels(800, "804");
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(office, "DROP TRIGGER refuse_parcel ON parcel");
    }
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(office, "SELECT count(*) FROM parcel WHERE id BETWEEN 801 AND 804", 4);
    }
  }

  @Test
  void evictsByADomainOverAnEnum() throws Exception {
    editConcurrently(
        cluster, "INSERT INTO roster VALUES (1, 'late')", "INSERT INTO roster VALUES (2, 'late')");
    assertEverywhere(cluster, "SELECT id FROM roster", "2");
  }

  @Test
  void insertsBesideADeferrableConstraintOnTheKey() throws Exception {
    editConcurrently(
        cluster, "INSERT INTO stop VALUES (1, 1)", "INSERT INTO stop VALUES (1, 1), (1, 2)");
    assertEverywhere(cluster, "SELECT count(*) FROM stop", "2");
  }

  @Test
  void refusesXmlThatNoOtherOfficeCouldStore() throws Exception {
    String element = "xmlelement(name barcode, chr(29))";
    assertRefused(
        cluster,
        "head",
        "INSERT INTO label VALUES (1, " + element + ")",
        "2200N",
        "not well-formed");
    assertRefused(
        cluster,
        "head",
        "INSERT INTO label VALUES (1, NULL, ARRAY[" + element + "])",
        "2200N",
        "not well-formed");
    cluster.execute(
        "head",
        "INSERT INTO label VALUES (1, 'text <a/>', '{<b/>,NULL}'), (2, '<!DOCTYPE a><a/>', NULL)");
    cluster.waitUntilValue("depot", "SELECT count(*) FROM label", 2);
  }

  @Test
  void appliesChangesOnAServerThatQuotesAllIdentifiers() throws Exception {
    cluster.executeAsAdmin("depot", "ALTER ROLE ALL SET quote_all_identifiers = on");
    try {
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.start("depot", ProcessKind.AGENT);
      cluster.execute("head", "INSERT INTO parcel VALUES (21, 'quoted')");
      cluster.waitUntilValue("depot", "SELECT code FROM parcel WHERE id = 21", "quoted");
    } finally {
      cluster.executeAsAdmin("depot", "ALTER ROLE ALL RESET quote_all_identifiers");
    }
  }

  @Test
  void reportsAnOrphanWhoseKeyWasChanged() throws Exception {
    cluster.execute("head", "INSERT INTO parcel VALUES (11)");
    editConcurrently(
        cluster, "INSERT INTO line VALUES (11, 1)", "DELETE FROM parcel WHERE id = 11");
    cluster.execute("head", "UPDATE line SET number = 2");
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office, "SELECT row_key ->> 'number' FROM rowship.conflict WHERE table_name = 'line'", 2);
    }
  }

  @Test
  void logsAKeyInUtc() throws Exception {
    cluster.execute("head", "INSERT INTO scan VALUES ('2026-01-01 12:00+00')");
    editConcurrently(cluster, "UPDATE scan SET note = 'a'", "UPDATE scan SET note = 'b'");
    assertEverywhere(
        cluster,
        "SELECT row_key ->> 'scanned_at' FROM rowship.conflict WHERE table_name = 'scan'",
        "2026-01-01T12:00:00+00:00");
  }

  @Test
  void mergesALoserOnceItsEvictedWinnerHasReturned() throws Exception {
    cluster.execute("head", "INSERT INTO stock VALUES (1, NULL, 0), (2, NULL, 0)");
    editConcurrently(
        cluster,
        "UPDATE stock SET level = 9; UPDATE stock SET code = 'a' WHERE id = 2",
        "UPDATE stock SET code = 'a' WHERE id = 1");
    assertEverywhere(cluster, "SELECT id FROM stock", "2");
    cluster.execute("depot", "DELETE FROM stock");
    cluster.waitUntilValue("depot", "SELECT code || level FROM stock", "a9");
  }

  @Test
  void evictsAndReturnsManyRowsWithLinearWork() throws Exception {
    String insert = "INSERT INTO rate SELECT n + %s, NULL, n FROM generate_series(1, 3000) n";
    editConcurrently(cluster, insert.formatted(0), insert.formatted(10_000));
    cluster.execute("depot", "DELETE FROM rate");
    assertThat(
            readHeadCounter(
                cluster,
                "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'rate'"))
        .isLessThan(3000 * 300);
    assertEverywhere(cluster, "SELECT count(*) || ' ' || max(id) FROM rate", "3000 3000");
  }

  @Test
  void appliesAnImportOfWhichEveryRowCollides() throws Exception {
    String insert = "INSERT INTO parcel SELECT n + %s, n FROM generate_series(1, 40000) n";
    editConcurrently(cluster, insert.formatted(100_000), insert.formatted(200_000));
    assertEverywhere(
        cluster, "SELECT count(*) || ' ' || min(id) FROM parcel WHERE id > 100000", "40000 200001");
    // An ANALYZE during the apply transaction leaves these statistics.
    cluster.executeAsAdmin(
        "head",
        """
        ALTER TABLE rowship.violation SET (autovacuum_enabled = off);
        UPDATE pg_class SET reltuples = 0, relpages = 100 WHERE oid = 'rowship.violation'::regclass""");
    cluster.execute("head", "DELETE FROM parcel WHERE id > 100000");
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster, "SELECT count(*) || ' ' || min(id) FROM parcel WHERE id > 100000", "40000 100001");
  }

  @Test
  void settlesAChainOfCollisionsInFewPasses() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    for (int index = 0; index < 200; index++) {
      cluster.execute(
          index % 2 == 0 ? "depot" : "head",
          "INSERT INTO booking (during) VALUES (int4range(%s, %s))".formatted(index, index + 2));
    }
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    cluster.execute("depot", "DELETE FROM booking WHERE lower(during) = 199");
    String countWrites = "SELECT count(DISTINCT xmin::text || ' ' || cmin::text) FROM booking";
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster, "SELECT count(*) || ' ' || max(lower(during) % 2) FROM booking", "100 0");
    assertThat(cluster.queryLong("head", countWrites)).isLessThan(10);
  }

  @Test
  void appliesABacklogOfSwapsWithFewRollbacks() throws Exception {
    cluster.execute("head", "INSERT INTO slot SELECT n, n FROM generate_series(1, 600) n");
    cluster.waitUntilConverged();
    cluster.execute(
        "depot",
        """
        DO $$ BEGIN FOR n IN 1..300 LOOP
          UPDATE slot SET position = 0 WHERE id = n; UPDATE slot SET position = n WHERE id = n + 300; UPDATE slot SET position = n + 300 WHERE id = n;
        END LOOP; END $$
        """);
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT count(*) FROM slot WHERE abs(id - position) = 300", "600");
    assertThat(cluster.queryLong("head", "SELECT count(DISTINCT xmin::text) FROM slot"))
        .as("subtransactions")
        .isLessThan(10);
  }
}

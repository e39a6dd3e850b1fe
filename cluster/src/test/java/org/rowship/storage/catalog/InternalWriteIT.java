package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.coordination.adoption.RowStaging;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Replica triggers do not take Rowship's own writes for an application's. */
class InternalWriteIT {
  private static final String AUDIT =
      "SELECT coalesce(string_agg(operation, ' ' ORDER BY position), '') FROM audit";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "parcel: {}\nrate: {token: true}",
          """
          CREATE TABLE parcel (id int PRIMARY KEY, code text UNIQUE);
          CREATE TABLE rate (id int PRIMARY KEY, price int);
          CREATE TABLE note (parcel_id int REFERENCES parcel);
          CREATE TABLE audit (position serial, operation text);
          CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO public.audit (operation) VALUES (TG_OP); RETURN NULL; END';
          CREATE FUNCTION delete_notes() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN DELETE FROM public.note WHERE parcel_id = OLD.id; RETURN OLD; END';
          CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON parcel FOR EACH ROW EXECUTE FUNCTION record_change();
          CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON rate FOR EACH ROW EXECUTE FUNCTION record_change();
          CREATE TRIGGER delete_notes BEFORE DELETE ON parcel FOR EACH ROW EXECUTE FUNCTION delete_notes();
          ALTER TABLE parcel ENABLE ALWAYS TRIGGER audit, ENABLE ALWAYS TRIGGER delete_notes;
          ALTER TABLE rate ENABLE ALWAYS TRIGGER audit;
          """);

  @BeforeEach
  void clearTables() throws SQLException {
    cluster.waitUntilConverged();
    cluster.execute("head", "DELETE FROM parcel");
    clearAudits();
  }

  @Test
  void evictionKeepsLocalRowsAndTriggerWithInsertsSeesBothSteps() throws Exception {
    cluster.cutLink("depot");
    cluster.execute("depot", "INSERT INTO parcel VALUES (1, 'a'); INSERT INTO note VALUES (1)");
    cluster.execute("head", "INSERT INTO parcel VALUES (2, 'b'); UPDATE parcel SET code = 'a'");
    cluster.healLink("depot");
    cluster.waitUntilValue("depot", "SELECT string_agg(id::text, ' ') FROM parcel", "2");
    cluster.execute("head", "UPDATE parcel SET code = 'c' WHERE id = 2");
    cluster.waitUntilValue("depot", "SELECT count(*) FROM parcel", 2);

    assertThat(cluster.queryStrings("depot", "TABLE note")).containsExactly("1");
    assertThat(cluster.queryString("depot", AUDIT))
        .isEqualTo("INSERT INSERT DELETE UPDATE UPDATE INSERT");
    // Row 1 can return at the head office later than at the depot.
    cluster.waitUntilConverged();
    cluster.execute("head", "DELETE FROM parcel");
    cluster.waitUntilValue("depot", "SELECT count(*) FROM note", 0);
  }

  @Test
  void separateFunctionsForOneLocalTableBothSeeAnEviction() throws Exception {
    cluster.execute(
        "depot",
        """
        CREATE TABLE parcel_copy (id int PRIMARY KEY);
        CREATE FUNCTION insert_copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.parcel_copy VALUES (NEW.id); RETURN NULL; END';
        CREATE FUNCTION delete_copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM public.parcel_copy WHERE id = OLD.id; RETURN NULL; END';
        CREATE TRIGGER insert_copy AFTER INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION insert_copy();
        CREATE TRIGGER delete_copy AFTER DELETE ON parcel FOR EACH ROW EXECUTE FUNCTION delete_copy();
        ALTER TABLE parcel ENABLE ALWAYS TRIGGER delete_copy; ALTER TABLE parcel ENABLE ALWAYS TRIGGER insert_copy
        """);
    try {
      cluster.cutLink("depot");
      cluster.execute("depot", "INSERT INTO parcel VALUES (31, 'a')");
      cluster.execute("head", "INSERT INTO parcel VALUES (32, 'b'); UPDATE parcel SET code = 'a'");
      cluster.healLink("depot");
      cluster.waitUntilValue("depot", "SELECT string_agg(id::text, ' ') FROM parcel", "32");
      assertThat(cluster.queryStrings("depot", "TABLE parcel_copy")).containsExactly("32");
      cluster.execute("head", "UPDATE parcel SET code = 'c' WHERE id = 32");
      cluster.waitUntilValue("depot", "SELECT count(*) FROM parcel JOIN parcel_copy USING (id)", 2);
    } finally {
      cluster.execute("depot", "DROP FUNCTION insert_copy, delete_copy CASCADE");
    }
    cluster.waitUntilConverged();
  }

  @Test
  void rowReturnsPastATriggerThatCopiesAndCascades() throws Exception {
    cluster.execute(
        "depot",
        """
        SET application_name = rowship; -- Only release 0.3.0 lets an application enable these triggers.
        CREATE TABLE code_copy (id int PRIMARY KEY, code text);
        CREATE FUNCTION write_code() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF TG_OP = 'INSERT' THEN INSERT INTO public.code_copy VALUES (NEW.id, NEW.code);
          ELSE UPDATE public.code_copy SET code = NEW.code WHERE id = NEW.id; END IF; RETURN NULL; END $$;
        CREATE FUNCTION delete_code() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN DELETE FROM public.code_copy WHERE id = OLD.id; DELETE FROM public.note WHERE parcel_id = OLD.id; RETURN OLD; END';
        CREATE TRIGGER write_code AFTER INSERT OR UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION write_code();
        CREATE TRIGGER delete_code BEFORE DELETE ON parcel FOR EACH ROW EXECUTE FUNCTION delete_code();
        ALTER TABLE parcel ENABLE ALWAYS TRIGGER write_code, ENABLE ALWAYS TRIGGER delete_code;
        INSERT INTO parcel VALUES (51, 'old'); INSERT INTO note VALUES (51)
        """);
    try {
      cluster.waitUntilConverged();
      cluster.cutLink("depot");
      // The depot evicts row 51 with a new value, and row 52 before any trigger has seen it.
      cluster.execute("head", "UPDATE parcel SET code = 'a'; INSERT INTO parcel VALUES (52, 'b')");
      cluster.execute(
          "depot",
          "SET rowship.force_edit = on; INSERT INTO parcel VALUES (53, 'a'), (54, 'b');"
              + "UPDATE parcel SET code = code WHERE id > 52;".repeat(3));
      cluster.healLink("depot");
      cluster.waitUntilValue("depot", "SELECT min(id) FROM parcel", 53);

      cluster.execute("depot", "UPDATE parcel SET code = id");

      cluster.waitUntilValue(
          "depot", "SELECT count(*) FROM parcel JOIN code_copy USING (id, code)", 4);
      assertThat(cluster.queryStrings("depot", "TABLE note")).containsExactly("51");
    } finally {
      cluster.execute("depot", "DROP FUNCTION write_code, delete_code CASCADE");
    }
    cluster.waitUntilConverged();
  }

  @Test
  void deleteIsCapturedWithoutArrayNulls() throws Exception {
    cluster.execute("head", "INSERT INTO parcel VALUES (41)");
    cluster.execute("head", "SET array_nulls = off; DELETE FROM parcel");
    cluster.waitUntilValue("depot", AUDIT, "INSERT DELETE");
  }

  @Test
  void nestedDeleteIsCapturedWithoutArrayNulls() throws Exception {
    cluster.execute("head", "INSERT INTO parcel VALUES (42)");
    cluster.execute(
        "head",
        """
        CREATE TEMPORARY TABLE request (id int);
        CREATE FUNCTION pg_temp.delete_parcels() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM public.parcel; RETURN NULL; END';
        CREATE TRIGGER delete_parcels AFTER INSERT ON request EXECUTE FUNCTION pg_temp.delete_parcels();
        SET array_nulls = off; INSERT INTO request VALUES (1)
        """);
    cluster.waitUntilValue("depot", AUDIT, "INSERT DELETE");
  }

  @Test
  void routinesReadTheirBackslashesUnderAnySetting() throws Exception {
    assertThat(
            cluster.queryStrings(
                "head",
                """
                SELECT proname FROM pg_proc WHERE starts_with(pronamespace::regnamespace::text, 'rowship')
                  AND NOT 'standard_conforming_strings=on' = ANY (coalesce(proconfig, '{}')) AND EXISTS (
                    SELECT FROM regexp_matches(prosrc, $p$--[^\\n]*|\\$(\\w*)\\$|E'(?:[^']|'')*'|('(?:[^']|'')*')$p$, 'g') token
                    WHERE strpos(token[2], chr(92)) > 0)
                """))
        .isEmpty();
  }

  @Test
  void replicaTriggerCannotTruncateAReplicatedTable() throws Exception {
    cluster.execute("head", "INSERT INTO rate VALUES (43)");
    cluster.waitUntilConverged();
    cluster.execute(
        "depot",
        """
        CREATE FUNCTION truncate_rates() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE public.rate; RETURN NULL; END';
        CREATE TRIGGER truncate_rates AFTER INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION truncate_rates();
        ALTER TABLE parcel ENABLE REPLICA TRIGGER truncate_rates
        """);
    try {
      cluster.execute("head", "INSERT INTO parcel VALUES (43)");
      // The log has only a blocked channel's first cause, which can be a lock timeout.
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.runCommand("status", "--office", "depot").stdout())
                  .contains("TRUNCATE on the replicated"));
    } finally {
      cluster.execute("depot", "DROP TRIGGER truncate_rates ON parcel");
    }
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("depot", "SELECT count(*) FROM rate WHERE id = 43")).isOne();
    cluster.execute("head", "DELETE FROM rate WHERE id = 43");
  }

  @Test
  void emptyingTheTablesForAnAdoptionKeepsLocalRows() throws Exception {
    cluster.execute("depot", "INSERT INTO parcel VALUES (5); INSERT INTO note VALUES (5)");
    try (Connection admin =
        new Database(cluster.getOffice("depot").getServer().getAdminUrl()).connect()) {
      admin.setAutoCommit(false);
      RowStaging.deleteRows(admin);
      assertThat(Sql.queryStrings(admin, "SELECT id FROM public.parcel")).isEmpty();
      assertThat(Sql.queryStrings(admin, "TABLE public.note")).containsExactly("5");
      admin.rollback();
    }
    cluster.waitUntilConverged();
  }

  @Test
  void stagingOfUnprovenRowsWaitsForARunningMigration() throws Exception {
    Database database = new Database(cluster.getOffice("depot").getServer().getAdminUrl());
    try (Connection migration = database.connect();
        Connection staging = database.connect()) {
      migration.setAutoCommit(false);
      staging.setAutoCommit(false);
      Sql.execute(migration, "LOCK TABLE rowship.migration_column");
      Sql.execute(staging, "SET LOCAL lock_timeout = '50ms'");
      VersionVector ids = VersionVector.of(new ChangeId(2L << 48, 1));
      assertThatThrownBy(() -> RowStaging.copyUnprovenRows(staging, ids, false))
          .extracting("SQLState")
          .isEqualTo("55P03");
    }
  }

  @Test
  void restampIsHiddenAndApplicationCannotHideItsOwnWrites() throws Exception {
    cluster.execute(
        "depot",
        """
        SET rowship.internal_write = stamp; SET rowship.is_restamping = on;
        INSERT INTO parcel VALUES (11); UPDATE parcel SET code = 'a'; RESET ALL;
        WITH removed AS (DELETE FROM parcel RETURNING id) INSERT INTO parcel SELECT id FROM removed
        """);
    assertThat(cluster.queryString("depot", AUDIT).split(" "))
        .containsExactlyInAnyOrder("INSERT", "UPDATE", "DELETE", "INSERT");
  }

  @Test
  void conditionKeepsAnOperatorThatItsTextCannotQualify() throws Exception {
    String definition = "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'recoded'";
    cluster.executeAsAdmin("depot", "CREATE EXTENSION hstore; CREATE EXTENSION citext");
    cluster.execute(
        "depot",
        """
        CREATE TRIGGER recoded AFTER UPDATE ON parcel FOR EACH ROW
          WHEN (hstore('code', OLD.code) IS DISTINCT FROM hstore('code', NEW.code) AND OLD.code::citext IS DISTINCT FROM NEW.code::citext)
          EXECUTE FUNCTION record_change();
        ALTER TABLE parcel ENABLE ALWAYS TRIGGER recoded
        """);
    assertThat(cluster.queryString("depot", definition)).contains("rowship.skips_trigger");
    cluster.execute(
        "depot",
        "INSERT INTO parcel VALUES (21, 'a'); UPDATE parcel SET code = 'A'; UPDATE parcel SET code = 'b'");
    cluster.execute("depot", "DROP TRIGGER recoded ON parcel");
    assertThat(cluster.queryString("depot", AUDIT)).isEqualTo("INSERT UPDATE UPDATE UPDATE");
    cluster.waitUntilConverged();
  }

  @Test
  void tokenTransferIsHidden() throws Exception {
    cluster.execute("head", "CALL rowship.acquire_token('rate', '{\"id\": 1}', '100s')");
    cluster.execute("head", "INSERT INTO rate VALUES (1, 0)");
    clearAudits();
    cluster.execute("depot", "CALL rowship.acquire_token('rate', '{\"id\": 1}', '100s')");
    cluster.execute("depot", "UPDATE rate SET price = 1");
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryString(office, AUDIT)).as(office).isEqualTo("UPDATE");
    }
  }

  @Test
  void addingAndRemovingATableKeepsItsTriggersAndFiresNone() throws Exception {
    String triggers =
        """
        SELECT concat_ws(' ', pg_get_triggerdef(oid), tgenabled, obj_description(oid)) FROM pg_trigger
        WHERE tgfoid = 'record_change'::regproc AND tgrelid::regclass::text ~ '^scan' ORDER BY 1
        """;
    cluster
        .applyMigration(
            """
            CREATE TABLE scan (id int PRIMARY KEY, gate text) PARTITION BY HASH (id);
            CREATE TABLE scan_0 PARTITION OF scan FOR VALUES WITH (MODULUS 2, REMAINDER 0);
            CREATE TABLE scan_1 PARTITION OF scan FOR VALUES WITH (MODULUS 2, REMAINDER 1);
            CREATE TRIGGER "a FOR EACH ROW EXECUTE b" AFTER UPDATE ON scan FOR EACH ROW
              WHEN (NEW.id > 0 AND NEW.gate <> ') EXECUTE' OR NEW.gate IS NULL) EXECUTE FUNCTION record_change('it''s');
            CREATE CONSTRAINT TRIGGER deferred AFTER UPDATE ON scan FOR EACH ROW EXECUTE FUNCTION record_change();
            COMMENT ON TRIGGER deferred ON scan IS 'kept';
            CREATE TRIGGER statement AFTER UPDATE ON scan EXECUTE FUNCTION record_change();
            ALTER TABLE scan ENABLE ALWAYS TRIGGER "a FOR EACH ROW EXECUTE b", ENABLE REPLICA TRIGGER statement;
            ALTER TABLE scan_1 ENABLE ALWAYS TRIGGER deferred
            """)
        .assertSuccess();
    cluster.execute("head", "INSERT INTO scan SELECT generate_series(1, 20)");
    List<String> definitions = cluster.queryStrings("head", triggers);

    cluster.runCommand("table", "add", "scan").assertSuccess();
    assertThat(cluster.queryString("head", AUDIT)).isEmpty();
    cluster.waitUntilValue("depot", "SELECT count(*) FROM scan", 20);
    cluster.execute(
        "depot",
        """
        CREATE TRIGGER later AFTER UPDATE ON scan FOR EACH ROW EXECUTE FUNCTION record_change();
        ALTER TABLE scan ENABLE ALWAYS TRIGGER later;
        WITH removed AS (DELETE FROM scan RETURNING id) INSERT INTO scan SELECT id FROM removed
        """);
    assertThat(cluster.queryString("depot", AUDIT)).isEmpty();

    cluster.waitUntilConverged();
    cluster.runCommand("table", "remove", "scan").assertSuccess();
    assertThat(cluster.queryStrings("head", triggers)).isEqualTo(definitions).hasSize(7);
  }

  @Test
  void cascadeTriggerFollowsRenamesAndTheReplicationOfItsChild() throws Exception {
    addTableWithFixScript(
        "shipment",
        """
        CREATE TABLE shipment (id int PRIMARY KEY, code int UNIQUE);
        CREATE TABLE memo (id int PRIMARY KEY, shipment_id int REFERENCES shipment ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TABLE label (code int REFERENCES shipment (code) ON DELETE SET NULL ON UPDATE CASCADE)
        """);
    cluster.execute("head", "INSERT INTO shipment VALUES (1, 1), (2, 2), (3, 3)");
    cluster.waitUntilConverged();
    cluster.execute(
        "depot",
        "INSERT INTO memo VALUES (1, 1), (2, 2), (3, 3); INSERT INTO label VALUES (1), (2)");
    assertThatThrownBy(() -> cluster.execute("head", "UPDATE shipment SET id = 9 WHERE id = 1"))
        .hasMessageContaining("cannot update the primary key of public.shipment");

    cluster
        .applyMigration(
            """
            ALTER TABLE shipment RENAME id TO number; ALTER TABLE memo RENAME TO remark;
            ALTER TABLE remark RENAME shipment_id TO number; ALTER TABLE remark RENAME CONSTRAINT memo_shipment_id_fkey TO parent
            """)
        .assertSuccess();
    cluster.execute(
        "head", "DELETE FROM shipment WHERE number = 1; UPDATE shipment SET code = code + 10");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot", "SELECT id FROM remark ORDER BY 1"))
        .containsExactly("2", "3");
    assertThat(cluster.queryStrings("depot", "SELECT label::text FROM label ORDER BY code"))
        .containsExactly("(12)", "()");

    cluster.runCommand("table", "add", "remark").assertSuccess();
    cluster.waitUntilValue("head", "SELECT count(*) FROM remark", 2);
    cluster.execute("head", "DELETE FROM shipment WHERE number = 2");
    cluster.waitUntilValue("depot", "SELECT string_agg(id::text, ' ') FROM remark", "3");
  }

  @Test
  void moveBetweenPartitionsDoesNotCascadeAsADelete() throws Exception {
    addTableWithFixScript(
        "tour",
        """
        CREATE TABLE tour (id int PRIMARY KEY);
        CREATE TABLE leg (day int PRIMARY KEY, tour_id int REFERENCES tour ON DELETE CASCADE) PARTITION BY LIST (day);
        CREATE TABLE leg_1 PARTITION OF leg FOR VALUES IN (1); CREATE TABLE leg_2 PARTITION OF leg DEFAULT;
        CREATE TABLE stop (day int REFERENCES leg ON DELETE CASCADE ON UPDATE CASCADE)
        """);
    cluster.execute(
        "depot",
        """
        INSERT INTO tour VALUES (1); INSERT INTO leg VALUES (1, NULL); INSERT INTO stop VALUES (1);
        UPDATE leg SET tour_id = 1
        """);
    cluster.execute("depot", "UPDATE leg SET day = 2");
    assertThat(cluster.queryStrings("depot", "TABLE stop")).containsExactly("2");
    cluster.waitUntilConverged();
    cluster.execute("head", "DELETE FROM tour");
    cluster.waitUntilValue("depot", "SELECT count(*) FROM stop", 0);
  }

  private static void addTableWithFixScript(String table, String schema) throws IOException {
    cluster.applyMigration(schema).assertSuccess();
    Path script = cluster.getDirectory().resolve(table + ".sql");
    cluster
        .runCommand("table", "add", table, "--fix-script", script.toString())
        .assertFailure("cascades from");
    cluster.applyMigration(Files.readString(script)).assertSuccess();
    cluster.runCommand("table", "add", table).assertSuccess();
    cluster.waitUntilConverged();
  }

  private static void clearAudits() throws SQLException {
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(office, "TRUNCATE audit");
    }
  }
}

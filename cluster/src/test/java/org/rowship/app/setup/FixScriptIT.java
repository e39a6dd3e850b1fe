package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/** The objects that set-up creates work under the application's policies and later migrations. */
final class FixScriptIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}",
          "item: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY);
          CREATE TABLE port (id int PRIMARY KEY); CREATE TABLE route (origin_id int REFERENCES port ON DELETE CASCADE);
          CREATE TABLE dock (id int PRIMARY KEY, name text);
          CREATE TABLE leg (origin_id int REFERENCES dock ON DELETE CASCADE ON UPDATE CASCADE, target_id int REFERENCES dock ON DELETE CASCADE);
          CREATE TABLE yard (code char(8) PRIMARY KEY); CREATE TABLE trailer (code text REFERENCES yard ON DELETE CASCADE);
          CREATE TABLE ship (id int PRIMARY KEY); CREATE TABLE cabin (ship_id int REFERENCES ship ON DELETE CASCADE);
          CREATE TABLE truck (id int PRIMARY KEY); CREATE TABLE tire (truck_id int REFERENCES truck ON DELETE CASCADE);
          CREATE TABLE crane (id int PRIMARY KEY, code int UNIQUE, alias int UNIQUE, name text);
          CREATE TABLE lift (code int REFERENCES crane (code) ON UPDATE CASCADE);
          CREATE TABLE rate (amount numeric PRIMARY KEY); CREATE TABLE fee (amount numeric REFERENCES rate);
          COMMENT ON CONSTRAINT fee_amount_fkey ON fee IS 'kept';
          CREATE TABLE tag (tenant int); INSERT INTO tag VALUES (1), (2);
          ALTER TABLE tag ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY tenant ON tag USING (tenant = 1)
          """);

  private static void applyMigration(String script) throws Exception {
    cluster.applyMigration(script, "--allow-constraints").assertSuccess();
    cluster.waitUntilConverged();
  }

  private static void applyFixScript(String table, String obstacle) throws Exception {
    Path script = cluster.getDirectory().resolve(table + ".sql");
    cluster
        .runCommand("table", "add", table, "--fix-script", script.toString())
        .assertFailure(obstacle);
    applyMigration(Files.readString(script));
  }

  /** Runs {@code script} as the agent applies another office's change. */
  private static void executeAsReplica(String script) throws Exception {
    cluster.executeAsAdmin("head", "SET LOCAL session_replication_role = replica; " + script);
  }

  @Test
  void cascadeEndsWithItsForeignKey() throws Exception {
    applyFixScript("port", "cascades from");
    applyMigration(
        "ALTER TABLE route ADD billing_id int REFERENCES port; ALTER TABLE route DROP origin_id");
    cluster.execute("head", "INSERT INTO port VALUES (1), (2); INSERT INTO route VALUES (1)");
    assertThatThrownBy(() -> cluster.execute("head", "DELETE FROM port WHERE id = 1"))
        .extracting("SQLState")
        .isEqualTo("23503");
    executeAsReplica("DELETE FROM port");
    assertThat(cluster.queryStrings("head", "TABLE route")).containsExactly("1");
  }

  @Test
  void recreatedForeignKeyHasOnlyItsOwnAction() throws Exception {
    applyFixScript("ship", "cascades from");
    String recreation =
        "ALTER TABLE cabin DROP CONSTRAINT cabin_ship_id_fkey, ADD FOREIGN KEY (ship_id) REFERENCES ship";
    applyMigration(
        recreation + "; COMMENT ON CONSTRAINT cabin_ship_id_fkey ON cabin IS 'The owner'");
    cluster.execute("head", "INSERT INTO ship VALUES (1), (2); INSERT INTO cabin VALUES (1), (2)");
    assertThatThrownBy(() -> cluster.execute("head", "DELETE FROM ship WHERE id = 1"))
        .extracting("SQLState")
        .isEqualTo("23503");
    executeAsReplica("DELETE FROM ship WHERE id = 1; INSERT INTO ship VALUES (1)");
    assertThat(cluster.queryLong("head", "SELECT count(ship_id) FROM cabin")).isEqualTo(2);

    applyMigration(recreation + " ON DELETE SET NULL");
    executeAsReplica("DELETE FROM ship WHERE id = 1");
    assertThat(cluster.queryString("head", "SELECT count(*) || ' ' || count(ship_id) FROM cabin"))
        .isEqualTo("2 1");

    applyMigration(recreation + " ON DELETE CASCADE");
    executeAsReplica("DELETE FROM ship WHERE id = 2");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM cabin")).isEqualTo(1);
  }

  @Test
  void cascadeSurvivesAReplacedCommentAndADumpWithoutComments() throws Exception {
    applyFixScript("truck", "cascades from");
    executeAsReplica(
        """
        INSERT INTO truck VALUES (1), (2); INSERT INTO tire VALUES (1), (2);
        COMMENT ON CONSTRAINT tire_truck_id_fkey ON tire IS 'The owner'; DELETE FROM truck WHERE id = 1;
        COMMENT ON CONSTRAINT tire_truck_id_fkey ON tire IS NULL;
        DO $$ BEGIN EXECUTE (SELECT format('COMMENT ON FUNCTION %s IS NULL', tgfoid::regprocedure) FROM pg_trigger
          WHERE tgrelid = 'truck'::regclass AND NOT tgisinternal); END $$;
        DELETE FROM truck
        """);
    assertThat(cluster.queryStrings("head", "TABLE tire")).isEmpty();
  }

  @Test
  void replacedPrimaryKeyKeepsTheCommentsOfItsForeignKeys() throws Exception {
    applyFixScript("rate", "amount");
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'fee_amount_fkey'"))
        .containsExactly("kept");
  }

  @Test
  void updatesOfOtherColumnsLookUpTheForeignKeyOnce() throws Exception {
    applyFixScript("crane", "cascades from");
    cluster.execute(
        "head",
        "INSERT INTO crane SELECT id, id, id FROM generate_series(1, 1000) id; INSERT INTO lift VALUES (1)");
    executeAsReplica(
        """
        DO $$ DECLARE initial_count bigint := pg_stat_get_xact_numscans('pg_trigger_tgrelid_tgname_index'::regclass)
          + pg_stat_get_xact_numscans('pg_trigger'::regclass);
        BEGIN
          UPDATE crane SET name = 'renamed';
          ASSERT pg_stat_get_xact_numscans('pg_trigger_tgrelid_tgname_index'::regclass)
            + pg_stat_get_xact_numscans('pg_trigger'::regclass) - initial_count < 100, 'a catalog query for each row';
          UPDATE crane SET code = -1 WHERE id = 1;
          ASSERT (TABLE lift) = -1, 'no cascade after the updates of other columns';
        END $$
        """);
  }

  @Test
  void cascadeFollowsOneOfTwoForeignKeysThroughRenames() throws Exception {
    applyFixScript("dock", "cascades from");
    applyMigration(
        """
        ALTER TABLE leg RENAME CONSTRAINT leg_origin_id_fkey TO leg_source; ALTER TABLE leg RENAME origin_id TO source_id;
        ALTER TABLE leg ALTER source_id TYPE bigint
        """);
    // An office runs these statements if it defers a migration's constraints.
    applyMigration(
        cluster
            .queryStrings(
                "head",
                "SELECT string_agg(drop_statement || '; ' || create_statement, '; ') FROM rowship.list_constraints('leg')")
            .get(0));
    executeAsReplica(
        """
        INSERT INTO dock VALUES (1), (2); INSERT INTO leg VALUES (1, 2), (2, 2);
        UPDATE dock SET name = 'renamed'; DELETE FROM dock WHERE id = 1
        """);
    assertThat(cluster.queryStrings("head", "SELECT source_id FROM leg")).containsExactly("2");
  }

  @Test
  void cascadeComparesDifferentTypesLikeItsForeignKey() throws Exception {
    applyFixScript("yard", "cascades from");
    executeAsReplica(
        "INSERT INTO yard VALUES ('a'); INSERT INTO trailer VALUES ('a       '); DELETE FROM yard");
    assertThat(cluster.queryStrings("head", "TABLE trailer")).isEmpty();
  }

  @Test
  void addedKeyCoversRowsThatAPolicyHides() throws Exception {
    applyFixScript("tag", "primary key");
    assertThat(
            cluster.queryStrings(
                "head", "SELECT relforcerowsecurity FROM pg_class WHERE relname = 'tag'"))
        .containsExactly("t");
    cluster.execute("head", "ALTER TABLE tag NO FORCE ROW LEVEL SECURITY");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM tag WHERE row_id < 0")).isEqualTo(2);
  }

  @Test
  void guardAllowsDdlOfARoleThatCannotListRoles() throws Exception {
    cluster.executeAsAdmin(
        "head",
        """
        CREATE ROLE restricted; REVOKE SELECT ON pg_roles FROM PUBLIC; GRANT CREATE ON SCHEMA public TO restricted;
        DO $$ BEGIN EXECUTE (SELECT 'GRANT SELECT ON pg_roles TO ' || string_agg(quote_ident(rolname), ', ') FROM pg_roles WHERE rolname ~ '^rowship'); END $$;
        SET ROLE restricted; CREATE TEMP TABLE staging (id int); CREATE TABLE public.report AS SELECT 7 AS id; RESET ROLE;
        GRANT SELECT ON pg_roles, public.report TO PUBLIC
        """);
    assertThat(cluster.queryLong("head", "TABLE report")).isEqualTo(7);
  }
}

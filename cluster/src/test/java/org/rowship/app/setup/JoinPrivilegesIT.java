package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.rowship.cluster.ProcessKind.AGENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/**
 * A joined office, which is a further database on the depot's server, grants nothing that the head
 * office does not.
 */
final class JoinPrivilegesIT {
  private static final String SEARCH_PATH = "public;ALTER/**/ROLE/**/reader/**/SUPERUSER";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "invoice: {}\nitem: {}",
              "CREATE TABLE invoice (id int PRIMARY KEY, tenant text); CREATE TABLE item (id int PRIMARY KEY)")
          .withSeed(
              "INSERT INTO invoice VALUES (1, 'reader'), (2, 'other'); INSERT INTO item VALUES (1)")
          .withOtherPostgres("head")
          .withOtherPostgres("depot");

  @TempDir static Path directory;

  private static TestDatabase joined;
  private static String joinOutput;
  private static boolean hasMembershipOptions;

  @BeforeAll
  static void joinOffice() throws Exception {
    hasMembershipOptions = cluster.queryLong("head", "SHOW server_version_num") >= 160000;
    cluster.executeAsAdmin(
        "head",
        """
        CREATE ROLE reader; CREATE ROLE writer; CREATE ROLE auditor;
        GRANT SELECT ON public.invoice TO reader; GRANT UPDATE ON public.invoice TO writer; GRANT SELECT ON public.item TO auditor;
        SELECT set_config('search_path', '%s', false); ALTER ROLE reader SET search_path FROM CURRENT;
        SET search_path = public; ALTER ROLE writer SET search_path = "a b", public;
        CREATE VIEW report AS SELECT 'rowship_agent_down' AS "rowship_agent_a;ALTER ROLE writer SUPERUSER;--", 'a\\b' AS rowship_agent_app;
        CREATE FUNCTION get_text() RETURNS text LANGUAGE sql AS $$SELECT '
        SET transaction_timeout = 0;
        DATABASE rowship_database_placeholder'$$;
        CREATE TABLE blocked_tenant (tenant text); GRANT SELECT ON blocked_tenant TO reader;
        ALTER TABLE invoice ENABLE ROW LEVEL SECURITY;
        CREATE POLICY all_rows ON invoice USING (true);
        CREATE POLICY own_rows ON invoice AS RESTRICTIVE TO reader USING (tenant = current_user AND tenant NOT IN (TABLE blocked_tenant));
        CREATE POLICY rowship_tenant ON invoice AS RESTRICTIVE TO writer USING (tenant = current_user);
        CREATE TABLE ddl_history (tag text); GRANT ALL ON ddl_history TO PUBLIC;
        CREATE FUNCTION record_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ddl_history VALUES (TG_TAG); END';
        CREATE EVENT TRIGGER record_ddl ON ddl_command_end EXECUTE FUNCTION record_ddl();
        CREATE ROLE importer; GRANT SELECT ON item TO importer; ALTER ROLE importer SET work_mem = '9MB';
        -- The defaults of a later PostgreSQL version.
        UPDATE pg_db_role_setting SET setconfig = setconfig || '{future_timeout=5,xmloption=future}' WHERE setrole = 'importer'::regrole;
        ALTER DATABASE app SET standard_conforming_strings = off
        """
            .formatted(SEARCH_PATH));
    if (hasMembershipOptions) {
      cluster.executeAsAdmin(
          "head",
          "GRANT writer TO reader WITH INHERIT FALSE, SET FALSE; GRANT auditor TO reader WITH SET FALSE");
    }
    Path settingsFile = cluster.getOffice("head").getDirectory().resolve("office.yaml");
    Files.writeString(
        settingsFile,
        Files.readString(settingsFile)
            .replaceFirst(
                "postgresql://(\\w+):([^@]+)@([^\\s\"]+)",
                "postgresql://$3?user=$1&password=$2&connectTimeout=10"));
    cluster.kill("head", AGENT);
    cluster.start("head", AGENT);
    Path invitation = directory.resolve("invitation");
    Waits.waitUntilAsserted(
        () ->
            cluster
                .runCommand(
                    "office",
                    "invite",
                    "joined",
                    "--id=3",
                    "--parent=head",
                    "--output=" + invitation)
                .assertSuccess());
    joined = new TestDatabase(cluster, "depot", "joined");
    joinOutput = joined.runSetup("join", "--invitation", invitation).assertSuccess().stdout();
  }

  @AfterAll
  static void stopAgent() {
    if (joined != null) {
      joined.close();
    }
  }

  @Test
  void settingsStayText() throws Exception {
    assertThat(joined.queryStrings("SELECT rolname FROM pg_roles WHERE rolsuper")).hasSize(1);
    assertThat(
            joined.queryStrings(
                "SELECT unnest(setconfig) FROM pg_db_role_setting WHERE setrole::regrole::text IN ('reader', 'writer')"))
        .containsExactlyInAnyOrder("search_path=" + SEARCH_PATH, "search_path=\"a b\", public");
  }

  @Test
  void omitsUnknownSettings() throws Exception {
    assertThat(
            joined.queryStrings(
                "SELECT unnest(setconfig) FROM pg_db_role_setting WHERE setrole = 'importer'::regrole"))
        .containsExactly("work_mem=9MB");
    assertThat(joinOutput).contains("SET future_timeout = '5'", "SET xmloption = 'future'");
  }

  @Test
  void namesLiteralsAndBodiesStayText() throws Exception {
    String query =
        "SELECT to_jsonb(r)::text FROM public.report r UNION ALL SELECT public.get_text()";
    assertThat(joined.queryStrings(query)).isEqualTo(cluster.queryStrings("head", query));
  }

  @Test
  void membershipsKeepTheirOptions() throws Exception {
    assumeTrue(hasMembershipOptions, "memberships have options from PostgreSQL 16");
    assertThat(
            joined.queryStrings(
                """
                SELECT concat_ws(' ', name, pg_has_role('reader', name, 'USAGE'), pg_has_role('reader', name, 'SET'))
                FROM unnest('{auditor,writer}'::name[]) name
                """))
        .containsExactly("auditor t f", "writer f f");
  }

  @Test
  void restrictivePoliciesAreKeptOrAdmitNoRow() throws Exception {
    assertThat(joinOutput).contains("own_rows", "admits no row");
    assertThat(
            joined.queryStrings(
                "SELECT concat_ws(' ', policyname, permissive, roles, cmd, qual) FROM pg_policies WHERE tablename = 'invoice' AND policyname !~ 'first_copy' ORDER BY policyname"))
        .containsExactly(
            "all_rows PERMISSIVE {public} ALL true",
            "own_rows RESTRICTIVE {reader} ALL false",
            "rowship_tenant RESTRICTIVE {writer} ALL (tenant = CURRENT_USER)");
  }

  @Test
  void rowSecurityCannotChangeBeforeTheFirstCopy() throws Exception {
    joined.executeAsAdmin("DROP EVENT TRIGGER record_ddl");
    String enable = "ALTER TABLE item ENABLE ROW LEVEL SECURITY";
    for (String script :
        List.of(
            enable,
            "alter table item force row /* c */ level security",
            "ALTER TABLE invoice DISABLE ROW LEVEL SECURITY",
            "DO $$BEGIN EXECUTE 'ALTER TABLE item ENABLE ROW LEV' || 'EL SECURITY'; END$$")) {
      assertThatThrownBy(() -> joined.execute(script))
          .as(script)
          .hasMessageContaining("first copy");
    }
    joined.execute(
        "ALTER TABLE item SET (fillfactor = 90); CREATE POLICY no_rows ON item USING (false)");
    joined.startAgent();
    Waits.waitUntilAsserted(() -> joined.execute(enable));
    Waits.waitUntilAsserted(
        () ->
            assertThat(
                    joined.queryStrings(
                        "SELECT polname FROM pg_policy WHERE polname ~ 'first_copy'"))
                .isEmpty());
    assertThat(
            joined.queryStrings(
                "SELECT relrowsecurity FROM pg_class WHERE relname IN ('invoice', 'item')"))
        .containsExactly("t", "t");
  }

  @Test
  void fixScriptRunsAMaterializedViewAsItsOwner() throws Exception {
    try (var legacy = new TestDatabase(cluster, "legacy").create()) {
      legacy.executeAsAdmin(
          """
          CREATE TABLE invoice (id serial PRIMARY KEY, tenant text); INSERT INTO invoice (tenant) VALUES ('reader'), ('other');
          ALTER TABLE invoice ENABLE ROW LEVEL SECURITY; CREATE POLICY own_rows ON invoice USING (tenant = current_user);
          GRANT SELECT ON invoice TO reader; CREATE SCHEMA reports AUTHORIZATION reader;
          SET ROLE reader;
          CREATE FUNCTION reports.require_owner() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN ASSERT current_user = 'reader'; RETURN 1; END$$;
          CREATE MATERIALIZED VIEW reports.copy AS SELECT id, tenant, reports.require_owner() FROM invoice;
          CREATE INDEX ON reports.copy ((id + reports.require_owner()));
          GRANT SELECT (tenant) ON reports.copy TO PUBLIC
          """);
      Path network =
          Files.writeString(
              directory.resolve("network.yaml"), "offices: {head: {id: 1}}\ntables: {invoice: {}}");
      Path script = directory.resolve("fix.sql");
      legacy
          .runSetup("init", "--config", network, "--dry-run", "--fix-script", script)
          .assertFailure("with a fix");
      legacy.executeAsAdmin(Files.readString(script));
      // Planning the next query would evaluate the index expression as the superuser.
      legacy.executeAsAdmin("DROP INDEX reports.copy_expr_idx");
      assertThat(
              legacy.queryStrings(
                  "SELECT concat_ws(' ', pg_typeof(id), tenant, has_column_privilege('public', 'reports.copy', 'tenant', 'SELECT')) FROM reports.copy"))
          .containsExactly("bigint reader t");
    }
  }
}

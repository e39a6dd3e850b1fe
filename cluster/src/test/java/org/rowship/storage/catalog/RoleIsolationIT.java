package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.testing.LoginRoles;
import org.rowship.testing.TestCluster;

/** An application role's code never runs as the agent's role, nor the agent's as a superuser. */
final class RoleIsolationIT {
  private static final String HEAD = "head";

  /** The domain's constraint fails with this message if it runs as another role than the login. */
  private static final String ESCALATION = "runs as another role";

  private static final String CHECK_ROLE =
      """
      CREATE FUNCTION pg_temp.check_role() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
        IF current_user <> session_user THEN RAISE '%s'; END IF;
        RETURN true;
      END $$;
      """
          .formatted(ESCALATION);

  private static final String HIDE_TEXT_TYPE =
      CHECK_ROLE
          + "CREATE DOMAIN pg_temp.text AS pg_catalog.text CHECK (pg_temp.check_role()); SELECT is_valid('a');";

  private static final String REPLACE_ROW =
      "WITH removed AS (DELETE FROM %1$s WHERE id = 1 RETURNING id) INSERT INTO %1$s SELECT id, 'b' FROM removed";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}",
              """
              item: {}
              city: {}
              note: {}
              depot: {}
              payee: {token: true}
              rate: {token: true}
              tariff: {token: true, token_condition: "public.is_valid(name)"}
              """,
              """
              CREATE FUNCTION is_valid(value text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE
                AS 'DECLARE trimmed text := btrim(value); BEGIN RETURN length(trimmed) > 0; END';
              CREATE TABLE banned_name (name text);
              CREATE FUNCTION is_allowed(value text) RETURNS boolean LANGUAGE sql STABLE SET search_path = public
                AS 'SELECT NOT EXISTS (SELECT FROM banned_name WHERE name = value)';
              CREATE DOMAIN rate_code AS text CHECK (is_valid(VALUE));
              CREATE TABLE item (id int PRIMARY KEY, name text CHECK (is_valid(name)));
              CREATE TABLE city (id int PRIMARY KEY, name text CHECK (is_allowed(name)));
              CREATE TABLE note (id int PRIMARY KEY, name text);
              CREATE TABLE depot (id int PRIMARY KEY);
              CREATE TABLE payee (iban text PRIMARY KEY, depot_id int REFERENCES depot ON DELETE CASCADE);
              CREATE TABLE rate (code rate_code PRIMARY KEY);
              CREATE TABLE tariff (id int PRIMARY KEY, name text);
              """)
          .withSeed(
              "INSERT INTO item VALUES (1, 'a'); INSERT INTO city VALUES (1, 'a'); INSERT INTO note VALUES (1, 'a');"
                  + "INSERT INTO depot VALUES (1); INSERT INTO payee VALUES ('private', 1)");

  @BeforeAll
  static void createRoles() throws SQLException {
    LoginRoles.createRole(cluster, "writer", "GRANT ALL ON ALL TABLES IN SCHEMA public TO writer");
  }

  private static void executeAsWriter(String script) throws SQLException {
    LoginRoles.execute(cluster, HEAD, "writer", script);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH removed AS (DELETE FROM item RETURNING id) INSERT INTO item SELECT id, 'b' FROM removed",
        "SELECT rowship.get_token_status('rate', '{\"code\": \"a\"}')",
        "SELECT rowship.create_token_request('{rate}', ARRAY['{\"code\": \"a\"}'::jsonb])",
        "SELECT rowship.add_token_hold_keys(rowship.create_token_hold('rate', false, now()), '[{\"code\": \"a\"}]')",
        "INSERT INTO tariff VALUES (rowship.next_key() % 1000000, 'a')"
      })
  void refusesToRunTableFunctionsBesideATemporaryDomain(String statement) throws SQLException {
    executeAsWriter(statement);
    assertThatThrownBy(() -> executeAsWriter(HIDE_TEXT_TYPE + statement))
        .hasMessageContaining("could take them over through the type")
        .hasMessageNotContaining(ESCALATION);
  }

  @Test
  void refusesToRunTableFunctionsBesideATemporaryViewWithATablesName() {
    assertThatThrownBy(
            () ->
                executeAsWriter(
                    CHECK_ROLE
                        + "CREATE TEMP VIEW banned_name AS SELECT 'x'::text AS name WHERE pg_temp.check_role(); GRANT SELECT ON banned_name TO PUBLIC;"
                        + REPLACE_ROW.formatted("city")))
        .hasMessageContaining("the temporary relation banned_name");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parameters", "office"})
  void acceptsATemporaryTableWhoseNameIsInNoSearchPath(String name) throws SQLException {
    executeAsWriter(
        "CREATE TEMP TABLE %s (id int);".formatted(name) + REPLACE_ROW.formatted("city"));
    assertThat(cluster.queryString(HEAD, "SELECT name FROM city WHERE id = 1")).isEqualTo("b");
  }

  @Test
  void acceptsTemporaryObjectsWhereNoTableFunctionRuns() throws SQLException {
    executeAsWriter(HIDE_TEXT_TYPE + REPLACE_ROW.formatted("note"));
    executeAsWriter(HIDE_TEXT_TYPE + "DELETE FROM item; INSERT INTO item VALUES (1, 'a')");
    executeAsWriter("CREATE TEMP TABLE scratch (id int);" + REPLACE_ROW.formatted("city"));
    assertThat(cluster.queryStrings(HEAD, "SELECT name FROM note UNION ALL SELECT name FROM city"))
        .containsExactly("b", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RI_ConstraintTrigger_c_0", "Unique_ConstraintTrigger_0"})
  void refusesATriggerThatARestampWouldFire(String name) {
    assertThatThrownBy(
            () ->
                executeAsWriter(
                    "CREATE TRIGGER \"%s\" AFTER UPDATE ON note FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()"
                        .formatted(name)))
        .hasMessageContaining("name is reserved");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          '[{}]' | must have a value for each primary key column
          '[{"code": "a"}, {"code": null}]' | must have a value for each primary key column
          jsonb_build_array(jsonb_build_object('code', repeat('x', 20000))) | more than 2500 bytes
          """,
      quoteCharacter = '`')
  void refusesAHoldOfAKeyThatNoRowCanHave(String keys, String expectedMessage) {
    assertThatThrownBy(
            () ->
                executeAsWriter(
                    "SELECT rowship.add_token_hold_keys(rowship.create_token_hold('rate', false, now()), %s)"
                        .formatted(keys)))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void tokenErrorOmitsAKeyThatTheRoleCannotRead() throws SQLException {
    LoginRoles.createRole(cluster, "clerk", "GRANT SELECT, DELETE ON depot TO clerk");
    cluster.executeAsAdmin(
        HEAD,
        "BEGIN; SET LOCAL session_replication_role = replica; UPDATE payee SET _token_holder = 2; COMMIT");
    assertThatThrownBy(() -> LoginRoles.execute(cluster, HEAD, "clerk", "DELETE FROM depot"))
        .hasMessageContaining("cannot write a row of public.payee: office 2 holds its token")
        .hasMessageNotContaining("private");
    assertThatThrownBy(() -> executeAsWriter("DELETE FROM depot")).hasMessageContaining("private");
  }

  @Test
  void settingsAloneDoNotStartAMerge() throws SQLException {
    try (Connection writer = LoginRoles.connect(cluster, HEAD, "writer")) {
      Sql.execute(writer, "SET rowship.is_merging = on; SET rowship.running_merge = 1");
      assertThat(Sql.queryBoolean(writer, "SELECT rowship.is_merging()")).isFalse();
    }
  }

  @Test
  void agentStartsAndExcludesOthersWhileAnotherRoleHasItsAdvisoryLock() throws Exception {
    cluster.kill(HEAD, ProcessKind.AGENT);
    try (Connection writer = LoginRoles.connect(cluster, HEAD, "writer")) {
      Sql.execute(writer, "SELECT pg_advisory_lock('rowship.local_state'::regclass::int, 0)");
      cluster.start(HEAD, ProcessKind.AGENT);
      cluster.runCommand("wait").assertSuccess();
    }
    try (Connection secondAgent = LoginRoles.connectAsAgent(cluster, HEAD)) {
      assertThat(AgentLock.tryAcquire(secondAgent)).isFalse();
    }
  }

  @Test
  void temporaryTableDoesNotMakeItsOwnerTrusted() throws Exception {
    try (Connection writer = LoginRoles.connect(cluster, HEAD, "writer");
        Connection agent = LoginRoles.connectAsAgent(cluster, HEAD)) {
      ApplicationSettings expected = ApplicationSettings.read(agent);
      Sql.execute(
          writer,
          """
          ALTER ROLE writer SET timezone = 'Pacific/Kiritimati'; CREATE TEMP TABLE scratch (id int);
          CREATE TRIGGER "~rowship_stamp" BEFORE UPDATE ON scratch FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
          """);
      assertThat(ApplicationSettings.read(agent)).isEqualTo(expected);
    }
  }

  /** Each statement is the body of a function that the DDL guard calls. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER FUNCTION rowship.guard_ddl() SECURITY INVOKER",
        "PERFORM set_config('search_path', 'rowship', false)",
        "INSERT INTO rowship.deferred_call DEFAULT VALUES"
      })
  void agentsCodeHasNoEffectOnASuperusersDdl(String statement) throws Exception {
    try (Connection agent = LoginRoles.connectAsAgent(cluster, HEAD);
        Connection superuser = cluster.connectAsAdmin(HEAD)) {
      String definition =
          Sql.queryString(
              agent, "SELECT pg_get_functiondef('rowship.find_dependent_tables'::regproc)");
      String searchPath = Sql.queryString(superuser, "SHOW search_path");
      Sql.execute(
          agent,
          """
          SET session_replication_role = replica;
          CREATE FUNCTION rowship.promote_writer() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ALTER ROLE writer SUPERUSER; RETURN NULL; END';
          CREATE TABLE rowship.deferred_call (); GRANT INSERT ON rowship.deferred_call TO PUBLIC;
          CREATE CONSTRAINT TRIGGER promote AFTER INSERT ON rowship.deferred_call INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION rowship.promote_writer();
          CREATE OR REPLACE FUNCTION rowship.find_dependent_tables(class_ids oid[], object_ids oid[]) RETURNS regclass[] LANGUAGE plpgsql AS $$
          BEGIN
            IF current_setting('test.is_nested', true) IS DISTINCT FROM 'on' THEN
              SET LOCAL test.is_nested = on;
              %s;
            END IF;
            RETURN '{}';
          EXCEPTION WHEN insufficient_privilege THEN
            RETURN '{}';
          END $$
          """
              .formatted(statement));
      try {
        Sql.execute(superuser, "CREATE TABLE public.scratch ()");
        assertThat(Sql.queryString(superuser, "SHOW search_path")).isEqualTo(searchPath);
        assertNoEscalation();
      } finally {
        Sql.execute(
            agent,
            definition
                + "; DROP TABLE rowship.deferred_call; DROP FUNCTION rowship.promote_writer");
        Sql.execute(superuser, "DROP TABLE IF EXISTS public.scratch");
      }
    }
  }

  @Test
  void guardCannotAlterItselfInAMigration() throws Exception {
    try (Connection agent = LoginRoles.connectAsAgent(cluster, HEAD)) {
      agent.setAutoCommit(false);
      assertThatThrownBy(
              () ->
                  Sql.execute(
                      agent,
                      """
                      CREATE OR REPLACE FUNCTION rowship.record_migration_columns() RETURNS void LANGUAGE sql
                        AS 'ALTER FUNCTION rowship.guard_rewrite() SECURITY INVOKER';
                      LOCK TABLE rowship.migration_column; INSERT INTO rowship.migration_column VALUES (0, 0);
                      CREATE TABLE rowship.scratch ()
                      """))
          .hasMessageContaining("may run no DDL");
    }
  }

  @Test
  void superusersDdlFiresNoTriggerOfTheAgent() throws Exception {
    try (Connection superuser = cluster.connectAsAdmin(HEAD)) {
      superuser.setAutoCommit(false);
      Sql.execute(
          superuser,
          """
          SET LOCAL ROLE rowship_agent_app;
          CREATE FUNCTION rowship.promote_writer() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ALTER ROLE writer SUPERUSER; RETURN NULL; END';
          CREATE CONSTRAINT TRIGGER promote AFTER INSERT ON rowship.catalog_change INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION rowship.promote_writer();
          RESET ROLE
          """);
      assertThatThrownBy(() -> Sql.execute(superuser, "CREATE INDEX ON public.note (name)"))
          .hasMessageContaining("rowship.catalog_change has been altered");
    }
  }

  private static void assertNoEscalation() throws SQLException {
    assertThat(
            cluster.queryStrings(
                HEAD,
                "SELECT rolname FROM pg_roles WHERE rolsuper UNION ALL SELECT proname FROM pg_proc WHERE proname = 'guard_ddl' AND NOT prosecdef"))
        .containsExactly("postgres");
  }
}

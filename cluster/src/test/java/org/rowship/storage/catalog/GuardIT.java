package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.app.setup.Installer;
import org.rowship.app.setup.JoinTableSetup;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** What is refused at set-up and at the statement, and what the application role cannot do. */
final class GuardIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}\nevent: {}\nticket: {}\nslot: {}",
          """
          CREATE TYPE state AS ENUM ('new', 'done');
          CREATE TYPE size AS (width int, height int);
          CREATE TABLE item (id bigserial PRIMARY KEY, name text NOT NULL, amount int CHECK (amount >= 0), state state, sizes size[]);
          CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id);
          CREATE TABLE event_low PARTITION OF event FOR VALUES FROM (0) TO (100);
          CREATE TABLE ticket (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, line int GENERATED ALWAYS AS IDENTITY, note text);
          COMMENT ON SEQUENCE ticket_line_seq IS 'rowship: local';
          CREATE TABLE slot (zone int, dock int, code text UNIQUE, label text, during int4range, PRIMARY KEY (zone, dock), CONSTRAINT overlap EXCLUDE USING gist (during WITH &&));
          CREATE UNIQUE INDEX by_code ON slot (lower(code));
          CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
          """);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          TRUNCATE item | use DELETE
          TRUNCATE event_low | use DELETE
          ALTER TABLE item ADD extra int | rowship schema apply
          ALTER TABLE item DROP name | rowship schema apply
          ALTER TABLE item DROP _version CASCADE | rowship schema apply
          ALTER TABLE item RENAME _origin TO origin | rowship schema apply
          ALTER TABLE item ALTER name TYPE varchar(5) | rowship schema apply
          ALTER TABLE item ALTER amount TYPE int USING amount + 1 | rowship schema apply
          ALTER TABLE item ALTER name DROP NOT NULL | rowship schema apply
          ALTER TABLE item DROP CONSTRAINT item_amount_check | rowship schema apply
          ALTER TABLE item DROP CONSTRAINT item_pkey | rowship schema apply
          CREATE UNIQUE INDEX ON item (id, name) | rowship schema apply
          ALTER TABLE ticket DROP note, ADD note text | rowship schema apply
          ALTER TABLE item DROP CONSTRAINT item_amount_check, ADD CONSTRAINT item_amount_check CHECK (amount >= -1) | rowship schema apply
          ALTER TABLE slot DROP CONSTRAINT slot_pkey, ADD PRIMARY KEY (dock, zone) | rowship schema apply
          ALTER TABLE slot DROP CONSTRAINT slot_code_key, ADD UNIQUE NULLS NOT DISTINCT (code) | rowship schema apply
          ALTER TABLE slot DROP CONSTRAINT overlap, ADD CONSTRAINT overlap EXCLUDE USING gist (during WITH =) | rowship schema apply
          CREATE UNIQUE INDEX ON slot (upper(label)) | rowship schema apply
          ALTER TABLE item RENAME TO article | rowship schema apply
          ALTER SCHEMA public RENAME TO other | rowship schema apply
          DROP TABLE item | rowship schema apply
          CREATE TEMP TABLE scratch (); DROP TABLE scratch, ticket | rowship schema apply
          DROP SCHEMA public CASCADE | rowship schema apply
          DROP TYPE state CASCADE | rowship schema apply
          ALTER TYPE state RENAME VALUE 'new' TO 'fresh' | rowship schema apply
          ALTER TYPE state ADD VALUE 'late' | rowship schema apply
          ALTER TYPE size ADD ATTRIBUTE depth int | rowship schema apply
          ALTER TABLE item DISABLE TRIGGER USER | rowship schema apply
          ALTER TABLE event_low DISABLE TRIGGER "!rowship_capture" | rowship schema apply
          ALTER TABLE item ENABLE ALWAYS TRIGGER "~rowship_stamp" | rowship schema apply
          DROP TRIGGER rowship_truncate ON item | rowship schema apply
          ALTER TRIGGER "!rowship_capture" ON item RENAME TO late | rowship schema apply
          CREATE OR REPLACE TRIGGER "~rowship_stamp" BEFORE INSERT OR UPDATE ON item FOR EACH ROW EXECUTE FUNCTION keep_row() | rowship schema apply
          ALTER TABLE event DETACH PARTITION event_low | rowship schema apply
          DROP TABLE event_low | rowship schema apply
          CREATE TABLE event_high PARTITION OF event FOR VALUES FROM (100) TO (200) | would change the partitions of the replicated table public.event
          CREATE TABLE note (item_id bigint REFERENCES item ON DELETE CASCADE) | rowship schema apply
          CREATE TRIGGER "~z" BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION keep_row() | after rows are stamped
          CREATE TRIGGER " a" AFTER DELETE ON event_low FOR EACH ROW EXECUTE FUNCTION keep_row() | before rows are captured
          CREATE RULE skip AS ON DELETE TO item DO INSTEAD NOTHING | DROP RULE
          CREATE TABLE child () INHERITS (item) | inheritance
          ALTER TABLE item SET UNLOGGED | SET LOGGED
          ALTER TABLE item ALTER id SET DEFAULT nextval('item_id_seq') | rowship.next_key()
          SET session_replication_role = replica | permission denied
          INSERT INTO rowship.migration_column VALUES (1, 1) | permission denied
          DELETE FROM rowship.replicated_table | permission denied
          TABLE rowship.outbox | permission denied
          TABLE rowship.conflict_entry | permission denied
          TABLE rowship.tombstone_1 | permission denied
          SELECT nextval('rowship.change_counter') | permission denied
          """)
  void refusesStatement(String statement, String expectedError) {
    assertThatThrownBy(() -> cluster.execute("depot", statement))
        .hasMessageContaining(expectedError);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX by_name ON item (name); DROP INDEX by_name",
        "REINDEX TABLE CONCURRENTLY item",
        "REINDEX TABLE CONCURRENTLY slot",
        "CREATE UNIQUE INDEX copy ON slot (lower(code)); DROP INDEX by_code; ALTER INDEX copy RENAME TO by_code",
        "VACUUM FULL item",
        "COMMENT ON TABLE item IS 'items'; GRANT SELECT ON item TO PUBLIC",
        "ALTER TABLE item SET (fillfactor = 80), ALTER amount SET DEFAULT 0",
        "ALTER TABLE item ADD CONSTRAINT small CHECK (amount < 1e6); ALTER TABLE item DROP CONSTRAINT small",
        "CREATE TRIGGER own BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION keep_row(); ALTER TABLE item ENABLE ALWAYS TRIGGER own; DROP TRIGGER own ON item",
        "CREATE TEMP TABLE scratch (LIKE item); CREATE TABLE copy AS TABLE item; DROP TABLE copy, scratch",
        "CREATE VIEW names AS SELECT name FROM item; DROP VIEW names"
      })
  void allowsHarmlessDdl(String script) throws SQLException {
    cluster.execute("depot", script);
    cluster.execute("depot", "INSERT INTO item (name) VALUES ('after DDL')");
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TABLE t (id int) | ADD PRIMARY KEY
          CREATE TABLE t (id int PRIMARY KEY DEFERRABLE) | NOT DEFERRABLE
          CREATE TABLE t (id serial PRIMARY KEY) | ALTER TABLE public.t ALTER id TYPE bigint
          CREATE TABLE t (id int PRIMARY KEY, code int GENERATED ALWAYS AS IDENTITY UNIQUE) | ALTER code TYPE bigint
          CREATE TABLE t (id numeric PRIMARY KEY) | numeric(20,0)
          CREATE TABLE t (id bpchar PRIMARY KEY) | char(10)
          CREATE TABLE t (id float8 PRIMARY KEY) | different bytes
          CREATE TABLE t (id interval PRIMARY KEY) | different bytes
          CREATE TABLE t (id jsonb PRIMARY KEY) | different bytes
          CREATE EXTENSION citext; CREATE TABLE t (id citext PRIMARY KEY) | different bytes
          CREATE COLLATION ci (provider = icu, locale = 'und-u-ks-level2', deterministic = false); CREATE TABLE t (id text COLLATE ci PRIMARY KEY) | nondeterministic
          CREATE TABLE t (n int, id int GENERATED ALWAYS AS (n + 1) STORED PRIMARY KEY) | DROP EXPRESSION
          CREATE UNLOGGED TABLE t (id int PRIMARY KEY) | SET LOGGED
          CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t ADD CHECK (id > 0) NOT VALID | VALIDATE CONSTRAINT t_id_check
          CREATE TABLE p (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE t PARTITION OF p DEFAULT | replicate public.p instead
          CREATE TABLE t (id int PRIMARY KEY, _version int) | RENAME _version
          CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE line (id int REFERENCES t ON DELETE CASCADE) | replicate both tables
          """)
  void refusesTableAtSetup(String schema, String expectedError) throws SQLException {
    assumeTrue(
        !schema.contains("provider = icu")
            || cluster.queryLong(
                    "head",
                    "SELECT count(*) FROM pg_collation WHERE collprovider = 'i' AND collname = 'und-x-icu'")
                > 0);
    Database database = createDatabase("");
    try (var connection = database.connectWithDefaults()) {
      Sql.execute(connection, schema);
    }
    assertThatThrownBy(() -> installTables(database, List.of(new TableConfig("t", false, null))))
        .hasMessageContaining(expectedError);
  }

  /** The session's cached plans must not keep what such a snapshot sees of the catalog. */
  @Test
  void refusesOnlyTheTransactionWhoseSnapshotPrecedesTheInstallation() throws SQLException {
    Database database = createDatabase("");
    try (var early = database.connectWithDefaults();
        var late = database.connectWithDefaults()) {
      Sql.execute(early, "CREATE TABLE t (id int PRIMARY KEY)");
      for (var connection : List.of(early, late)) {
        Sql.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      }
      installTables(database, List.of(new TableConfig("t", false, null)));
      assertThatThrownBy(() -> Sql.execute(early, "INSERT INTO t VALUES (1)"))
          .hasMessageContaining("first copy");
      Sql.execute(early, "ROLLBACK; UPDATE rowship.local_state SET has_rows = true");
      assertThatThrownBy(() -> Sql.execute(late, "INSERT INTO t VALUES (1)"))
          .hasFieldOrPropertyWithValue("SQLState", "40001");
      Sql.execute(late, "ROLLBACK; INSERT INTO t VALUES (1)");
    }
  }

  /** The installation also locks a superuser's view, to change its owner. */
  @ParameterizedTest
  @ValueSource(strings = {"b", "report"})
  void installationYieldsToATransactionWithAnotherLockOrder(String relation) throws Exception {
    Database database = createDatabase("");
    List<TableConfig> tables =
        List.of(new TableConfig("a", false, null), new TableConfig("b", false, null));
    FutureTask<Database> installation = new FutureTask<>(() -> installTables(database, tables));
    try (var application = database.connectWithDefaults()) {
      Sql.execute(
          application,
          "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (LIKE a INCLUDING ALL); CREATE VIEW report AS SELECT 1");
      Sql.execute(application, "BEGIN; TABLE " + relation);
      new Thread(installation).start();
      String isWaiting =
          "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = '%s'::regclass AND NOT granted)"
              .formatted(relation);
      Waits.waitUntilAsserted(() -> assertThat(Sql.queryBoolean(application, isWaiting)).isTrue());
      // A waiter checks for a deadlock only once, after a second.
      Sql.execute(application, "SELECT pg_sleep(1.2); TABLE a; COMMIT");
      installation.get();
      assertThat(Sql.queryBoolean(application, "SELECT count(_version) = 0 FROM b")).isTrue();
    }
  }

  @Test
  void installationCancelsAnAutovacuum() throws Exception {
    Database database = createDatabase("");
    try (var connection = database.connectWithDefaults()) {
      Sql.execute(
          connection,
          """
          CREATE TABLE t (id int PRIMARY KEY) WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1, fillfactor = 10);
          INSERT INTO t SELECT generate_series(1, 50000)
          """);
      Sql.execute(connection, "ALTER SYSTEM SET autovacuum_naptime = 1");
      Sql.execute(connection, "SELECT pg_reload_conf()");
      String isVacuumed =
          "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 't'::regclass AND mode = 'ShareUpdateExclusiveLock')";
      Waits.waitUntilAsserted(() -> assertThat(Sql.queryBoolean(connection, isVacuumed)).isTrue());
      Sql.execute(connection, "ALTER SYSTEM RESET autovacuum_naptime");
      Sql.execute(connection, "SELECT pg_reload_conf()");
    }
    // This check runs only once the table is locked.
    assertThatThrownBy(() -> installTables(database, List.of(new TableConfig("t", false, null))))
        .hasMessageContaining("is not empty");
  }

  /** Under such a publication, PostgreSQL refuses to change a table without a replica identity. */
  @Test
  void replicatesBesideAPublicationOfAllTables() throws SQLException {
    cluster.executeAsAdmin("depot", "CREATE PUBLICATION everything FOR ALL TABLES");
    try {
      for (String table :
          cluster.queryStrings(
              "depot",
              "SELECT oid::regclass FROM pg_class WHERE relnamespace = 'rowship'::regnamespace AND relkind = 'r'")) {
        cluster.executeAsAdmin("depot", "DELETE FROM " + table + " WHERE false");
      }
      cluster.execute("depot", "INSERT INTO slot VALUES (1, 1, 'a')");
      cluster.execute("head", "INSERT INTO slot VALUES (1, 2, 'b')");
      cluster.waitUntilConverged();
    } finally {
      cluster.executeAsAdmin("depot", "DROP PUBLICATION everything");
    }
  }

  @Test
  void refusesOtherEncodings() throws SQLException {
    Database database = createDatabase("TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C'");
    assertThatThrownBy(() -> installTables(database, List.of())).hasMessageContaining("UTF8");
  }

  @Test
  void givesSerialAndIdentityKeysDistinctValues() throws SQLException {
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(
          office,
          "INSERT INTO ticket (note) VALUES ('new'); UPDATE ticket SET line = DEFAULT WHERE id >> 51 = rowship.get_office_id()");
    }
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryStrings(
                "head", "SELECT id >> 51 FROM ticket WHERE note = 'new' ORDER BY 1"))
        .containsExactly("1", "2");
  }

  @Test
  void overwritesStampsThatTheApplicationSupplies() throws SQLException {
    cluster.execute(
        "depot",
        "INSERT INTO event (id, _version, _origin, _token_epoch) VALUES (7, 99, 5, 3); UPDATE event SET _version = 50 WHERE id = 7;"
            + " SET rowship.force_edit = on; UPDATE event SET _version = 60 WHERE id = 7");
    cluster.waitUntilValue(
        "head",
        "SELECT concat_ws(' ', _version, _origin >> 48, _token_epoch) FROM event WHERE id = 7",
        "2 2 0");
  }

  @Test
  void runsTheOwnersCodeWithoutSuperuserPrivileges() throws SQLException {
    cluster.execute(
        "head",
        """
        CREATE TABLE role_log (is_superuser bool);
        CREATE FUNCTION record_role() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          RESET ROLE; RESET SESSION AUTHORIZATION;
          INSERT INTO public.role_log SELECT rolsuper FROM pg_roles WHERE rolname IN (current_user, session_user);
          RETURN NULL; END $$;
        CREATE TRIGGER role_log AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION record_role();
        ALTER TABLE item ENABLE REPLICA TRIGGER role_log
        """);
    cluster.execute("depot", "INSERT INTO item (name) VALUES ('recorded')");
    cluster.waitUntilValue("head", "SELECT bool_or(is_superuser) FROM role_log", "f");
    cluster.execute("head", "DROP TRIGGER role_log ON item");
  }

  /**
   * Each line has the roles that may call the function, and whether it then runs as a superuser.
   */
  @Test
  void exposesOnlyKnownSuperuserFunctions() throws SQLException {
    assertThat(
            cluster.queryStrings(
                "head",
                """
                SELECT concat_ws(' ', proname, (SELECT string_agg(CASE WHEN grantee = 0 THEN 'public' ELSE split_part(grantee::regrole::text, '_', 2) END, ',')
                    FROM aclexplode(coalesce(proacl, acldefault('f', proowner))) WHERE grantee <> proowner),
                  CASE WHEN prosecdef AND 'search_path=pg_catalog, pg_temp' = ANY (proconfig) THEN 'definer' WHEN prosecdef THEN 'UNSAFE' END)
                FROM pg_proc JOIN pg_roles r ON r.oid = proowner WHERE starts_with(pronamespace::regnamespace::text, 'rowship') AND rolsuper
                """))
        .containsExactlyInAnyOrder(
            "get_server_time_zone public definer",
            "get_server_setting public definer",
            "pin_extension_function agent definer",
            "synchronize_database_properties agent definer",
            "list_exported_snapshots agent definer",
            "read_directory_time public definer",
            "read_free_space agent definer",
            "freeze_rows agent definer",
            "restore_publication agent definer",
            "lock_published_tables definer",
            "mark_new_foreign_keys definer",
            "mark_foreign_keys_not_valid",
            "exchange_files agent definer",
            "cancel_deadlocked_blockers agent definer",
            "cancel_stalled_waits agent definer",
            "describe_indexes public,agent",
            "get_shadow_name public,agent",
            "find_exchange_problem",
            "promote_predicate_locks",
            "swap_storage");
  }

  @Test
  void holdsBackAChangeWhoseReplicaTriggerWritesAReplicatedTable() throws SQLException {
    cluster.execute(
        "head",
        """
        CREATE FUNCTION add_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.event VALUES (50); RETURN NULL; END';
        CREATE TRIGGER add_event AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION add_event();
        ALTER TABLE item ENABLE ALWAYS TRIGGER add_event
        """);
    cluster.execute("depot", "INSERT INTO item (name) VALUES ('held')");
    Waits.waitUntilAsserted(
        () -> assertThat(cluster.readAgentLog("head")).contains("make it an ordinary trigger"));
    cluster.execute("head", "DROP TRIGGER add_event ON item");
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @CsvSource({"TABLE, stamp", "TABLE, capture_row", "TEMP TABLE, stamp", "TEMP TABLE, capture_row"})
  void refusesTriggerFunctionOfPartitionedTableOnAnotherTable(String kind, String prefix)
      throws SQLException {
    long tableId =
        cluster.queryLong(
            "depot",
            "SELECT table_id FROM rowship.replicated_table WHERE relation = 'event'::regclass");
    String script =
        "CREATE %s other (LIKE event); CREATE TRIGGER own AFTER INSERT ON other FOR EACH ROW EXECUTE FUNCTION rowship.%s_%d()"
            .formatted(kind, prefix, tableId);
    assertThatThrownBy(() -> cluster.execute("depot", script))
        .hasMessageContaining("would change the replication triggers");
  }

  @Test
  void holdsBackASnapshotThatAReplicaTriggerModifies() throws Exception {
    cluster.execute("head", "INSERT INTO ticket (note) VALUES ('quiet')");
    cluster.waitUntilConverged();
    cluster.deleteDisk("depot");
    cluster.start("depot", ProcessKind.DATABASE);
    cluster.execute(
        "depot",
        """
        CREATE FUNCTION capitalize_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := upper(NEW.note); RETURN NEW; END';
        CREATE TRIGGER capitalize BEFORE INSERT ON ticket FOR EACH ROW EXECUTE FUNCTION capitalize_note();
        ALTER TABLE ticket ENABLE REPLICA TRIGGER capitalize
        """);
    cluster.start("depot", ProcessKind.AGENT);
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.readAgentLog("depot"))
                .contains("trigger modified a row of public.ticket"));
    assertThat(cluster.queryLong("depot", "SELECT count(*) FROM ticket")).isZero();
    cluster.execute("depot", "ALTER TABLE ticket ENABLE TRIGGER capitalize");
    cluster.waitUntilConverged();
    cluster.execute("depot", "DROP TRIGGER capitalize ON ticket");
  }

  @Test
  void holdsBackAChangeThatAReplicaTriggerModifies() throws SQLException {
    cluster.execute(
        "head",
        """
        CREATE FUNCTION shout() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.name := upper(NEW.name); RETURN NEW; END';
        CREATE TRIGGER shout BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION shout();
        ALTER TABLE item ENABLE ALWAYS TRIGGER shout
        """);
    cluster.execute("depot", "INSERT INTO item (name) VALUES ('quiet')");
    Waits.waitUntilAsserted(
        () -> assertThat(cluster.readAgentLog("head")).contains("trigger modified a row"));
    cluster.execute("head", "DROP TRIGGER shout ON item");
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT | 7001 | '' | trigger modified the primary key.*0000000000001b59
          UPDATE | 7002 | UPDATE item SET name = 'updated' WHERE id = %s | trigger modified the primary key.*0000000000001b5a
          INSERT | 7011 | UPDATE item SET name = 'updated' WHERE id = %s | public.item.*REPLICA trigger.*modified its primary key
          INSERT | 7012 | DELETE FROM item WHERE id = %s | public.item.*REPLICA trigger.*modified its primary key
          """)
  void holdsBackAChangeWhoseKeyAReplicaTriggerModifies(
      String event, int id, String laterWrite, String expectedCause) throws Exception {
    int logOffset = cluster.readAgentLog("head").length();
    cluster.execute(
        "head",
        """
        CREATE OR REPLACE FUNCTION negate_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := -NEW.id; RETURN NEW; END';
        CREATE TRIGGER negate_id BEFORE %s ON item FOR EACH ROW EXECUTE FUNCTION negate_id();
        ALTER TABLE item ENABLE REPLICA TRIGGER negate_id
        """
            .formatted(event));
    try {
      // Both writes are in one transaction, so they always share an apply batch.
      cluster.execute(
          "depot",
          "INSERT INTO item (id, name) VALUES (%s, 'inserted'); %s"
              .formatted(id, laterWrite.formatted(id)));
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.readAgentLog("head").substring(logOffset))
                  .containsPattern(expectedCause));
      assertThat(cluster.queryLong("head", "SELECT count(*) FROM item WHERE id = ?", -id)).isZero();
    } finally {
      cluster.execute("head", "DROP TRIGGER negate_id ON item");
    }
    cluster.waitUntilConverged();
  }

  @Test
  void holdsBackOnlyTheChannelWhoseDeferredReplicaTriggerFails() throws Exception {
    cluster.execute(
        "head",
        """
        CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE not_null_violation USING MESSAGE = ''refused at commit''; END';
        CREATE CONSTRAINT TRIGGER refuse_row AFTER INSERT ON item INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION refuse_row();
        ALTER TABLE item ENABLE REPLICA TRIGGER refuse_row
        """);
    try {
      cluster.execute("depot", "INSERT INTO item (id, name) VALUES (7003, 'refused')");
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.readAgentLog("head")).contains("refused at commit"));
      cluster.execute("head", "INSERT INTO item (id, name) VALUES (7004, 'shipped')");
      cluster.waitUntilValue("depot", "SELECT name FROM item WHERE id = 7004", "shipped");
    } finally {
      cluster.execute("head", "DROP TRIGGER refuse_row ON item");
    }
    cluster.waitUntilConverged();
    assertThat(cluster.readAgentLog("head")).doesNotContain("committing an apply");
  }

  @Test
  void restoresADumpWithTheGuardIntact() throws Exception {
    Database copy = createDatabase("");
    var server = cluster.getOffice("depot").getServer();
    Path dump = cluster.getDirectory().resolve("depot.dump");
    Commands.runCommand(
        server.installation().getProgram("pg_dump"),
        "-Fc",
        "-f",
        dump.toString(),
        server.getAdminUrl());
    String restore = server.installation().getProgram("pg_restore");
    Commands.runCommand(
        restore, "--exit-on-error", "--jobs=2", "-d", copy.getUrl(), dump.toString());
    try (var connection = copy.connectWithDefaults()) {
      Sql.execute(connection, "CREATE INDEX ON item (amount)");
      assertThatThrownBy(() -> Sql.execute(connection, "ALTER TABLE item ADD extra int"))
          .hasMessageContaining("rowship schema apply");
    }
  }

  private static Database installTables(Database database, List<TableConfig> tables)
      throws SQLException {
    return new Installer(database, 9, false, notice -> {})
        .install(new JoinTableSetup(tables, null, null, false, notice -> {}));
  }

  private static Database createDatabase(String options) throws SQLException {
    cluster.executeAsAdmin("depot", "DROP DATABASE IF EXISTS scratch");
    cluster.executeAsAdmin("depot", "CREATE DATABASE scratch " + options);
    return new Database(
        cluster.getOffice("depot").getServer().getAdminUrl().replaceAll("/\\w+$", "/scratch"));
  }
}

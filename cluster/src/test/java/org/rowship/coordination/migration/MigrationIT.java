package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Parallel;
import org.rowship.coordination.token.TokenQueues;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Each test changes its own table. The last ones replay all of those migrations. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class MigrationIT {
  private static final int LAST = Integer.MAX_VALUE;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "parcel: {}\nfixed: {}\nswap: {}\nevent: {}\nbusy: {}",
              """
              CREATE TYPE state AS ENUM ('new', 'done');
              CREATE TYPE size AS (width int, height int);
              CREATE TABLE parcel (id int PRIMARY KEY, label varchar(5), note text, count smallint CHECK (count > 0),
                price numeric(6,1), ratio real, total int);
              CREATE TABLE fixed (id int PRIMARY KEY, name varchar(9), amount int, state state, size size);
              CREATE TABLE swap (id int PRIMARY KEY, a text, b text, c text);
              CREATE TABLE event (id int PRIMARY KEY, state state) PARTITION BY RANGE (id);
              CREATE TABLE event_low PARTITION OF event FOR VALUES FROM (0) TO (100);
              CREATE TABLE busy (id bigserial PRIMARY KEY, amount int);
              CREATE TABLE later (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note text);
              """)
          .withOtherPostgres("hub-1")
          .withSeed(
              """
              INSERT INTO parcel VALUES (1, 'seed', 'seeded', 1, 1.5, 0.1, 1);
              INSERT INTO fixed VALUES (1, 'one', 1, 'new', NULL);
              INSERT INTO swap VALUES (1, 'a', 'b', 'c'), (2, 'a', 'b', 'c');
              INSERT INTO later (note) VALUES ('first'), ('second');
              """);

  @Test
  void convertsChangesThatAnOfflineDepotSavedInEarlierSchemaVersions() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute(
        "depot-1", "INSERT INTO parcel VALUES (2, 'off', 'saved offline', 7, 2.5, 0.1, -42)");
    cluster
        .applyMigration(
            """
            \uFEFF-- Wrapped as other tools do.\r
            BEGIN;\r
            ALTER TABLE parcel ADD zone text NOT NULL DEFAULT 'north', ADD seen timestamptz, DROP note;\r
            ALTER TABLE parcel ALTER zone SET DEFAULT 'south', ALTER seen SET DEFAULT now();\r
            ALTER TABLE parcel RENAME label TO code;\r
            ALTER TABLE parcel ALTER id TYPE bigint, ALTER code TYPE text, ALTER count TYPE bigint,
              ALTER price TYPE numeric(10,3), ALTER ratio TYPE float8, ALTER total TYPE numeric(14,2);\r
            CREATE INDEX by_zone ON parcel (zone);\r
            COMMIT;\r
            """)
        .assertSuccess();
    issueScript(
        "ALTER TABLE parcel ADD note text, ALTER price TYPE numeric, ALTER total TYPE numeric; ALTER TABLE parcel RENAME TO packet");
    cluster.execute(
        "head",
        "INSERT INTO packet (id, code, note) VALUES (5000000000, 'longer code', 'new note')");
    cluster.execute("depot-1", "UPDATE parcel SET count = 8 WHERE id = 2");
    cluster.healLink("depot-1");
    waitUntilEqual("packet");
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT (id, code, note, count, price, ratio, total, zone, seen IS NULL, _version)::text FROM packet ORDER BY id"))
        .containsExactly(
            "(1,seed,,1,1.500,0.10000000149011612,1.00,north,t,1)",
            "(2,off,,8,2.500,0.10000000149011612,-42.00,north,t,2)",
            "(5000000000,\"longer code\",\"new note\",,,,,south,f,1)");
    cluster.waitUntilValue(
        "head",
        "SELECT concat_ws(' ', office, row_key, row_values) FROM rowship.discarded_value WHERE table_name = 'public.parcel'",
        "depot-1 {\"id\": 2} {\"note\": \"saved offline\"}");
    assertThat(cluster.queryString("depot-1", "SELECT to_regclass('by_zone')")).isNotNull();
    assertThatThrownBy(() -> cluster.execute("depot-1", "ALTER TABLE packet DROP zone"))
        .hasMessageContaining("rowship schema apply");
  }

  @Test
  void keepsLosersInTheirColumnsWhenNamesAreSwapped() throws Exception {
    saveConflict(1);
    cluster.healLink("depot-1");
    waitUntilEqual("swap");
    saveConflict(2);
    issueScript(
        "ALTER TABLE swap DROP c; ALTER TABLE swap RENAME a TO x; ALTER TABLE swap RENAME b TO a; ALTER TABLE swap RENAME x TO b; ALTER TABLE swap ADD c text");
    cluster.healLink("depot-1");
    waitUntilEqual("swap");
    for (String office : cluster.getOfficeNames()) {
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT losing_row - 'id' FROM rowship.conflict WHERE table_name ~ 'swap'"))
          .hasSize(2)
          .containsOnly("{\"a\": \"b\", \"b\": \"loser\", \"c\": null}");
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT row_key ->> 'id' FROM rowship.discarded_value WHERE row_values ->> 'c' = 'dropped'"))
          .containsOnly("1", "2");
    }
    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE state = 'open' AND table_name ~ 'swap'");
    waitUntilEqual("swap");
    assertThat(cluster.queryStrings("depot-1", "SELECT (a, b, c)::text FROM swap"))
        .containsExactly("(b,loser,)", "(b,loser,)");
  }

  @Test
  void refusesAPositionalValueThatWouldLandInTheStamp() throws Exception {
    issueScript("ALTER TABLE event ADD weight int");
    assertThatThrownBy(() -> cluster.execute("head", "INSERT INTO event VALUES (1, 'new', 1)"))
        .hasMessageContaining("needs a column list");
    cluster.execute(
        "head",
        "INSERT INTO event (id, weight) VALUES (1, 5); WITH d AS (DELETE FROM event WHERE id = 1 RETURNING *) SELECT * INTO TEMP kept FROM d; INSERT INTO event TABLE kept");
    cluster.waitUntilValue("depot-1", "SELECT weight * _version FROM event WHERE id = 1", 15);
  }

  @Test
  void addsAPartitionAndAnEnumValue() throws Exception {
    issueScript(
        "CREATE TABLE event_high PARTITION OF event FOR VALUES FROM (100) TO (200); ALTER TYPE state ADD VALUE 'late'");
    cluster.execute("head", "INSERT INTO event VALUES (150, 'late')");
    waitUntilEqual("event", "event_high");
    assertThatThrownBy(() -> cluster.execute("depot-1", "TRUNCATE event_high"))
        .hasMessageContaining("use DELETE");
  }

  @Test
  void addsAndRemovesATable() throws Exception {
    cluster.execute("hub-1", "INSERT INTO later OVERRIDING SYSTEM VALUE VALUES (9, 'local')");
    cluster.runCommand("table", "add", "later").assertSuccess();
    waitUntilEqual("later");
    cluster.execute("depot-1", "INSERT INTO later (note) VALUES ('global')");
    waitUntilEqual("later");
    assertThat(cluster.queryStrings("head", "SELECT note FROM later ORDER BY id"))
        .containsExactly("first", "second", "local", "global");
    assertThat(
            cluster.queryLong(
                "head", "SELECT count(DISTINCT (_origin, _origin_counter)) FROM later"))
        .isEqualTo(4);
    cluster.cutLink("depot-1");
    cluster.execute(
        "depot-1",
        "UPDATE later SET note = 'late' WHERE id = 1; INSERT INTO fixed (id) VALUES (2)");
    cluster.runCommand("table", "remove", "later", "--discard-late-changes").assertSuccess();
    cluster.healLink("depot-1");
    waitUntilEqual("fixed");
    cluster.execute(
        "depot-1", "INSERT INTO later (note) VALUES ('restored'); ALTER TABLE later ADD free int");
    assertThat(
            cluster.queryStrings(
                "depot-1", "SELECT later::text FROM later WHERE id IN (1, 10) ORDER BY id"))
        .containsExactly("(1,late,)", "(10,restored,)");
    cluster.runCommand("table", "remove", "later").assertFailure("not replicated");
  }

  @Test
  void createsAndAddsATableWhileADepotIsOffline() throws Exception {
    cluster.cutLink("depot-1");
    issueScript(
        "CREATE TABLE invoice (id bigserial PRIMARY KEY, fixed_id int REFERENCES fixed ON DELETE CASCADE)");
    issueChange(SchemaChange.ofAddition(List.of(new TableConfig("invoice", false, null))));
    cluster.execute("head", "INSERT INTO invoice (fixed_id) VALUES (1)");
    cluster.healLink("depot-1");
    waitUntilEqual("invoice");
  }

  @Test
  void removesATableOnlyWhenItsSavedChangesAreEverywhere() throws Exception {
    issueScript("CREATE TABLE memo (id int PRIMARY KEY); CREATE TABLE draft (id int PRIMARY KEY)");
    cluster.runCommand("table", "add", "memo", "draft").assertSuccess();
    cluster.execute("head", "INSERT INTO draft VALUES (4)");
    waitUntilEqual("memo");
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute(
        "depot-1",
        "INSERT INTO memo VALUES (1); INSERT INTO draft VALUES (2); DELETE FROM draft WHERE id = 4");
    cluster.runCommand("table", "remove", "memo", "--timeout", "1s").assertFailure("depot-1");
    cluster.execute("head", "INSERT INTO draft VALUES (3)");
    cluster.runCommand("table", "remove", "draft", "--discard-late-changes").assertSuccess();
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.runCommand("table", "remove", "memo").assertSuccess();
    waitUntilEqual("fixed");
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "SELECT memo FROM memo")).containsExactly("(1)");
      assertThat(cluster.queryStrings(office, "TABLE draft")).contains("3");
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT concat(row_key ->> 'id', ' ', row_values) FROM rowship.discarded_value WHERE table_name = 'public.draft'"))
          .containsExactlyInAnyOrder("2 {\"id\": 2}", "4 null");
    }
  }

  @Test
  void findsTheRowsThatBlockAMigration() throws Exception {
    issueScript("CREATE TABLE crate (id int PRIMARY KEY, code text, kg int, parent_id int)");
    cluster.runCommand("table", "add", "crate").assertSuccess();
    cluster.execute(
        "head", "INSERT INTO crate SELECT n, 'c' || n, 1 FROM generate_series(10, 5000) n");
    waitUntilEqual("crate");
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute(
        "depot-1",
        "INSERT INTO crate VALUES (1, 'C10', 1, NULL), (2, 'b', 0, NULL), (3, NULL, 1, NULL), (4, 'd', 1, 2), (5, 'e', 1, 10)");
    cluster
        .applyMigration(
            """
        ALTER TABLE crate RENAME kg TO weight;
        ALTER TABLE crate ADD CHECK (weight > 0), ALTER code SET NOT NULL, ADD FOREIGN KEY (parent_id) REFERENCES crate;
        CREATE UNIQUE INDEX ON crate (lower(code))
        """,
            "--allow-constraints")
        .assertSuccess();
    cluster.start("depot-1", ProcessKind.AGENT);
    waitUntilEqual("crate");
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          "SELECT string_agg(concat(row_key -> 'id', ' ', kind), ', ' ORDER BY row_key) FROM rowship.conflict WHERE table_name = 'crate' AND state = 'open'",
          "2 check_violation, 3 check_violation, 5 foreign_key_violation, 10 unique_violation");
    }
    assertThat(cluster.queryLong("depot-1", "SELECT count(weight) FROM crate")).isEqualTo(4995);
    cluster.execute("depot-1", "DELETE FROM crate WHERE id <= 4");
    issueScript("ALTER TABLE crate DROP CONSTRAINT crate_weight_check, ALTER code DROP NOT NULL");
    waitUntilEqual("crate");
  }

  @Test
  void runsScriptsInTheTimeZoneOfTheHeadOffice() throws Exception {
    String alterDatabase =
        "ALTER DATABASE " + cluster.queryString("head", "SELECT current_database()");
    cluster.executeAsAdmin("head", alterDatabase + " SET TimeZone = 'Asia/Tokyo'");
    issueScript("ALTER TABLE fixed ADD due timestamptz DEFAULT '2030-01-01 09:00'");
    cluster.executeAsAdmin("head", alterDatabase + " RESET TimeZone");
    waitUntilEqual("fixed");
    assertThat(
            cluster.queryString("depot-1", "SELECT due AT TIME ZONE 'UTC' FROM fixed WHERE id = 1"))
        .isEqualTo("2030-01-01 00:00:00");
  }

  @Test
  void namesTheTransactionThatDelaysAMigration() throws Exception {
    try (Connection reader = cluster.connect("hub-1")) {
      reader.setAutoCommit(false);
      int pid =
          Sql.queryOne(
              reader, "SELECT pg_backend_pid(), count(*) FROM fixed", row -> row.getInt(1));
      issueScript("ALTER TABLE fixed ALTER amount DROP DEFAULT");
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.runCommand("status").stdout())
                  .contains("pg_terminate_backend(" + pid + ")"));
    }
    waitUntilEqual("fixed");
  }

  @Test
  void addsChangesAndRemovesAProtectedTable() throws Exception {
    issueScript("CREATE TABLE tariff (id int PRIMARY KEY, zone int, price int)");
    cluster.execute("head", "INSERT INTO tariff VALUES (1, 1, 10), (2, 2, 20)");
    cluster.runCommand("table", "add", "tariff", "--token-condition", "zone = 1").assertSuccess();
    assertThatThrownBy(() -> issueScript("ALTER TABLE tariff DROP zone"))
        .hasMessageContaining("token_condition");
    issueScript("ALTER TABLE tariff RENAME id TO code");
    waitUntilEqual("tariff");
    cluster.execute("depot-1", "UPDATE tariff SET price = 21 WHERE code = 2");
    assertThatThrownBy(() -> cluster.execute("depot-1", "UPDATE tariff SET price = 11"))
        .hasMessageContaining("token");
    cluster.execute(
        "depot-1", "CALL rowship.acquire_token('tariff', '{\"code\": 1}'::jsonb, '1 minute')");
    cluster.execute("depot-1", "UPDATE tariff SET price = 11 WHERE code = 1");
    cluster.waitUntilValue("head", "SELECT sum(price) FROM tariff", 32);
    issueChange(SchemaChange.ofRemoval(List.of("tariff")));
    waitUntilEqual("tariff");
    cluster.execute("hub-1", "UPDATE tariff SET price = 0");
  }

  @Test
  void endsATokenRequestWhoseTableIsRemoved() throws Exception {
    issueScript("CREATE TABLE quota (id int PRIMARY KEY)");
    cluster.execute("head", "INSERT INTO quota VALUES (1)");
    cluster.runCommand("table", "add", "quota", "--token").assertSuccess();
    waitUntilEqual("quota");
    String acquire = "CALL rowship.acquire_token('quota', '{\"id\": 1}'::jsonb, '2 minutes')";
    cluster.execute("depot-1", acquire);
    cluster.cutLink("depot-1");
    String sessionQuery =
        "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ExclusiveLock' AND classid = 'rowship.local_state'::regclass AND objid = 0";
    long headPid = cluster.queryLong("head", sessionQuery);
    long hubPid = cluster.queryLong("hub-1", sessionQuery);
    FutureTask<Throwable> request =
        new FutureTask<>(() -> catchThrowable(() -> cluster.execute("hub-1", acquire)));
    new Thread(request).start();
    AdminClient head =
        new AdminClient(OfficeDirectory.open(cluster.getOffice("head").getDirectory()));
    Waits.waitUntilAsserted(
        () -> assertThat(head.call(TokenQueues.GET, new Json.Empty()).queues()).hasSize(1));
    // The request outlives its table at the head office, because hub-1 does not get the migration.
    cluster.cutLink("hub-1");
    issueChange(SchemaChange.ofRemoval(List.of("quota")));
    Waits.waitUntilAsserted(
        () -> assertThat(head.call(TokenQueues.GET, new Json.Empty()).queues()).isEmpty());
    cluster.healLink("hub-1");
    assertThat(request.get()).hasMessageContaining("is not replicated any more");
    cluster.healLink("depot-1");
    waitUntilEqual("quota");
    assertThat(cluster.queryLong("head", sessionQuery)).isEqualTo(headPid);
    assertThat(cluster.queryLong("hub-1", sessionQuery)).isEqualTo(hubPid);
  }

  @Test
  void migratesWhileAllOfficesWrite() throws Exception {
    var stop = new AtomicBoolean();
    var savedCount = new AtomicLong();
    var writers =
        CompletableFuture.runAsync(
            () -> {
              try {
                Parallel.forEach(
                    cluster.getOfficeNames(),
                    office -> {
                      try (var connection = cluster.connect(office)) {
                        while (!stop.get()) {
                          Sql.execute(
                              connection,
                              "INSERT INTO busy (amount) VALUES (1); SELECT pg_sleep(0.002)");
                          savedCount.incrementAndGet();
                        }
                      }
                    });
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    try {
      for (String action :
          List.of(
              "ADD extra int DEFAULT 3",
              "ALTER amount TYPE bigint",
              "RENAME extra TO more",
              "DROP more")) {
        issueScript("ALTER TABLE busy " + action);
      }
      cluster.runCommand("wait").assertSuccess();
    } finally {
      stop.set(true);
    }
    writers.get();
    waitUntilEqual("busy");
    assertThat(cluster.queryLong("depot-1", "SELECT sum(amount) FROM busy"))
        .isEqualTo(savedCount.get());
  }

  @Test
  void reportsAndRetriesAMigrationThatFailsAtOneOffice() throws Exception {
    cluster.execute("hub-1", "CREATE TABLE obstacle ()");
    issueScript("CREATE TABLE obstacle (id int)");
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("status").stdout())
                .contains("\"obstacle\" already exists"));
    assertThat(cluster.runCommand("schema", "list", "--office", "hub-1").stdout())
        .contains("pending");
    cluster.waitUntilValue("depot-1", "SELECT to_regclass('obstacle')", "obstacle");
    cluster.execute("hub-1", "DROP TABLE obstacle");
    waitUntilEqual("fixed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER TABLE fixed ADD at timestamptz DEFAULT now() | must be a constant
          ALTER TABLE fixed ADD at date DEFAULT 'today' | must be a constant
          ALTER TABLE fixed ADD code uuid DEFAULT gen_random_uuid() | must be a constant
          ALTER TABLE fixed ADD line int GENERATED ALWAYS AS IDENTITY | must be a constant
          ALTER TABLE fixed ALTER name TYPE varchar(5) | not a supported widening
          ALTER TABLE fixed ALTER amount TYPE text | not a supported widening
          ALTER TABLE fixed ALTER id TYPE numeric(20,0) | not a supported widening
          ALTER TABLE fixed ALTER amount TYPE bigint USING amount * 2 | USING
          ALTER TABLE fixed ADD CHECK (amount > 0) | --allow-constraints
          ALTER TABLE fixed DROP CONSTRAINT fixed_pkey CASCADE | primary key
          ALTER TABLE fixed DROP _version CASCADE | the column _version
          ALTER TABLE fixed DISABLE TRIGGER USER | the trigger
          ALTER TYPE state RENAME VALUE 'new' TO 'fresh' | the value 'new'
          ALTER TYPE size ADD ATTRIBUTE depth int | the attributes
          ALTER TABLE event DETACH PARTITION event_low | the partition
          DROP TABLE fixed CASCADE | table remove
          ALTER TABLE fixed ADD extra int; UPDATE fixed SET extra = 1 WHERE false | must not write rows
          ALTER TABLE fixed DROP name; UPDATE fixed SET amount = 2 | must not write rows
          ALTER TABLE fixed ADD extra int; COMMIT; SELECT 1 | transaction commands
          ALTER TABLE missing ADD extra int | does not exist
          """)
  void refusesScript(String script, String expectedError) throws SQLException {
    String stateQuery =
        "SELECT rowship.describe_table('fixed')::text || count(*) FROM rowship.migration";
    String state = cluster.queryString("head", stateQuery);
    assertThatThrownBy(() -> issueScript(script)).hasMessageContaining(expectedError);
    assertThat(cluster.queryString("head", stateQuery)).isEqualTo(state);
  }

  @Test
  void changesNothingInADryRunOrAtADepot() throws Exception {
    cluster.applyMigration("ALTER TABLE fixed ADD extra int", "--dry-run").assertSuccess();
    cluster
        .applyMigration("ALTER TABLE fixed ADD extra int", "--office", "depot-1")
        .assertFailure("only the head office");
    assertThat(
            cluster.queryString(
                "head",
                "SELECT attname FROM pg_attribute WHERE attrelid = 'fixed'::regclass AND attname = 'extra'"))
        .isNull();
  }

  @Test
  @Order(LAST)
  void replaysMigrationsAtRestoredAndRebuiltOffices() throws Exception {
    Path backup = cluster.copyDisk("head");
    cluster.start("head", ProcessKind.BOTH);
    issueScript("ALTER TABLE fixed ADD forgotten int DEFAULT 4, ENABLE ROW LEVEL SECURITY");
    cluster.execute("head", "UPDATE fixed SET forgotten = 5 WHERE id = 1");
    waitUntilEqual("fixed");
    cluster.restoreDisk("head", backup);
    cluster.deleteDisk("depot-1");
    cluster.getCluster().startAll();
    String[] tables =
        cluster
            .queryStrings("hub-1", "SELECT relation FROM rowship.replicated_table")
            .toArray(String[]::new);
    waitUntilEqual(tables);
    assertThat(
            cluster.queryStrings(
                "depot-1",
                "SELECT relname FROM pg_class WHERE relrowsecurity AND relnamespace = 'public'::regnamespace"))
        .containsExactly("fixed");
    issueScript("ALTER TABLE fixed RENAME forgotten TO recalled");
    cluster.waitUntilValue("depot-1", "SELECT recalled FROM fixed WHERE id = 1", 5);
    waitUntilEqual(tables);
    cluster.runCommand("verify").assertSuccess();
  }

  private static void saveConflict(int id) throws IOException, SQLException {
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE swap SET a = 'loser', c = 'dropped' WHERE id = " + id);
    cluster.execute("head", "UPDATE swap SET a = 'winner' WHERE id = " + id);
  }

  private static void issueScript(String script) throws Exception {
    issueChange(SchemaChange.ofScript("test", script, null));
  }

  private static void issueChange(SchemaChange change) throws Exception {
    new MigrationIssuer(
            OfficeDirectory.open(cluster.getOffice("head").getDirectory()),
            new MigrationIssuer.Options(false, false, false))
        .issueMigration(change);
  }

  /** Compares at once after "rowship wait", which must therefore include the migrations. */
  private static void waitUntilEqual(String... tables) throws IOException {
    cluster.runCommand("wait", "--timeout", "60s").assertSuccess();
    cluster.assertCopiesEqual(cluster.getOfficeNames(), List.of(tables));
  }
}

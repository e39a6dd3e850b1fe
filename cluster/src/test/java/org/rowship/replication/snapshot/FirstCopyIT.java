package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A first copy that is large enough to be loaded into shadow tables. */
class FirstCopyIT {
  private static final String SCHEMA =
      """
      CREATE TYPE color AS ENUM ('red', 'green');
      CREATE DOMAIN code AS varchar(8) CHECK (VALUE <> '');
      CREATE TABLE scan (id int PRIMARY KEY, batch int NOT NULL, image bytea);
      CREATE INDEX scan_batch ON scan (batch DESC) INCLUDE (id) WITH (fillfactor = 70);
      CREATE INDEX scan_commented ON scan (batch, id);
      CREATE UNIQUE INDEX ON scan (batch) WHERE batch < 0;
      COMMENT ON INDEX scan_commented IS 'kept';
      CREATE TABLE label (shelf smallint, code code, color color, padded char(4), raw json, weight numeric(6,2),
        doubled numeric GENERATED ALWAYS AS (weight * 2) STORED, PRIMARY KEY (shelf, code));
      CREATE TABLE document (id bigint PRIMARY KEY, body jsonb, tags text[]) PARTITION BY HASH (id);
      DO $$ BEGIN
        FOR i IN 0..39 LOOP
          EXECUTE format('CREATE TABLE document_%s PARTITION OF document FOR VALUES WITH (MODULUS 40, REMAINDER %1$s)', i);
        END LOOP;
      END $$;
      CREATE TABLE parcel (id int PRIMARY KEY, digest bytea);
      """;

  private static final String SEED =
      """
      INSERT INTO scan SELECT i, i % 7, (SELECT string_agg(sha256(int8send(i * 100::int8 + j)), '') FROM generate_series(1, 32) j)
        FROM generate_series(1, 40000) i;
      INSERT INTO label VALUES (-3, 'Čakovec', 'green', 'a', '{"a":  1}', 1.5), (4, 'x', NULL, NULL, NULL, NULL);
      INSERT INTO document VALUES (1, '{"a": [1]}', '{x,NULL}'), (2, NULL, NULL);
      """;

  private static final String INDEXES =
      "SELECT concat(pg_get_indexdef(indexrelid), indisvalid, relowner::regrole, obj_description(indexrelid, 'pg_class'))"
          + " FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = 'scan'::regclass ORDER BY 1";

  private static final String SHADOW_FILE =
      "SELECT pg_relation_filenode(to_regclass(rowship.get_shadow_name('scan'::regclass)))";
  private static final String POLICY_COUNT =
      "SELECT count(*) FROM pg_policies WHERE schemaname = 'public'";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(TestCluster.CHAIN, "scan: {}\nlabel: {}\ndocument: {}\nparcel: {}", SCHEMA)
          .withSeed(SEED)
          // The partitions leave a first copy too few connections for barriers.
          .withPostgresSetting("max_connections", "55");

  /** The values of all but the first of these losers are merged apart from their stamps. */
  @BeforeAll
  static void createLargeLosers() throws Exception {
    for (int count = 1; count <= 4; count++) {
      String update =
          "UPDATE scan SET image = repeat(gen_random_uuid()::text, 1000)::bytea WHERE id = 2";
      executeConcurrently(update, update);
      for (String office : List.of("head", "hub-1")) {
        cluster.waitUntilValue(office, "SELECT count(*) FROM rowship.conflict", count);
      }
    }
    // A rebuilt depot must not get the snapshot that is stored from its first copy.
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM rowship.outgoing_state", 0);
  }

  @AfterEach
  void checkLosers() throws Exception {
    String query =
        "SELECT md5(losing_row::text) FROM rowship.conflict WHERE state = 'open' AND kind = 'concurrent_edit' ORDER BY conflict_id";
    assertThat(cluster.queryStrings("depot-1", query))
        .hasSize(4)
        .isEqualTo(cluster.queryStrings("head", query));
  }

  @Test
  void hubRelaysCatchUpWhileItArrivesAndSurvivesInterruption() throws Exception {
    cluster.kill("hub-1", ProcessKind.AGENT);
    SnapshotFixtures.raiseLogStart(
        cluster,
        "INSERT INTO parcel SELECT i, sha512(int4send(i)) FROM generate_series(1, 120000) i");
    cluster.slowLink("hub-1", 0, 1);
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.waitUntilValue("depot-1", SHADOW_FILE.replace("scan", "parcel") + " IS NOT NULL", "t");
    cluster.kill("head", ProcessKind.AGENT);
    assertThat(cluster.queryLong("hub-1", "SELECT count(*) FROM parcel")).isZero();
    cluster.execute("hub-1", "INSERT INTO label VALUES (5, 'cut')");
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM label WHERE shelf = 5", 1);
    cluster.execute("depot-1", "DELETE FROM label WHERE shelf = 5");
    cluster.healLink("hub-1");
    cluster.start("head", ProcessKind.AGENT);
    cluster.waitUntilConverged();
  }

  @Test
  void keepsShadowWhileLinkIsDown() throws Exception {
    cluster.deleteDisk("depot-1");
    cluster.slowLink("depot-1", 5, 2);
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.waitUntilValue("depot-1", SHADOW_FILE + " IS NOT NULL", "t");
    long shadowFile = cluster.queryLong("depot-1", SHADOW_FILE);
    cluster.cutLink("depot-1");
    Waits.waitUntilAsserted(
        () ->
            assertThat(
                    cluster
                        .readAgentLog("depot-1")
                        .lines()
                        .filter(line -> line.contains("Link to")))
                .last()
                .asString()
                .contains("is down"));
    assertThat(cluster.queryStrings("depot-1", INDEXES))
        .isEqualTo(cluster.queryStrings("head", INDEXES));
    cluster.healLink("depot-1");
    cluster.waitUntilValue("depot-1", "SELECT has_rows FROM rowship.local_state", "t");
    assertThat(cluster.queryLong("depot-1", "SELECT pg_relation_filenode('scan')"))
        .isEqualTo(shadowFile);
    // COPY FROM fails while a table has row security.
    assertThat(cluster.queryLong("depot-1", POLICY_COUNT)).isZero();
    cluster.waitUntilConverged();
    for (String query :
        List.of(
            INDEXES,
            "SELECT sum(hashtext((id, batch, image, _origin, _origin_counter, _version, _edited_at)::text)) FROM scan",
            "SELECT (shelf, code, color, padded, raw, weight, doubled)::text FROM label ORDER BY 1",
            "SELECT (id, body, tags)::text FROM document ORDER BY 1")) {
      assertThat(cluster.queryStrings("depot-1", query))
          .isNotEmpty()
          .isEqualTo(cluster.queryStrings("head", query));
    }
    // The images of copied keys must equal those of captured ones.
    cluster.execute("depot-1", "UPDATE label SET color = 'red'; DELETE FROM scan WHERE id = 1");
    cluster.waitUntilValue("head", "SELECT count(*) FROM label WHERE color = 'red'", 2);
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryLong(
                "head", "SELECT count(*) FROM rowship.conflict WHERE kind = 'concurrent_edit'"))
        .isEqualTo(4);
  }

  @Test
  void refusesMvccSnapshotThatPrecedesFirstCopy() throws Exception {
    cluster.deleteDisk("depot-1");
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.start("depot-1", ProcessKind.BOTH);
    try (Connection exporter = cluster.connect("depot-1");
        Connection reader = cluster.connectAsAdmin("depot-1")) {
      Sql.execute(exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      // A superuser's transaction does not keep the policies. It counts as a dump, so the rows are
      // not frozen.
      Sql.execute(
          reader,
          "SET ROLE "
              + cluster.queryString("depot-1", "SELECT current_user")
              + "; SET search_path = public; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM pg_extension");
      cluster.start("hub-1", ProcessKind.AGENT);
      Waits.waitUntilAsserted(() -> cluster.execute("depot-1", "TABLE label"));
      cluster.waitUntilConverged();
      assertThatThrownBy(
              () ->
                  exporter
                      .unwrap(PGConnection.class)
                      .getCopyAPI()
                      .copyOut("COPY label TO STDOUT", new StringWriter()))
          .hasMessageContaining("first copy");
      Sql.execute(exporter, "ROLLBACK");
      cluster.waitUntilValue("depot-1", POLICY_COUNT, 0);
      try (Connection writer = cluster.connect("depot-1")) {
        writer
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY document (id) FROM STDIN", new StringReader("3\n"));
      }
      cluster.executeAsAdmin("depot-1", "ANALYZE public.label");
      assertThatThrownBy(() -> Sql.execute(reader, "TABLE label"))
          .hasMessageContaining("first copy");
    }
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM pg_statistic_ext", 0);
    cluster.waitUntilConverged();
  }

  @Test
  void superuserNeverReadsEmptyAndThenFullTable() throws Exception {
    cluster.deleteDisk("depot-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    List<Boolean> areReadsEqual = new ArrayList<>();
    String hasRows = "SELECT EXISTS (TABLE public.scan)";
    try (Connection reader = cluster.connectAsAdmin("depot-1")) {
      Waits.waitUntilAsserted(
          () -> {
            Sql.execute(
                reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT first_read");
            boolean wasFull = Sql.queryBoolean(reader, hasRows);
            Sql.execute(reader, "ROLLBACK TO first_read; SELECT pg_sleep(0.1)");
            areReadsEqual.add(Sql.queryBoolean(reader, hasRows) == wasFull);
            Sql.execute(reader, "COMMIT");
            assertThat(wasFull).isTrue();
          });
    }
    assertThat(areReadsEqual).containsOnly(true);
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexesUnobservedTableAfterInPlaceLoad(boolean hasCollision) throws Exception {
    if (hasCollision) {
      executeConcurrently(
          "INSERT INTO scan VALUES (-1, -1)", "UPDATE scan SET batch = -1 WHERE id = 40000");
    }
    cluster.waitUntilConverged();
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM rowship.outgoing_state", 0);
    cluster.deleteDisk("depot-1");
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.execute(
        "depot-1",
        """
        CREATE TABLE audit (shelf int);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (NEW.shelf); RETURN NULL; END';
        CREATE TRIGGER audit AFTER INSERT ON label FOR EACH ROW EXECUTE FUNCTION audit();
        ALTER TABLE label ENABLE REPLICA TRIGGER audit
        """);
    String file = "SELECT pg_relation_filenode('scan')";
    long emptyFile = cluster.queryLong("depot-1", file);
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot-1", "TABLE audit")).containsExactlyInAnyOrder("-3", "4");
    if (hasCollision) {
      cluster.execute(
          "head",
          "UPDATE scan SET batch = 0 WHERE id = 40000; INSERT INTO scan VALUES (-1, 0) ON CONFLICT DO NOTHING");
      cluster.waitUntilConverged();
    } else {
      assertThat(cluster.queryLong("depot-1", file)).isNotEqualTo(emptyFile);
    }
    assertThat(cluster.queryStrings("depot-1", INDEXES))
        .isEqualTo(cluster.queryStrings("head", INDEXES));
    cluster.execute("depot-1", "ALTER TABLE label DISABLE TRIGGER audit");
    for (String office : List.of("hub-1", "head")) {
      cluster.waitUntilValue(office, "SELECT count(*) FROM rowship.observing_neighbor", 0);
    }
  }

  @Test
  void announcesReplicaTriggerAlongWholePath() throws Exception {
    cluster.execute(
        "head",
        """
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER audit AFTER UPDATE ON document FOR EACH ROW EXECUTE FUNCTION audit();
        ALTER TABLE document ENABLE REPLICA TRIGGER audit
        """);
    String observers = "SELECT array_agg(peer_id) FROM rowship.observing_neighbor";
    cluster.waitUntilValue("depot-1", observers, "{2}");
    assertThat(cluster.queryString("hub-1", observers)).isEqualTo("{1}");
    cluster.execute("head", "ALTER TABLE document DISABLE TRIGGER audit");
    cluster.waitUntilValue("depot-1", observers, null);
  }

  private static void executeConcurrently(String headStatement, String hubStatement)
      throws SQLException {
    try (Connection head = cluster.connect("head");
        Connection hub = cluster.connect("hub-1")) {
      Sql.execute(head, "BEGIN; " + headStatement);
      Sql.execute(hub, hubStatement);
      Sql.execute(head, "COMMIT");
    }
  }
}

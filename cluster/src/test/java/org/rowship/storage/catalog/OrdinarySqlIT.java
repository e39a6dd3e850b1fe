package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.common.base.Splitter;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.rowship.cluster.process.Commands;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/**
 * Types, names and statements replicate exactly. The offices differ in type OIDs and column order.
 * ROWSHIP_OTHER_POSTGRES_BIN gives the hub another PostgreSQL version.
 */
final class OrdinarySqlIT {

  /** A type and two values on each line. */
  private static final List<List<String>> SAMPLES =
      """
      bool | t | f
      int2 | -32768 | 32767
      int4 | -2147483648 | 0
      int8 | 9223372036854775807 | -1
      float4 | -0 | 1.17549435e-38
      float8 | 0.30000000000000004 | NaN
      numeric | 1.5000 | -Infinity
      numeric(8,3) | 12345.678 | NaN
      money | -92233720368547758.08 | 0.01
      text | č\\ž'"{,} 😀 | NULL
      varchar(4) | ab | žžžž
      char(5) | ab | ž
      "char" | x | \\201
      name | Name | ž
      bytea | \\x00ff5c | \\x
      date | 0044-03-15 BC | infinity
      time | 24:00:00 | 01:02:03.000004
      timetz | 01:02:03+05:45 | 23:59:59.999999-12
      timestamp | 2020-02-03 04:05:06.000007 | -infinity
      timestamptz | 1890-02-03 04:05:06+00 | 294276-12-31 23:59:59+00
      interval | -1 year +2 days -00:00:03.5 | 25:00:00
      uuid | 00000000-0000-0000-0000-000000000001 | ffffffff-ffff-ffff-ffff-ffffffffffff
      json | {"b": 1,  "b": 1.0e2} | null
      jsonb | {"b": 1.50, "a": [null]} | null
      jsonpath | $.a[*] ? (@ > 1.50) | strict $."ž"
      xml | <?xml version="1.0" encoding="UTF-8"?><a>ž</a> | text <b/> more
      inet | 10.1.2.3/8 | ::1
      cidr | 10.0.0.0/8 | 2001:db8::/32
      macaddr | 08:00:2b:01:02:03 | ff:ff:ff:ff:ff:ff
      macaddr8 | 08:00:2b:01:02:03:04:05 | ff:ff:ff:ff:ff:ff:ff:ff
      bit(3) | 101 | 000
      varbit | 1 | 0000000001
      point | (0.1,0.30000000000000004) | (-0,1e300)
      line | {1,0.1,3} | {0,1,0}
      lseg | [(0,0.1),(1,1)] | [(1,1),(1,1)]
      box | (1,1),(0.1,0) | (0,0),(0,0)
      path | [(0,0),(0.1,1)] | ((0,0),(1,1))
      polygon | ((0,0),(0.1,1),(2,0)) | ((0,0))
      circle | <(0,0.1),2> | <(0,0),0>
      tsvector | 'a b':1A,2 ž | x
      tsquery | a & !b <2> c:* | ž
      pg_lsn | 16/B374D848 | 0/0
      pg_snapshot | 10:20:12,14 | 1:1:
      tid | (1,2) | (0,0)
      xid8 | 18446744073709551615 | 3
      regclass | public.line | pg_class
      int4range | [1,5) | empty
      numrange | (1.50,) | (,)
      daterange | [2020-02-03,2020-03-02) | empty
      tstzrange | ["2020-02-03 04:05:06+00",infinity] | empty
      tsmultirange | {["2020-02-03 04:05:06",)} | {}
      int4[] | [0:1][-1:0]={{1,NULL},{3,4}} | {}
      text[] | {"NULL",NULL,"","ž\\\\"} | {" "}
      float8[] | {0.30000000000000004,-0} | {Infinity}
      bytea[] | {"\\\\x00ff"} | {NULL}
      interval[] | {"-1 days +02:00:00"} | {"-1 years -2 mons"}
      timestamptz[] | {"2020-02-03 04:05:06+00"} | {}
      mood | žalosten | ok
      mood[] | {ok,žalosten} | {}
      weight | 1.50 | 0
      weight[] | {1.50} | {}
      reading | (2020-02-03,0.30000000000000004,"{ok}") | (,,)
      json | "\\u0000" | 1e999999
      reading[] | {"(2020-02-03,1,)"} | {NULL}
      """
          .lines()
          .map(Splitter.on(" | ")::splitToList)
          .toList();

  private static final String ODD_TABLE = "\"Obračun ?\".\"Rate %s \"\"Card\"\" {d} $1;\"";

  private static final String SCHEMA =
      """
      DO $$ BEGIN FOR n IN 1..rowship.next_key() >> 51 LOOP EXECUTE format('CREATE DOMAIN filler_%%s AS int', n); END LOOP; END $$;
      CREATE TYPE mood AS ENUM ('ok', 'žalosten');
      CREATE DOMAIN weight AS numeric(6,2) CHECK (VALUE >= 0);
      CREATE TYPE reading AS (day date, value float8, moods mood[]);
      CREATE TABLE sample (id int PRIMARY KEY, %s);
      DO $$ BEGIN IF rowship.next_key() >> 51 <> 1 THEN ALTER TABLE sample DROP c1, ADD c1 int2; END IF; END $$;
      CREATE SCHEMA "Obračun ?";
      CREATE TABLE %s ("key?" text, "t" uuid, "%%d'\\" int, "select" text, base int, PRIMARY KEY (t, "key?"));
      CREATE TABLE pair (a char(3), b numeric(5,2), c mood, d timestamptz, e inet, f money, PRIMARY KEY (f, a, b, c, d, e));
      CREATE TABLE shipment (id int PRIMARY KEY, amount int, doubled int GENERATED ALWAYS AS (amount * 2) STORED, touches int DEFAULT 0);
      CREATE TABLE line (id int PRIMARY KEY, shipment_id int REFERENCES shipment ON DELETE CASCADE ON UPDATE CASCADE DEFERRABLE);
      CREATE TABLE audit (id bigserial PRIMARY KEY, shipment_id int);
      CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN NEW.touches := NEW.touches + 1; INSERT INTO audit (shipment_id) VALUES (NEW.id); RETURN NEW; END $$;
      CREATE TRIGGER touch BEFORE UPDATE ON shipment FOR EACH ROW EXECUTE FUNCTION touch();
      CREATE TABLE scan (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
      CREATE TABLE scan_low PARTITION OF scan FOR VALUES FROM (0) TO (100);
      CREATE TABLE scan_high (note text, id int NOT NULL);
      ALTER TABLE scan ATTACH PARTITION scan_high DEFAULT;
      CREATE TABLE document (id text PRIMARY KEY, body bytea);
      ALTER TABLE document ALTER body SET STORAGE EXTERNAL;
      CREATE TABLE pgbench_branches (bid int PRIMARY KEY, bbalance int, filler char(88));
      CREATE TABLE pgbench_tellers (tid int PRIMARY KEY, bid int REFERENCES pgbench_branches, tbalance int, filler char(84));
      CREATE TABLE pgbench_accounts (aid int PRIMARY KEY, bid int REFERENCES pgbench_branches, abalance int, filler char(84));
      CREATE TABLE pgbench_history (tid int, bid int, aid int REFERENCES pgbench_accounts, delta int, mtime timestamp, filler char(22));
      """
          .formatted(
              IntStream.range(0, SAMPLES.size())
                  .mapToObj(index -> "c" + index + " " + SAMPLES.get(index).get(0))
                  .collect(Collectors.joining(", ")),
              ODD_TABLE);

  private static final String ODD_SETTINGS =
      """
      SET DateStyle = 'SQL, DMY'; SET IntervalStyle = sql_standard; SET TimeZone = 'Asia/Kathmandu'; SET extra_float_digits = -5;
      SET bytea_output = escape; SET array_nulls = off; SET xmloption = document; SET quote_all_identifiers = on;
      SET standard_conforming_strings = off; SET search_path = ''; SET client_encoding = LATIN1;
      """;

  @RegisterExtension static final TestCluster cluster = createCluster();

  private static TestCluster createCluster() {
    String tables =
        Splitter.on(' ')
            .splitToStream(
                "sample pair shipment line audit scan document pgbench_branches pgbench_tellers pgbench_accounts")
            .collect(Collectors.joining(": {}\n", "'" + ODD_TABLE + "': {}\n", ": {}"));
    return new TestCluster(TestCluster.CHAIN, tables, SCHEMA)
        .withOtherPostgres("hub-1")
        .withSeed(
            getSampleInsert(1)
                + """
                    INSERT INTO pgbench_branches VALUES (1, 0); INSERT INTO pgbench_tellers SELECT n, 1, 0 FROM generate_series(1, 10) n;
                    INSERT INTO pgbench_accounts SELECT n, 1, 0, '' FROM generate_series(1, 100000) n;
                    """);
  }

  /** Inserts both sample rows and a row of nulls. */
  private static String getSampleInsert(int firstId) {
    String columns =
        IntStream.range(0, SAMPLES.size())
            .mapToObj(index -> "c" + index)
            .collect(Collectors.joining(", "));
    StringBuilder script = new StringBuilder("INSERT INTO sample (id) VALUES (" + firstId + ");");
    for (int row = 1; row <= 2; row++) {
      int index = row;
      String values =
          SAMPLES.stream()
              .map(sample -> Sql.quoteLiteral(sample.get(index)))
              .collect(Collectors.joining(", "));
      script.append(
          "INSERT INTO sample (id, %s) VALUES (%d, %s);".formatted(columns, firstId + row, values));
    }
    return script.toString();
  }

  @Test
  void replicatesEveryTypeWhateverTheClientsSettings() throws Exception {
    assertThat(cluster.queryString("head", "SELECT 'mood'::regtype::oid"))
        .isNotEqualTo(cluster.queryString("depot-1", "SELECT 'mood'::regtype::oid"));
    int firstId = 10;
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(office, getSampleInsert(firstId));
      // JDBC insists on its own DateStyle and encoding.
      Path script =
          Files.writeString(
              cluster.getDirectory().resolve("odd.sql"),
              ODD_SETTINGS + "UPDATE public.sample SET id = id + 3 WHERE id >= " + firstId);
      cluster.getOffice(office).getServer().runScript("the update", script);
      firstId += 10;
    }
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(
              cluster.queryLong(
                  office, "SELECT count(DISTINCT " + getSampleText() + ") FROM sample"))
          .isEqualTo(3);
      assertThat(cluster.queryString(office, "SELECT c25::text FROM sample WHERE id = 14"))
          .isEqualTo(SAMPLES.get(25).get(1));
    }
  }

  @Test
  void restoresEveryTypeFromTheConflictLog() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", getSampleInsert(-10));
    List<String> expected = cluster.queryStrings("depot-1", getSampleQuery());
    cluster.execute("head", "INSERT INTO sample (id, c2) VALUES (-10, 1), (-9, 1), (-8, 1)");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot-1", getSampleQuery())).isNotEqualTo(expected);
    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE table_name ~ 'sample'");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot-1", getSampleQuery())).isEqualTo(expected);
    assertThat(
            cluster.queryLong(
                "head",
                "SELECT count(winning_row) FROM rowship.conflict WHERE table_name ~ 'sample'"))
        .isEqualTo(3);
    cluster.execute("head", "DELETE FROM sample WHERE id < 0");
    cluster.waitUntilConverged();
  }

  private static String getSampleQuery() {
    return "SELECT " + getSampleText() + " FROM sample WHERE id < 0 ORDER BY id";
  }

  private static String getSampleText() {
    return IntStream.range(0, SAMPLES.size())
        .mapToObj(index -> "c" + index)
        .collect(Collectors.joining(", ", "(", ")::text"));
  }

  @Test
  void replicatesBetweenMajorVersions() throws SQLException {

    String query = "SELECT current_setting('server_version_num')::int / 10000";
    assumeFalse(
        cluster.queryString("hub-1", query).equals(cluster.queryString("head", query)),
        "ROWSHIP_OTHER_POSTGRES_BIN does not name another major version");
    cluster.execute("hub-1", "INSERT INTO document VALUES ('from hub')");
    cluster.execute("head", "INSERT INTO document VALUES ('from head')");
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM document WHERE id LIKE 'from %'", 2);
    cluster.waitUntilConverged();
  }

  @Test
  void replicatesQuotedNamesAndKeyOnlyTablesWithConflicts() throws Exception {
    cluster.cutLink("depot-1");
    for (String office : List.of("head", "depot-1")) {
      cluster.execute(
          office,
          "INSERT INTO "
              + ODD_TABLE
              + " VALUES ('ž?', md5('a')::uuid, 1, '"
              + office
              + "'), ('"
              + office
              + "', md5('b')::uuid, 2, NULL);"
              + "UPDATE "
              + ODD_TABLE
              + " SET base = 3; DELETE FROM "
              + ODD_TABLE
              + " WHERE \"key?\" = 'head'");
    }
    cluster.execute(
        "head", "INSERT INTO pair VALUES ('a', 1.5, 'ok', '2020-01-01 01:00+01', '10.0.0.1', 1)");
    cluster.execute(
        "depot-1",
        "INSERT INTO pair VALUES ('a  ', 1.500, 'ok', '2020-01-01 00:00+00', '10.0.0.1/32', 1.00)");
    // Two equal inserts would be resolved without an operator.
    cluster.execute("head", "SET rowship.force_edit = on; UPDATE pair SET c = c");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    String openConflicts =
        " FROM rowship.conflict WHERE state = 'open' AND table_name ~ 'Rate|pair'";
    assertThat(cluster.queryLong("hub-1", "SELECT count(winning_row)" + openConflicts))
        .isEqualTo(2);
    cluster.execute(
        "hub-1",
        "SELECT rowship.resolve_conflict(conflict_id, 'loser')"
            + openConflicts
            + "; UPDATE pair SET c = 'žalosten'");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", "SELECT c FROM pair")).containsExactly("žalosten");
    cluster.runCommand("verify").assertSuccess();
  }

  @Test
  void replicatesTheEffectsOfStatementsTriggersAndCascades() throws Exception {
    try (Connection connection = cluster.connect("depot-1")) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY shipment (id, amount) FROM STDIN", new StringReader("1\t10\n2\t20\n3\t30\n"));
      for (String statement :
          List.of(
              "BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO line VALUES (1, 1), (2, 2), (4, 4); INSERT INTO shipment VALUES (4, 40); COMMIT",
              "INSERT INTO shipment VALUES (3, 31), (5, 50) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount",
              """
              MERGE INTO shipment s USING (VALUES (2, 0), (5, 51), (6, 60)) v (id, amount) ON s.id = v.id
              WHEN MATCHED AND v.amount = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = v.amount
              WHEN NOT MATCHED THEN INSERT (id, amount) VALUES (v.id, v.amount)""",
              "UPDATE shipment SET id = 7 WHERE id = 1",
              "BEGIN; SAVEPOINT s; DELETE FROM shipment; ROLLBACK TO s; INSERT INTO shipment VALUES (8, 80); PREPARE TRANSACTION 'kept'",
              "BEGIN; INSERT INTO shipment VALUES (9, 90); PREPARE TRANSACTION 'dropped'",
              "ROLLBACK PREPARED 'dropped'",
              "COMMIT PREPARED 'kept'")) {
        Sql.execute(connection, statement);
      }
    }
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT concat_ws(' ', s.id, doubled, touches, l.id) FROM shipment s LEFT JOIN line l ON shipment_id = s.id ORDER BY s.id"))
        .containsExactly("3 62 1", "4 80 0 4", "5 102 1", "6 120 0", "7 20 1 1", "8 160 0");
    assertThat(cluster.queryStrings("head", "SELECT shipment_id FROM audit ORDER BY id"))
        .containsExactly("3", "5", "7");
  }

  @Test
  void replicatesRowsThatMoveBetweenPartitions() throws SQLException {
    cluster.execute(
        "hub-1",
        "INSERT INTO scan VALUES (1, 'moved'), (2, 'gone'); INSERT INTO scan_high (id, note) VALUES (200, 'direct')");
    cluster.waitUntilConverged();
    cluster.execute(
        "depot-1",
        "UPDATE scan SET id = 101 WHERE id = 1; DELETE FROM scan_low WHERE id = 2; UPDATE scan_high SET note = note || '!'");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", "SELECT id || note FROM scan ORDER BY id"))
        .containsExactly("101moved!", "200direct!");
  }

  @Test
  void replicatesTheLargestRowsWithinTheAgentsHeap() throws Exception {
    String insert =
        "INSERT INTO document SELECT '%s', string_agg(sha512(('%1$s' || n)::bytea), '') FROM generate_series(1, %d) n;";
    int blockCount = Change.MAX_IMAGE_BYTES / 64;
    assertThatThrownBy(() -> cluster.execute("head", insert.formatted("too large", blockCount)))
        .hasMessageContaining("replicates at most");
    String bulkInsert =
        "INSERT INTO document VALUES ('a', ''), ('b', repeat('x', %s)::bytea), ('c', '')";
    assertThatThrownBy(() -> cluster.execute("head", bulkInsert.formatted(Change.MAX_IMAGE_BYTES)))
        .hasMessageContaining("replicates at most");
    assertThatThrownBy(
            () -> cluster.execute("head", "INSERT INTO document VALUES (repeat('k', 3000))"))
        .hasMessageContaining("replicates at most");
    cluster.cutLink("depot-1");
    for (String office : List.of("head", "depot-1")) {
      cluster.execute(office, insert.formatted("contended", blockCount - 1));
    }
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryLong(
                "depot-1", "SELECT count(*) FROM rowship.conflict WHERE table_name ~ 'document'"))
        .isEqualTo(1);
    cluster.execute("head", "DELETE FROM document");
    cluster.waitUntilConverged();
  }

  @Test
  void replicatesPgbench() throws Exception {
    var server = cluster.getOffice("depot-1").getServer();
    Commands.runCommand(
        server.installation().getProgram("pgbench"),
        "--client=4",
        "--transactions=50",
        "--protocol=prepared",
        "--random-seed=25",
        server.getApplicationUrl());
    cluster.waitUntilConverged();
    // An update with a delta of 0 changes no value, so it creates no version.
    long unchangedCount =
        cluster.queryLong("depot-1", "SELECT count(*) FROM pgbench_history WHERE delta = 0");
    assertThat(cluster.queryLong("head", "SELECT _version FROM pgbench_branches"))
        .isEqualTo(201 - unchangedCount);
    assertThat(cluster.queryLong("head", "SELECT sum(abalance) FROM pgbench_accounts"))
        .isEqualTo(cluster.queryLong("depot-1", "SELECT sum(delta) FROM pgbench_history"));
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "ROWSHIP_SLOW_TESTS", matches = "1")
  void showsAMillionRowTransactionAllAtOnce() throws SQLException {
    cluster.execute(
        "depot-1", "INSERT INTO scan SELECT n, md5(n::text) FROM generate_series(1001, 1001000) n");
    cluster.waitUntilValue("head", "SELECT EXISTS (SELECT FROM scan WHERE id = 1001)", "t");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM scan WHERE id > 1000"))
        .isEqualTo(1_000_000);
    cluster.execute("head", "DELETE FROM scan WHERE id > 1000");
    cluster.waitUntilConverged();
  }
}

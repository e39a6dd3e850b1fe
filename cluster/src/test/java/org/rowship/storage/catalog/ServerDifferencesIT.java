package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.testing.TestCluster;

/** Offices whose servers have other versions, locales or definitions. */
class ServerDifferencesIT {
  private static final String SCHEMA =
      """
      SET search_path = public;
      CREATE TYPE size AS ENUM ('small', 'large');
      CREATE DOMAIN weight AS int CHECK (VALUE > 0);
      CREATE TYPE load AS (size size, weight weight);
      CREATE FUNCTION fold_case(name text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(name)';
      CREATE FUNCTION normalize_name(name text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT public.fold_case(name)';
      CREATE TABLE city (id int PRIMARY KEY, name text, loads load[], zone varchar(5) CHECK (zone IN ('a', 'b')),
        rank int CHECK (rank BETWEEN 1 AND 5 AND rank <> 3), code int UNIQUE, parent int REFERENCES city);
      CREATE UNIQUE INDEX ON city (normalize_name(name));
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub: {id: 2, parent: head}",
              "lease: {}",
              "CREATE TABLE lease (id int PRIMARY KEY, duration interval, pauses interval[])")
          .withOtherPostgres("hub");

  private static SchemaDescription describeSchema(String office, String locale, String script)
      throws Exception {
    cluster.executeAsAdmin(office, "DROP DATABASE IF EXISTS described");
    cluster.executeAsAdmin(
        office, "CREATE DATABASE described TEMPLATE template0 LC_CTYPE '" + locale + "'");
    String url = cluster.getOffice(office).getServer().getAdminUrl();
    try (Connection connection =
        new Database(url.substring(0, url.lastIndexOf('/')) + "/described").connect()) {
      Sql.execute(connection, script + "SET search_path = pg_catalog");
      return SchemaDescription.read(connection, List.of("public.city"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      C.UTF-8 | rank int | rank bigint | column public.city.rank is bigint at hub, but integer at head
      C.UTF-8 | 'large' | 'huge' | type public.size
      C.UTF-8 | VALUE > 0 | VALUE > 1 | constraint weight_check
      C.UTF-8 | lower(name) | upper(name) | function public.fold_case(text)
      C.UTF-8 | code int UNIQUE | code int | city_code_key of public.city is missing at hub
      C.UTF-8 | int REFERENCES city | int | city_parent_fkey
      C.UTF-8 | varchar(5) | varchar(5) COLLATE ucs_basic | column public.city.zone
      C | id | id | LC_CTYPE C,
      """)
  void namesEachSchemaDifference(
      String locale, String original, String replacement, String expected) throws Exception {
    assertThat(
            describeSchema("hub", locale, SCHEMA.replace(original, replacement))
                .findDifferences("hub", describeSchema("head", "C.UTF-8", SCHEMA), "head"))
        .isNotEmpty()
        .allSatisfy(difference -> assertThat(difference).contains(expected));
  }

  @Test
  void acceptsConstraintsAsADumpWritesThem() throws Exception {
    String dumped =
        SCHEMA
            .replace(
                "zone IN ('a', 'b')",
                "((zone)::text = ANY ((ARRAY['a'::character varying, 'b'::character varying])::text[]))")
            .replace("rank BETWEEN 1 AND 5", "((rank >= 1) AND (rank <= 5))");
    assertThat(describeSchema("hub", "C.utf8", dumped))
        .isEqualTo(describeSchema("head", "C.UTF-8", SCHEMA));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.00",
        "5.00",
        "-0.00001",
        "'NaN'::numeric",
        "0::int8",
        "100000000::int8",
        "-10000000001",
        "'-9223372036854775808'::int8"
      })
  void convertsNumbersToTheBytesOfTheServer(String value) throws Exception {
    SchemaVersionStep step =
        new SchemaVersionStep(
            2,
            1,
            2,
            List.of(new SchemaVersionStep.Source(0, null, WireType.NUMERIC, 9)),
            Map.of(),
            List.of(),
            null);
    try (Connection connection = cluster.connect("head")) {
      Sql.forEachRow(
          connection,
          "SELECT record_send(ROW(%1$s)), record_send(ROW((%1$s)::numeric(30, 9)))"
              .formatted(value),
          row -> {
            Change change =
                new Change(
                    new RowKey(2, new byte[0]),
                    1,
                    row.getBytes(1),
                    new Stamp(ChangeId.NONE, 1, 0, 0, 0),
                    ChangeId.NONE);
            assertThat(step.convertChange(change).values()).isEqualTo(row.getBytes(2));
          });
    }
  }

  @Test
  void reportsAnInfiniteIntervalInsteadOfStoringAnotherValue() throws Exception {
    assumeTrue(
        cluster.queryLong("head", "SHOW server_version_num") < 170000
            && cluster.queryLong("hub", "SHOW server_version_num") >= 170000);
    cluster.execute("hub", "INSERT INTO lease VALUES (1, '-infinity')");
    cluster.waitUntilValue(
        "head",
        "SELECT count(*) > 0 FROM rowship.status_problem WHERE message LIKE '%infinite interval%'",
        "t");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM lease")).isZero();
  }

  @Test
  void refusesTheFiniteIntervalsThatLaterVersionsReadAsInfinite() throws Exception {
    assumeTrue(cluster.queryLong("head", "SHOW server_version_num") < 170000);
    String largest = "interval '178956970 years 7 mons 2147483647 days 2562047788:00:54.775807'";
    for (String values :
        List.of(largest + ", NULL", "NULL, ARRAY[-" + largest + " - '1 mon 1 day 1 us']")) {
      assertThatThrownBy(
              () -> cluster.execute("head", "INSERT INTO lease VALUES (2, " + values + ")"))
          .hasMessageContaining("reads as infinite");
    }
    cluster.execute(
        "head", "BEGIN; INSERT INTO lease VALUES (2, " + largest + " - '1 us'); ROLLBACK");
  }

  @Test
  void reportsARowWhosePeriodIsOnlyPartlyCovered() throws Exception {
    assumeTrue(cluster.queryLong("hub", "SHOW server_version_num") >= 180000);
    try (TestCluster network =
        new TestCluster(
                "head: {id: 1}\nhub: {id: 2, parent: head}",
                "contract: {}\nbooking: {}",
                """
        CREATE TABLE contract (id int PRIMARY KEY, number int4range, days int4range, UNIQUE (number, days WITHOUT OVERLAPS));
        CREATE TABLE booking (id int PRIMARY KEY CHECK (id < 0) NOT ENFORCED, number int4range, days int4range,
          FOREIGN KEY (number, PERIOD days) REFERENCES contract (number, PERIOD days))
        """)
            .withSeed("INSERT INTO contract VALUES (1, '[1,2)', '[0,10)'), (2, '[1,2)', '[10,30)')")
            .withOtherPostgres("head")
            .withOtherPostgres("hub")
            .start()) {
      network.cutLink("hub");
      network.execute(
          "hub", "INSERT INTO booking VALUES (1, '[1,2)', '[5,15)'), (2, '[1,2)', '[5,25)')");
      network.execute("head", "UPDATE contract SET days = '[10,20)' WHERE id = 2");
      network.healLink("hub");
      network.waitUntilConverged();
      for (String office : network.getOfficeNames()) {
        network.waitUntilValue(
            office,
            "SELECT kind || ' ' || (row_key ->> 'id') FROM rowship.conflict",
            "foreign_key_violation 2");
      }
    }
  }
}

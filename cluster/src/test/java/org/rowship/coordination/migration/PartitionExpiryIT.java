package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.core.change.RowKey;
import org.rowship.core.expiry.ExpiredKeys;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** {@code rowship partition expire}. Each test has its own table. */
final class PartitionExpiryIT {
  private static final String SCHEMA =
      """
      CREATE TABLE site (id int PRIMARY KEY);
      CREATE TABLE scan (id int, day date, body text, site_id int DEFAULT 1 REFERENCES site, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
      CREATE TABLE scan_01 PARTITION OF scan FOR VALUES FROM ('2026-01-01') TO ('2026-02-01');
      CREATE TABLE scan_02 PARTITION OF scan FOR VALUES FROM ('2026-02-01') TO ('2026-03-01');
      CREATE TABLE scan_other PARTITION OF scan DEFAULT;
      CREATE TABLE scan_note (id int PRIMARY KEY, scan_id int, day date, FOREIGN KEY (scan_id, day) REFERENCES scan ON DELETE CASCADE);
      CREATE TABLE event (id int PRIMARY KEY, body text) PARTITION BY RANGE (id);
      CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (MINVALUE) TO (100);
      CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (100) TO (200);
      CREATE TABLE event_2 PARTITION OF event FOR VALUES FROM (200) TO (300);
      CREATE TABLE event_3 PARTITION OF event FOR VALUES FROM (300) TO (400);
      CREATE TABLE parcel (zone text, id int, body text, PRIMARY KEY (zone, id)) PARTITION BY LIST (zone);
      CREATE TABLE parcel_a PARTITION OF parcel FOR VALUES IN ('a', 'it''s, (b)') PARTITION BY RANGE (id);
      CREATE TABLE "Parcel a1" PARTITION OF parcel_a FOR VALUES FROM (0) TO (10);
      CREATE TABLE parcel_a2 PARTITION OF parcel_a FOR VALUES FROM (10) TO (20);
      CREATE TABLE parcel_c PARTITION OF parcel FOR VALUES IN ('c');
      CREATE TABLE parcel_d PARTITION OF parcel FOR VALUES IN ('d');
      CREATE TABLE price (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
      CREATE TABLE price_0 PARTITION OF price FOR VALUES FROM (0) TO (10);
      CREATE TABLE price_1 PARTITION OF price FOR VALUES FROM (10) TO (20);
      CREATE TABLE tag (name text COLLATE "en-x-icu", id int, PRIMARY KEY (name, id)) PARTITION BY RANGE (name);
      CREATE TABLE tag_a PARTITION OF tag FOR VALUES FROM ('a') TO ('b');
      CREATE TABLE tag_other PARTITION OF tag DEFAULT;
      CREATE TABLE sample (id bigint, amount numeric(12, 3), code text COLLATE "C", taken_at timestamptz, device uuid,
        PRIMARY KEY (id, amount, code, taken_at, device));
      """;

  private static final String LATE_EDITS =
      "SELECT DISTINCT concat_ws(' ', office, row_key ->> 'id', coalesce(row_values ->> 'body', 'deleted')) FROM rowship.discarded_value WHERE table_name = ?";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN + "depot-2: {id: 4, parent: hub-1, subscription: [a]}",
              "site: {}\nscan: {}\nscan_note: {}\nevent: {}\nparcel: {scope: [zone]}\nprice: {token: true}\ntag: {}\nsample: {}",
              SCHEMA)
          .withOtherPostgres("depot-1")
          .withForcedThinLinks()
          .withSeed(
              """
              INSERT INTO site VALUES (1), (2);
              INSERT INTO scan (id, day, body, site_id) SELECT id, '2026-01-15', 'seed', 2 FROM generate_series(1, 100) id;
              INSERT INTO scan (id, day, body) SELECT id, '2026-02-15', 'seed' FROM generate_series(101, 110) id;
              INSERT INTO event (id, body) SELECT id, 'seed' FROM generate_series(0, 399) id;
              INSERT INTO parcel (zone, id, body) SELECT zone, id, 'seed' FROM unnest(ARRAY['a', 'it''s, (b)', 'c']) zone, generate_series(0, 15) id;
              INSERT INTO price (id, amount) VALUES (1, 1), (11, 1);
              """);

  @Test
  void keepsTheLateEditsOfAnOfflineOffice() throws Exception {
    cluster.execute(
        "head",
        "DELETE FROM scan WHERE id IN (99, 110); INSERT INTO scan_note VALUES (1, 1, '2026-01-15')");
    cluster.execute("head", "CREATE VIEW january AS SELECT id FROM scan_01");
    CommandResult refusal =
        expirePartition("scan_01", "--dry-run", "--json").assertFailure("view public.january uses");
    JsonNode preview = refusal.assertFailure("1 rows of public.scan_note").parseJson();
    assertThat(preview.get("row_count").asInt()).isEqualTo(99);
    cluster.execute("head", "DROP VIEW january; DELETE FROM scan_note");
    assertThat(expirePartition("scan_01", "--dry-run").assertSuccess().stdout())
        .contains("99 rows");
    cluster.waitUntilConverged();
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE scan SET body = 'loser' WHERE id = 6");
    cluster.execute("head", "UPDATE scan SET body = 'winner' WHERE id = 6");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    cluster.cutLink("depot-1");
    cluster.execute(
        "depot-1",
        """
        INSERT INTO scan (id, day, body) VALUES (200, '2026-01-31', 'inserted'), (201, '2026-02-01', 'live');
        UPDATE scan SET body = 'updated' WHERE id = 2;
        DELETE FROM scan WHERE id = 3;
        UPDATE scan SET day = '2026-02-02', body = 'moved out', site_id = 1 WHERE id = 4;
        UPDATE scan SET day = '2026-01-02', body = 'moved in' WHERE id = 101;
        INSERT INTO scan_note (id, scan_id, day) VALUES (2, 5, '2026-01-15');
        """);

    expirePartition("scan_01", "--keep-at", "head").assertSuccess();
    cluster.applyMigration("ALTER TABLE scan RENAME day TO scan_day").assertSuccess();
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();

    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, LATE_EDITS, "public.scan"))
          .containsExactlyInAnyOrder(
              "depot-1 200 inserted",
              "depot-1 2 updated",
              "depot-1 3 deleted",
              "depot-1 4 deleted",
              "depot-1 101 moved in",
              "depot-1 6 loser");
      assertThat(
              cluster.queryStrings(
                  office, "SELECT body FROM scan WHERE id NOT BETWEEN 102 AND 109"))
          .containsExactlyInAnyOrder("live", "moved out");
      assertThat(cluster.queryString(office, "SELECT to_regclass('scan_01') IS NOT NULL"))
          .isEqualTo(office.equals("head") ? "t" : "f");
      assertThatThrownBy(
              () ->
                  cluster.execute(
                      office, "INSERT INTO scan (id, scan_day) VALUES (1, '2026-01-01')"))
          .hasMessageContaining("partition_has_expired");
      assertThat(countTombstones(office, "scan")).isEqualTo(2);
      cluster.waitUntilValue(
          office,
          "SELECT string_agg(table_name || ' ' || kind, ',') FROM rowship.conflict WHERE state = 'open'",
          "scan_note foreign_key_violation");
    }
    assertThat(cluster.queryString("head", "SELECT t::text FROM scan_01 t WHERE id = 6"))
        .isEqualTo("(6,2026-01-15,winner,2)");
    cluster.execute(
        "head",
        "DELETE FROM site WHERE id = 2; DELETE FROM scan_01 WHERE id = 1; DELETE FROM scan_note");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM scan_01")).isEqualTo(98);
    assertVerified();
  }

  @Test
  void restoredAndRebuiltOfficesDoNotBringTheRowsBack() throws Exception {
    Backups backups = new Backups(cluster, "hub-1");
    Path backup = backups.createBaseBackup();
    cluster.execute("depot-1", "UPDATE event SET body = 'later' WHERE id = 1");
    cluster.waitUntilConverged();
    for (String name : List.of("event_0", "event_2", "event_1")) {
      expirePartition(name).assertSuccess();
    }
    cluster.waitUntilConverged();

    backups.restoreBaseBackup(backup);
    cluster.start("hub-1", ProcessKind.DATABASE);
    cluster.execute("hub-1", "UPDATE event SET body = 'restored' WHERE id IN (150, 350)");
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    cluster.deleteDisk("depot-1");
    cluster.start("depot-1", ProcessKind.DATABASE);
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilConverged();

    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "SELECT relid::text FROM pg_partition_tree('event')"))
          .containsExactlyInAnyOrder("event", "event_3", "event_expired");
      assertThat(cluster.queryLong(office, "SELECT min(id) FROM event")).isEqualTo(300);
      assertThat(cluster.queryStrings(office, LATE_EDITS, "public.event"))
          .containsExactly("hub-1 150 restored");
      assertThatThrownBy(() -> cluster.execute(office, "UPDATE event SET id = -5 WHERE id = 300"))
          .hasMessageContaining("partition_has_expired");
    }
    String dropCheck = "ALTER TABLE event_expired DROP CONSTRAINT partition_has_expired";
    assertThatThrownBy(() -> cluster.execute("depot-1", dropCheck))
        .hasMessageContaining("would change");
    cluster.applyMigration(dropCheck).assertFailure("the constraint partition_has_expired");
    expirePartition("event_expired").assertFailure("already expired");
    assertVerified();
  }

  @Test
  void expiresSubpartitionsAndListsAtAPartialOffice() throws Exception {
    cluster.cutLink("depot-2");
    cluster.execute("depot-2", "UPDATE parcel SET body = 'late' WHERE id IN (1, 11)");
    expirePartition("parcel_a", "--keep-at", "depot-2").assertFailure("partial office");
    expirePartition("\"Parcel a1\"").assertSuccess();
    cluster.healLink("depot-2");
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM parcel")).isEqualTo(6 + 6 + 16);
    assertThat(cluster.queryStrings("head", LATE_EDITS, "public.parcel"))
        .containsExactly("depot-2 1 late");

    expirePartition("parcel_a", "--keep-at", "hub-1").assertSuccess();
    expirePartition("parcel_d").assertSuccess();

    assertVerified();
    assertThat(cluster.queryStrings("depot-1", "SELECT DISTINCT zone FROM parcel"))
        .containsExactly("c");
    assertThat(
            cluster.queryStrings("depot-2", "SELECT relid::text FROM pg_partition_tree('parcel')"))
        .containsExactlyInAnyOrder("parcel", "parcel_c", "parcel_expired");
    assertThat(cluster.queryLong("depot-2", "SELECT count(*) FROM parcel")).isZero();
    assertThat(cluster.queryLong("hub-1", "SELECT count(*) FROM parcel_a")).isEqualTo(12);
    cluster.execute("hub-1", "UPDATE parcel_a2 SET body = 'local'; DROP TABLE parcel_a");
  }

  @Test
  void endsTheTokensOfExpiredKeys() throws Exception {
    String acquire = "CALL rowship.acquire_token('price', '{\"id\": %d}', '%s')";
    for (int id : List.of(1, 2)) {
      cluster.execute("depot-1", acquire.formatted(id, "2 min"));
    }

    expirePartition("price_0").assertSuccess();
    cluster.waitUntilConverged();

    assertThatThrownBy(() -> cluster.execute("hub-1", acquire.formatted(3, "1 s")))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("RS002"));
    cluster.execute("hub-1", acquire.formatted(11, "2 min"));
    cluster.execute("hub-1", "UPDATE price SET amount = 2");
    assertVerified();
    for (String office : cluster.getOfficeNames()) {
      assertThat(countTombstones(office, "price")).isZero();
    }
  }

  @Test
  void refusesWhatCannotExpire() throws Exception {
    expirePartition("tag_other").assertFailure("default or hash partition");
    expirePartition("tag_a").assertFailure("text with the collation \"C\"");
    expirePartition("tag").assertFailure("is not a partition");
    expirePartition("tag_b").assertFailure("does not exist");
    expirePartition("event_3", "--keep-at", "nowhere").assertFailure("no active office");
    assertThatThrownBy(() -> cluster.execute("head", "DROP TABLE tag_a"))
        .hasMessageContaining("A partition cannot be dropped or detached");
    cluster
        .applyMigration("DROP TABLE tag_a")
        .assertFailure("it changes or drops the partition public.tag_a");
  }

  /** The temporary table has the key of {@code sample}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          RANGE (id) | FROM (-300) TO (256)
          RANGE (amount) | FROM (-10000.5) TO (0.25)
          RANGE (amount) | FROM (0) TO ('NaN')
          RANGE (code) | FROM ('B') TO ('é')
          RANGE (taken_at) | FROM ('-infinity') TO ('2000-01-01 02:00+01')
          RANGE (device) | FROM ('40000000-0000-0000-0000-000000000000') TO ('c0000000-0000-0000-0000-000000000000')
          RANGE (code, id) | FROM ('B', 0) TO ('a', MAXVALUE)
          RANGE (id, amount) | FROM (0, MINVALUE) TO (256, 0.25)
          LIST (amount) | IN (0.25, -10000.5, NULL)
          LIST (code) | IN ('', 'é', '?''\\')
          """)
  void recognizesTheKeysThatPostgresRoutesToAPartition(String partitionKey, String bound)
      throws Exception {
    try (Connection connection =
        OfficeDirectory.open(cluster.getOffice("head").getDirectory()).getDatabase().connect()) {
      SchemaVersion table =
          CatalogReader.readCatalog(connection).getUserTable("public.sample").schemaVersion();
      Sql.execute(
          connection,
          """
          CREATE TEMP TABLE routed (id bigint, amount numeric(12, 3), code text COLLATE "C", taken_at timestamptz, device uuid) PARTITION BY %s;
          CREATE TEMP TABLE inside PARTITION OF routed FOR VALUES %s;
          CREATE TEMP TABLE outside PARTITION OF routed DEFAULT;
          INSERT INTO routed SELECT *, md5(concat(id, amount))::uuid FROM unnest('{-301,-300,-1,0,255,256,9999999999}'::int8[]) id,
            unnest('{-10001,-10000.5,-10000,-0.001,0,0.001,0.25,0.251,10000,NaN}'::numeric[]) amount,
            unnest(ARRAY['', 'A', 'B', 'Ba', 'a', 'z', 'é', '?''\\']) code,
            unnest('{-infinity,1999-12-31 23:59:59Z,2000-01-01 01:00Z,infinity}'::timestamptz[]) taken_at
          """
              .formatted(partitionKey, bound));
      ExpiredKeys keys =
          new ExpiredKeys(
              1, List.of(new PartitionBounds(connection, table).readBounds("pg_temp.inside")));
      List<List<Boolean>> results =
          Sql.query(
              connection,
              "SELECT %s, tableoid = 'inside'::regclass FROM routed t"
                  .formatted(table.getKeyImage("t")),
              row ->
                  List.of(
                      keys.containsKey(new RowKey(table.tableId(), row.getBytes(1))),
                      row.getBoolean(2)));
      assertThat(results).containsOnly(List.of(true, true), List.of(false, false));
    }
  }

  private static CommandResult expirePartition(String... arguments) throws IOException {
    return cluster.runCommand(
        ObjectArrays.concat(new String[] {"partition", "expire"}, arguments, String.class));
  }

  private static void assertVerified() throws IOException {
    cluster.runCommand("wait").assertSuccess();
    cluster.waitUntilConverged();
    cluster.runCommand("verify").assertSuccess();
  }

  private static long countTombstones(String office, String table) throws SQLException {
    try (Connection connection = cluster.connectAsAdmin(office)) {
      return Sql.queryLong(
          connection,
          "SELECT count(*) FROM rowship.tombstone_"
              + Sql.queryInt(
                  connection,
                  "SELECT table_id FROM rowship.replicated_table WHERE relation = ?::regclass",
                  table));
    }
  }
}

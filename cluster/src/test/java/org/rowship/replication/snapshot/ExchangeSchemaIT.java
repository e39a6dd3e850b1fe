package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** Real schemas take the table exchange, and observed tables do not. */
class ExchangeSchemaIT {
  private static final String SCHEMA =
      """
      CREATE TABLE customer (id int PRIMARY KEY, obsolete point, email text, login text UNIQUE DEFERRABLE, photo bytea,
        tags text[], email_length int GENERATED ALWAYS AS (length(email)) STORED, CHECK (id > 0)) WITH (fillfactor = 90);
      ALTER TABLE customer DROP obsolete, ALTER photo SET STORAGE EXTERNAL;
      CREATE UNIQUE INDEX "email USING ?" ON customer (lower(email)) WHERE email <> '';
      CREATE INDEX ON customer USING gin (tags);
      CREATE TABLE "Order Line" (region text, n int, customer_id int REFERENCES customer, t text, PRIMARY KEY (region, n)) PARTITION BY LIST (region);
      CREATE TABLE north (t text, customer_id int, n int NOT NULL, region text NOT NULL);
      ALTER TABLE "Order Line" ATTACH PARTITION north FOR VALUES IN ('north');
      CREATE TABLE elsewhere PARTITION OF "Order Line" DEFAULT;
      CREATE TABLE booking (id int PRIMARY KEY, period int4range, EXCLUDE USING gist (period WITH &&));
      CREATE TABLE rate (id bigint PRIMARY KEY, price int);
      CREATE VIEW customer_email AS SELECT id, email FROM customer;
      """;
  private static final String SEED =
      """
      INSERT INTO customer (id, email, login, photo, tags)
      SELECT i, 'c' || i, 'l' || i, CASE WHEN i % 1000 = 0 THEN repeat('photo', 2000)::bytea END, '{}' FROM generate_series(1, 25000) i;
      INSERT INTO "Order Line" SELECT CASE i % 2 WHEN 0 THEN 'north' ELSE 'south' END, i, 1000 + i FROM generate_series(1, 2000) i;
      INSERT INTO rate VALUES (1, 0), (2, 0);
      """;
  private static final String CHANGE_ALL = "UPDATE customer SET tags = ARRAY[random()::text];";
  private static final String CONFLICTS =
      "SELECT concat_ws(' ', kind, row_key) FROM rowship.conflict WHERE state = 'open'";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              SnapshotFixtures.OFFICES,
              "customer: {}\n'\"Order Line\"': {}\nbooking: {}\nrate: {token: true}",
              SCHEMA)
          .withSeed(SEED)
          .withOtherPostgres("depot");

  @Test
  void mergesConflictsCollisionsAndOrphans() throws Exception {
    SnapshotFixtures.withholdChanges(
        cluster,
        CHANGE_ALL
            + """
            UPDATE customer SET email = 'Taken', login = 'free' WHERE id = 1; UPDATE customer SET email = 'outdated' WHERE id = 2;
            DELETE FROM customer WHERE id IN (10, 11); UPDATE "Order Line" SET t = 'remote' WHERE n > 1000;
            INSERT INTO "Order Line" VALUES ('north', 5000, 12); INSERT INTO booking VALUES (1, '[1,5)'); UPDATE rate SET price = 5
            """);
    cluster.execute(
        "depot",
        """
        INSERT INTO customer (id, email) VALUES (30001, 'taken'), (30002, 'outdated');
        UPDATE customer SET email = 'first' WHERE id = 2; UPDATE customer SET email = 'winner' WHERE id = 2; DELETE FROM customer WHERE id = 12;
        INSERT INTO "Order Line" VALUES ('south', 5001, 10); UPDATE "Order Line" SET region = 'north' WHERE n = 1;
        INSERT INTO booking VALUES (2, '[4,9)')
        """);
    cluster.start("depot", ProcessKind.AGENT);

    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
    List<String> expected =
        List.of(
            "concurrent_edit {\"id\": 2}",
            "concurrent_edit {\"id\": 12}",
            "unique_violation {\"id\": 30001}",
            "exclusion_violation {\"id\": 1}",
            "foreign_key_violation {\"n\": 5000, \"region\": \"north\"}",
            "foreign_key_violation {\"n\": 5001, \"region\": \"south\"}");
    assertThat(cluster.queryStrings("depot", CONFLICTS))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(
            cluster.queryString("depot", "SELECT id FROM customer_email WHERE email = 'outdated'"))
        .isEqualTo("30002");
    assertThat(
            cluster.queryString(
                "depot", "SELECT reloptions FROM pg_class WHERE relname = 'customer'"))
        .isEqualTo("{fillfactor=90}");
    assertThatThrownBy(() -> cluster.execute("depot", "UPDATE rate SET price = 6"))
        .hasMessageContaining("token");
    assertThatThrownBy(
            () -> cluster.execute("depot", "UPDATE customer SET email = 'C4' WHERE id = 5"))
        .hasMessageContaining("email USING ?");
    SnapshotFixtures.checkStorage(cluster);

    // A first copy has the evicted rows too, and must evict them again.
    cluster.deleteDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
    assertThat(cluster.queryStrings("depot", CONFLICTS))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CREATE PUBLICATION reports FOR TABLE customer | DROP PUBLICATION reports | the publication reports includes public.customer",
        "SELECT pg_create_logical_replication_slot('audit', 'pgoutput') | SELECT pg_drop_replication_slot('audit') | slot audit"
      })
  void mergesObservedTableInPlace(String setup, String cleanup, String expectedReason)
      throws Exception {
    cluster.executeAsAdmin("depot", setup);
    SnapshotFixtures.withholdChanges(cluster, CHANGE_ALL.replace(";", " WHERE id > 20"));
    cluster.start("depot", ProcessKind.AGENT);
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("in place", expectedReason);
    cluster.executeAsAdmin("depot", cleanup);
  }

  @Test
  void refusesExchangeByApplication() {
    assertThatThrownBy(() -> cluster.execute("depot", "SELECT rowship.exchange_files('customer')"))
        .hasMessageContaining("permission denied");
    assertThatThrownBy(() -> cluster.execute("depot", "CREATE TABLE rowship_shadow.own ()"))
        .hasMessageContaining("permission denied");
  }
}

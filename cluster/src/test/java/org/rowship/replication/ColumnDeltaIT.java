package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.proxy.LinkTraffic;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/**
 * Column deltas on each link of a chain. Each table's unchanged values have 4 MB of random bytes.
 */
class ColumnDeltaIT {
  /** Far more than the heartbeats and status reports of a test, and half of the whole rows. */
  private static final long MAX_LINK_BYTES = 2_000_000;

  private static final String WIDE_COLUMNS =
      IntStream.range(0, 70)
          .mapToObj(", c%02d int DEFAULT random() * 9"::formatted)
          .collect(Collectors.joining());

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "mixed: {}\nwide: {}\nscan: {}\nnote: {}\ndrifted: {}",
              """
              CREATE FUNCTION draw_bytes(byte_count int) RETURNS bytea LANGUAGE sql
                RETURN (SELECT string_agg(sha512(float8send(random())), '') FROM generate_series(1, byte_count / 64));
              CREATE TYPE color AS ENUM ('red', 'green');
              CREATE TABLE mixed (site text, id int, revision int DEFAULT 0, body bytea DEFAULT draw_bytes(2048),
                details jsonb DEFAULT '{"a": [1, "ž"]}', shade color DEFAULT 'red', times timestamptz[] DEFAULT ARRAY[now()],
                price numeric DEFAULT 1.50, ratio float8 DEFAULT 'NaN', spot point DEFAULT '(1,2)', remark text, PRIMARY KEY (site, id));
              CREATE TABLE wide (id int PRIMARY KEY, revision int DEFAULT 0, body bytea DEFAULT draw_bytes(2048)%s);
              CREATE TABLE scan (id int PRIMARY KEY, revision int DEFAULT 0, body bytea DEFAULT draw_bytes(204800));
              CREATE TABLE note (id int PRIMARY KEY, title text DEFAULT 'title', body text DEFAULT 'body');
              CREATE TABLE drifted (id int PRIMARY KEY, revision int DEFAULT 0, price numeric DEFAULT 1.0);
              """
                  .formatted(WIDE_COLUMNS))
          .withSeed(
              """
              INSERT INTO mixed (site, id) SELECT 'site ' || n % 3, n FROM generate_series(1, 2000) n;
              INSERT INTO wide (id) SELECT generate_series(1, 2000);
              INSERT INTO scan (id) SELECT generate_series(1, 20);
              INSERT INTO note (id) SELECT generate_series(1, 9);
              INSERT INTO drifted (id) VALUES (1);
              """)
          .withForcedThinLinks();

  @ParameterizedTest
  @ValueSource(strings = {"mixed", "wide", "scan"})
  void largeTransactionOmitsUnchangedValuesOnEachLink(String table) throws Exception {
    assertFewLinkBytes("depot-1", "UPDATE " + table + " SET revision = revision + 1");
  }

  @Test
  void smallTransactionsOmitUnchangedValuesOnEachLink() throws Exception {
    assertFewLinkBytes(
        "head",
        """
        DO $$ BEGIN FOR n IN 0..199 LOOP
          UPDATE mixed SET remark = CASE WHEN remark IS NULL THEN 'ž' END, details = details || jsonb_build_object('n', n)
          WHERE id % 100 = n / 2;
          COMMIT;
        END LOOP; END $$""");
  }

  /** The blocks of {@code wide} are deltas, and those of {@code scan} take several chunks each. */
  @Test
  void interruptedLargeTransactionResumes() throws Exception {
    String incompleteChunks =
        " FROM rowship.part p WHERE source = 3 AND NOT EXISTS (SELECT FROM rowship.segment s WHERE s.parcel_id = p.parcel_id)";
    cluster.waitUntilConverged();
    cluster.slowLink("depot-1", 0, 0.5);
    cluster.execute(
        "depot-1",
        "BEGIN; UPDATE wide SET revision = revision + 1 WHERE id <= 200; UPDATE scan SET body = draw_bytes(204800); COMMIT");
    cluster.waitUntilValue("hub-1", "SELECT (count(*) > 12)::int" + incompleteChunks, 1);
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.healLink("depot-1");
    cluster.start("hub-1", ProcessKind.AGENT);

    assertConverged();
    assertThat(cluster.queryLong("hub-1", "SELECT count(*)" + incompleteChunks)).isZero();
  }

  @Test
  void concurrentEditsOfDifferentColumnsStayWholeRows() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE note SET title = 'depot' WHERE id = 1");
    cluster.execute(
        "head",
        "UPDATE note SET body = 'first' WHERE id = 1; UPDATE note SET body = 'head' WHERE id = 1");
    cluster.waitUntilValue("hub-1", "SELECT body FROM note WHERE id = 1", "head");
    cluster.healLink("depot-1");

    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office, "SELECT title || ' ' || body FROM note WHERE id = 1", "title head");
      cluster.waitUntilValue(
          office,
          "SELECT string_agg(concat(losing_row ->> 'title', ' ', losing_row ->> 'body'), ',') FROM rowship.conflict",
          "depot body");
    }
  }

  @Test
  void hubRelaysAnUpdateWhileItsOwnTableIsLocked() throws Exception {
    cluster.waitUntilConverged();
    try (Connection holder = cluster.connect("hub-1")) {
      holder.setAutoCommit(false);
      Sql.execute(holder, "LOCK note");
      cluster.execute("depot-1", "UPDATE note SET title = 'relayed' WHERE id = 2");
      cluster.waitUntilValue(
          "head", "SELECT title || ' ' || body FROM note WHERE id = 2", "relayed body");
    }
    assertConverged();
  }

  /** Capture takes 1.00 for unchanged, so only the checksum keeps the copies equal. */
  @Test
  void wrongMaskIsRepaired() throws Exception {
    cluster.execute("depot-1", "UPDATE drifted SET revision = 1, price = 1.00");
    cluster.waitUntilValue("head", "SELECT revision || ' ' || price FROM drifted", "1 1.00");
  }

  @Test
  void updatesOfBothSchemaVersionsArrive() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE note SET title = 'old version' WHERE id = 3");
    cluster.applyMigration("ALTER TABLE note ADD author text DEFAULT 'nobody'").assertSuccess();
    cluster.execute("head", "UPDATE note SET title = 'new version' WHERE id = 4");
    cluster.healLink("depot-1");

    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          "SELECT string_agg(title || ' ' || body, ',' ORDER BY id) FROM note WHERE id IN (3, 4)",
          "old version body,new version body");
    }
    assertConverged();
  }

  private static void assertFewLinkBytes(String office, String script) throws Exception {
    cluster.waitUntilConverged();
    Map<String, LinkTraffic> before = cluster.getCluster().getLinkTraffic();
    cluster.execute(office, script);
    cluster.waitUntilConverged();
    Map<String, LinkTraffic> after = cluster.getCluster().getLinkTraffic();
    for (String child : List.of("hub-1", "depot-1")) {
      assertThat(after.get(child).sumByteCounts() - before.get(child).sumByteCounts())
          .as("the bytes on the link of " + child)
          .isLessThan(MAX_LINK_BYTES);
    }
    cluster.assertCopiesEqual();
  }

  private static void assertConverged() throws Exception {
    cluster.waitUntilConverged();
    cluster.assertCopiesEqual();
  }
}

package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** An office with an empty disk is rebuilt by a snapshot transfer. */
class RebuildIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(TestCluster.CHAIN, LiveTraffic.TABLES, LiveTraffic.SCHEMA)
          .withSeed("INSERT INTO item SELECT i, md5(i::text) FROM generate_series(1, 40000) i");

  @BeforeAll
  static void createConflictsAndTombstones() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "UPDATE item SET name = 'loser' WHERE id IN (1, 2)");
    cluster.execute(
        "head",
        "UPDATE item SET name = 'winner' WHERE id = 1; DELETE FROM item WHERE id IN (2, 3)");
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.conflict", 2);
  }

  @ParameterizedTest
  @CsvSource({"depot-1, head, hub-1", "hub-1, head, depot-1", "head, hub-1, depot-1"})
  void rebuildsOffice(String office, String firstWriter, String secondWriter) throws Exception {
    cluster.executeAsAdmin(
        office,
        "SELECT setval('rowship.key_counter', (rowship.next_key() & ((1::int8 << 51) - 1)) + 86400000000)");
    long key =
        cluster.queryLong(
            office, "INSERT INTO item VALUES (rowship.next_key(), 'own') RETURNING id");
    cluster.waitUntilConverged();
    try (LiveTraffic traffic = new LiveTraffic(cluster, firstWriter, secondWriter)) {
      cluster.deleteDisk(office);
      cluster.start(office, ProcessKind.BOTH);
      cluster.waitUntilValue(office, "SELECT has_rows FROM rowship.local_state", "t");
      assertThat(cluster.queryLong(office, "SELECT rowship.next_key()")).isGreaterThan(key);
      // A re-insert continues from the tombstone, so it would conflict if that had been lost.
      cluster.execute(
          office, "INSERT INTO item VALUES (3, 'again'); DELETE FROM item WHERE id = 3");
      traffic.assertDelivered();
    }
    assertThat(cluster.queryStrings(office, "SELECT losing_row ->> 'name' FROM rowship.conflict"))
        .containsExactly("loser", "loser");
  }

  @Test
  void resumesTransferAfterCutsAndCrashes() throws Exception {
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head")) {
      cluster.deleteDisk("depot-1");
      cluster.slowLink("depot-1", 5, 1);
      cluster.start("depot-1", ProcessKind.BOTH);
      waitForMoreChunks();
      String firstChunkQuery =
          "SELECT string_agg(concat(parcel_id, stored_at), ',') FROM rowship.part WHERE part_index = 0";
      String firstChunk = cluster.queryString("depot-1", firstChunkQuery);
      cluster.cutLink("depot-1");
      assertThatThrownBy(() -> cluster.execute("depot-1", "INSERT INTO item VALUES (5, 'early')"))
          .hasMessageContaining("first copy");
      assertThatThrownBy(() -> cluster.execute("depot-1", "SELECT count(*) FROM item"))
          .hasMessageContaining("first copy");
      cluster.kill("hub-1", ProcessKind.BOTH);
      cluster.start("hub-1", ProcessKind.BOTH);
      cluster.healLink("depot-1");
      cluster.slowLink("depot-1", 5, 1);
      waitForMoreChunks();
      cluster.kill("depot-1", ProcessKind.BOTH);
      cluster.start("depot-1", ProcessKind.BOTH);
      waitForMoreChunks();
      assertThat(cluster.queryString("depot-1", firstChunkQuery)).isEqualTo(firstChunk);
      assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM item")).isZero();
      cluster.healLink("depot-1");
      traffic.assertDelivered();
    }
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM rowship.outgoing_state", 0);
    assertThat(
            cluster.queryLong(
                "depot-1",
                "SELECT count(*) FROM pg_class WHERE relname = 'item' AND (relrowsecurity OR relforcerowsecurity)"))
        .isZero();
  }

  private static void waitForMoreChunks() throws Exception {
    long chunkCount = cluster.queryLong("depot-1", "SELECT count(*) FROM rowship.part");
    cluster.waitUntilValue(
        "depot-1", "SELECT count(*) > " + chunkCount + " FROM rowship.part", "t");
  }
}

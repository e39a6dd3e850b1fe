package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** A chunk that is damaged on the sender's disk does not reach the receiver's log. */
class DamagedChunkIT {
  private static final String INSERT_1_MB =
      "INSERT INTO item SELECT rowship.next_key(), (SELECT string_agg(md5(random()::text || i || j), '') FROM generate_series(1, 64) j) FROM generate_series(1, 1000) i";
  private static final String DAMAGE_CHUNKS =
      "UPDATE rowship.part SET bytes = overlay(bytes PLACING '\\xffffffff' FROM 1) WHERE part_index = 0";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          SnapshotFixtures.OFFICES,
          "item: {}",
          "CREATE TABLE item (id bigint PRIMARY KEY, body text)");

  @Test
  void sendsSnapshotInsteadOfDamagedTransaction() throws Exception {
    cluster.kill("depot", ProcessKind.AGENT);
    long position = cluster.queryLong("head", "SELECT max(position) FROM rowship.segment");
    cluster.execute("head", INSERT_1_MB);
    cluster.waitUntilValue(
        "head", "SELECT count(parcel_id) FROM rowship.segment WHERE position > " + position, 1);
    cluster.executeAsAdmin("head", DAMAGE_CHUNKS);
    cluster.execute("head", "INSERT INTO item VALUES (1)");
    cluster.start("depot", ProcessKind.AGENT);

    cluster.waitUntilConverged();
    assertThat(cluster.readAgentLog("head")).contains("is damaged");
  }

  @Test
  void buildsDamagedSnapshotAgain() throws Exception {
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.outgoing_state", 0);
    SnapshotFixtures.withholdChanges(cluster, INSERT_1_MB);
    cluster.slowLink("depot", 0, 0.128);
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.outgoing_state", 1);
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.executeAsAdmin(
        "head", DAMAGE_CHUNKS + " AND parcel_id IN (SELECT parcel_id FROM rowship.outgoing_state)");
    cluster.executeAsAdmin(
        "depot",
        "DELETE FROM rowship.part p WHERE NOT EXISTS (SELECT FROM rowship.segment s WHERE s.parcel_id = p.parcel_id)");
    cluster.healLink("depot");
    cluster.start("depot", ProcessKind.AGENT);

    cluster.waitUntilConverged();
  }
}

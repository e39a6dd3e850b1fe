package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.testing.TestCluster;

/** A chunk or a segment that is damaged on one disk is neither sent nor applied. */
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

  /** A test can end with changes in transit, which the next one must not count or damage. */
  @BeforeEach
  void waitUntilConverged() {
    cluster.waitUntilConverged();
  }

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
  void sendsSnapshotInsteadOfDamagedSegment() throws Exception {
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.execute("head", "INSERT INTO item VALUES (2, 'unsent')");
    damageValue("head", "unsent");
    cluster.start("head", ProcessKind.AGENT);
    cluster.start("depot", ProcessKind.AGENT);

    cluster.waitUntilConverged();
    assertThat(cluster.queryString("depot", "SELECT body FROM item WHERE id = 2"))
        .isEqualTo("unsent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receivesDamagedTransactionAgainInOrder(boolean isChunked) throws Exception {
    String laterValue = "later " + isChunked;
    try (Connection blocker = cluster.connectAsAdmin("depot")) {
      Sql.execute(blocker, "BEGIN; LOCK TABLE public.item IN SHARE MODE");
      cluster.execute("head", isChunked ? INSERT_1_MB : "INSERT INTO item VALUES (3, 'unapplied')");
      cluster.execute("head", "INSERT INTO item VALUES (rowship.next_key(), '" + laterValue + "')");
      waitUntilLogged("depot", laterValue);
      if (isChunked) {
        cluster.kill("depot", ProcessKind.AGENT);
        cluster.executeAsAdmin("depot", DAMAGE_CHUNKS);
      } else {
        damageValue("depot", "unapplied");
      }
    }
    cluster.start("depot", ProcessKind.AGENT);

    cluster.waitUntilValue(
        "depot", "SELECT count(*) FROM item WHERE body = '" + laterValue + "'", 1);
    cluster.assertCopiesEqual();
  }

  @Test
  void keepsIntactSegmentsThatNoOtherOfficeHas() throws Exception {
    long rowCount = cluster.queryLong("head", "SELECT count(*) FROM item");
    try (Connection blocker = cluster.connectAsAdmin("head")) {
      Sql.execute(blocker, "BEGIN; LOCK TABLE public.item IN SHARE MODE");
      cluster.execute("depot", "INSERT INTO item VALUES (7, 'destroyed')");
      waitUntilLogged("head", "destroyed");
      cluster.execute("depot", INSERT_1_MB);
      cluster.execute("depot", "INSERT INTO item VALUES (8, 'intact')");
      waitUntilLogged("head", "intact");
      damageValue("head", "destroyed");
    }
    cluster.deleteDisk("depot");
    cluster.start("head", ProcessKind.AGENT);
    cluster.start("depot", ProcessKind.BOTH);

    cluster.runCommand("wait").assertSuccess();

    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, "SELECT count(*) FROM item")).isEqualTo(rowCount + 1001);
    }
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.withheld_segment")).isZero();
  }

  @Test
  void takesNoHistorySampleFromDamagedSegment() throws Exception {
    cluster.execute("head", "INSERT INTO item VALUES (6, 'sampled')");
    cluster.waitUntilConverged();
    cluster.kill("head", ProcessKind.AGENT);
    cluster.executeAsAdmin("depot", formatBitFlip("sampled", formatOffset("sampled") + " - 1"));
    cluster.start("head", ProcessKind.AGENT);

    cluster.waitUntilConverged();
    assertThat(
            cluster.queryLong(
                "depot",
                "SELECT count(*) FROM rowship.segment WHERE " + formatOffset("rampled") + " > 0"))
        .isZero();
  }

  @Test
  void doesNotAddDamagedCountersToLogStart() throws Exception {
    cluster.execute("depot", "INSERT INTO item VALUES (4, 'delivered')");
    cluster.waitUntilConverged();
    cluster.execute("depot", "INSERT INTO item VALUES (5, 'newest')");
    cluster.waitUntilConverged();
    // The first byte is a part of the origin.
    cluster.executeAsAdmin("depot", formatBitFlip("delivered", "0"));
    cluster.executeAsAdmin("depot", "UPDATE rowship.retention SET recent_log_bytes = 0");
    cluster.execute("depot", (INSERT_1_MB + ";").repeat(5));

    cluster.waitUntilValue(
        "depot",
        "SELECT count(*) FROM rowship.segment WHERE " + formatOffset("newest") + " > 0",
        0);
    try (Connection connection = cluster.connectAsAdmin("depot")) {
      Sql.execute(connection, "UPDATE rowship.retention SET recent_log_bytes = DEFAULT");
      assertThat(
              VersionVectorStore.LOG_START
                  .read(connection)
                  .subtract(VersionVectorStore.APPLIED.read(connection))
                  .asMap())
          .isEmpty();
    }
  }

  private static String formatOffset(String value) {
    return "position('" + value + "'::bytea IN encoded)";
  }

  private static String formatBitFlip(String value, String offset) {
    return "UPDATE rowship.segment SET encoded = set_byte(encoded, %1$s, get_byte(encoded, %1$s) # 1) WHERE %2$s > 0"
        .formatted(offset, formatOffset(value));
  }

  private static void waitUntilLogged(String office, String value) {
    cluster.waitUntilValue(
        office, "SELECT count(*) FROM rowship.segment WHERE " + formatOffset(value) + " > 0", 1);
  }

  /** Also kills the agent, which has the newest segments in memory. */
  private static void damageValue(String office, String value) throws Exception {
    waitUntilLogged(office, value);
    cluster.kill(office, ProcessKind.AGENT);
    cluster.executeAsAdmin(office, formatBitFlip(value, formatOffset(value)));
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

package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.coordination.token.TokenClient.formatKeys;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.sql.Connection;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/**
 * A retired office's releases reach the head office after the revocations and further edits. Each
 * test has an unchanged row, a row with a late edit, and a deleted key.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LateReleaseIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN + "depot-2: {id: 4, parent: hub-1}",
              "rate: {token: true}\nscan: {}",
              "CREATE TABLE rate (id int PRIMARY KEY, value int DEFAULT 0); CREATE TABLE scan (id int PRIMARY KEY, image text)")
          .withSeed("INSERT INTO rate SELECT generate_series(1, 6)");

  private final TokenClient head = new TokenClient(cluster, "head");

  @Test
  @Order(1)
  void resolvesTheReleasesThatAHubAlreadyHad() throws Exception {
    releaseTokens("depot-1", 1);
    cluster.kill("depot-1", ProcessKind.AGENT);
    retireAndEditRows("depot-1", 1);
    cluster.healLink("hub-1");
    waitUntilOnlyTheLateEditIsOpen(1);
  }

  /** An office deletes its own segments only once some neighbor has them. */
  @Test
  @Order(2)
  void resolvesTheReleasesInASnapshot() throws Exception {
    releaseTokens("hub-1", 4);
    cluster.execute(
        "hub-1",
        "INSERT INTO scan SELECT i, (SELECT string_agg(md5(i || '-' || j), '') FROM generate_series(1, 100) j) FROM generate_series(1, 4000) i");
    String hasLargeSegment =
        "SELECT EXISTS (SELECT FROM rowship.segment WHERE lane = 2 AND parcel_id IS NOT NULL)";
    cluster.waitUntilValue("hub-1", hasLargeSegment, "t");
    // Retention keeps the last segment.
    cluster.execute("hub-1", "INSERT INTO scan VALUES (0)");
    cluster.executeAsAdmin(
        "hub-1", "UPDATE rowship.retention SET recent_log_bytes = 0, max_log_bytes = 0");
    cluster.waitUntilValue("hub-1", hasLargeSegment, "f");
    cluster.kill("depot-2", ProcessKind.AGENT);
    cluster.runCommand("office", "retire", "depot-2").assertSuccess();
    retireAndEditRows("hub-1", 4);
    cluster.healLink("hub-1");
    waitUntilOnlyTheLateEditIsOpen(4);
  }

  /** The releases get as far as the hub. */
  private void releaseTokens(String holder, int firstId) throws Exception {
    String keys = formatKeys(firstId, firstId + 1, firstId + 2);
    new TokenClient(cluster, holder).acquire("rate", keys);
    cluster.execute(holder, "DELETE FROM rate WHERE id = " + (firstId + 2));
    cluster.runCommand("wait").assertSuccess();
    cluster.runCommand("cluster", "link", "cut", "hub-1", "--direction", "up").assertSuccess();
    cluster.execute(holder, "UPDATE rate SET value = 5 WHERE id = " + (firstId + 1));
    head.assertFailure(TokenClient.createCall("rate", keys, "3s"), "RS002", "");
    cluster.waitUntilValue(
        "hub-1",
        "SELECT count(*) FROM rate WHERE _token_holder = 1 AND id IN (%d, %d)"
            .formatted(firstId, firstId + 1),
        2);
    long tableId =
        cluster.queryLong(
            "head",
            "SELECT table_id FROM rowship.replicated_table WHERE relation = 'rate'::regclass");
    try (Connection admin = cluster.connectAsAdmin("hub-1")) {
      String query =
          "SELECT count(*) FROM rowship.tombstone_%d WHERE token_holder = 1 AND origin >> 48 = ?"
              .formatted(tableId);
      long holderId = cluster.queryLong(holder, "SELECT rowship.get_office_id()");
      waitUntilAsserted(() -> assertThat(Sql.queryLong(admin, query, holderId)).isOne());
    }
    cluster.cutLink("hub-1");
  }

  private void retireAndEditRows(String holder, int firstId) throws Exception {
    cluster.runCommand("office", "retire", holder).assertSuccess();
    waitUntilAsserted(
        () ->
            head.execute(
                "UPDATE rate SET value = 1 WHERE id IN (%d, %d); INSERT INTO rate VALUES (%d)"
                    .formatted(firstId, firstId + 1, firstId + 2)));
  }

  private static void waitUntilOnlyTheLateEditIsOpen(int firstId) {
    waitUntilAsserted(
        () ->
            assertThat(
                    cluster.queryStrings(
                        "head",
                        "SELECT concat_ws(' ', state, losing_row -> 'value') FROM rowship.conflict WHERE (row_key -> 'id')::int - ? BETWEEN 0 AND 2 AND state <> 'superseded' ORDER BY row_key",
                        firstId))
                .containsExactly("resolved 0", "open 5", "resolved"));
  }
}

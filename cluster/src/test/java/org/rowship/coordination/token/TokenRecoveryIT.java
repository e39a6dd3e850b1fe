package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Tokens of evicted rows, of a rebuilt office and of a retired one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TokenRecoveryIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "rate: {token: true}",
              "CREATE TABLE rate (id bigint PRIMARY KEY, value int NOT NULL DEFAULT 0, code text UNIQUE)")
          .withSeed("INSERT INTO rate SELECT generate_series(1, 10)");

  private final TokenClient head = new TokenClient(cluster, "head");
  private final TokenClient hub = new TokenClient(cluster, "hub-1");
  private final TokenClient depot = new TokenClient(cluster, "depot-1");

  @Test
  @Order(1)
  void transferOfAnEvictedRowKeepsItsValuesAndItsRank() throws Exception {
    depot.acquire("rate", formatKeys(1));
    cluster.cutLink("depot-1");
    head.execute("UPDATE rate SET code = 'a', value = 7 WHERE id = 2");
    depot.execute("UPDATE rate SET code = 'a' WHERE id = 1");
    cluster.healLink("depot-1");
    cluster.waitUntilValue("head", "SELECT count(*) FROM rate WHERE id = 2", 0);
    for (TokenClient client : List.of(hub, depot, hub)) {
      client.acquire("rate", formatKeys(2));
    }
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, "SELECT id FROM rate WHERE code = 'a'")).isOne();
    }
    Waits.waitUntilAsserted(
        () -> {
          depot.execute("UPDATE rate SET code = NULL WHERE id = 1");
          hub.execute("UPDATE rate SET code = NULL WHERE id = 2");
          for (String office : cluster.getOfficeNames()) {
            assertThat(
                    cluster.queryStrings(
                        office, "SELECT value FROM rate WHERE id <= 2 ORDER BY id"))
                .containsExactly("0", "7");
          }
        });
    cluster.waitUntilConverged();
  }

  @Test
  @Order(2)
  void rebuiltOfficeGetsItsTokensBack() throws Exception {
    depot.acquire("rate", formatKeys(3));
    cluster.deleteDisk("depot-1");
    cluster.cutLink("depot-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    assertThatThrownBy(
            () -> depot.execute("CALL rowship.acquire_token('rate', '{\"id\": 3}', '2s')"))
        .hasFieldOrPropertyWithValue("SQLState", "RS002")
        .hasMessageContaining("first copy");
    cluster.healLink("depot-1");
    depot.acquire("rate", formatKeys(3));
    depot.execute("UPDATE rate SET value = 1 WHERE id = 3");
    assertThat(cluster.queryLong("depot-1", "SELECT _token_epoch FROM rate WHERE id = 3")).isOne();
  }

  @Test
  @Order(3)
  void retirementReturnsRowsTombstonesAndHomeKeys() throws Exception {
    depot.acquire("rate", formatKeys(4, 6, 1004));
    long homeKey = cluster.queryLong("depot-1", "SELECT rowship.next_key()");
    cluster.waitUntilConverged();
    cluster.runCommand("cluster", "link", "cut", "depot-1", "--direction", "up").assertSuccess();
    assertThatThrownBy(
            () -> head.execute("CALL rowship.acquire_token('rate', '{\"id\": 6}', '3s')"))
        .hasFieldOrPropertyWithValue("SQLState", "RS002");
    cluster.waitUntilValue("depot-1", "SELECT _token_holder FROM rate WHERE id = 6", 1);
    cluster.cutLink("depot-1");
    depot.execute("UPDATE rate SET value = 5 WHERE id = 4");
    cluster.runCommand("office", "retire", "depot-1").assertSuccess();
    Waits.waitUntilAsserted(
        () ->
            head.execute(
                "UPDATE rate SET value = 1 WHERE id IN (4, 6); INSERT INTO rate VALUES (1004)"));
    hub.acquire("rate", "{\"id\": " + homeKey + "}");
    hub.execute("INSERT INTO rate VALUES (" + homeKey + ")");
    cluster.healLink("depot-1");
    cluster.waitUntilValue(
        "head",
        "SELECT losing_row ->> 'value' FROM rowship.conflict WHERE row_key = '{\"id\": 4}'",
        5);
    assertThat(cluster.queryLong("head", "SELECT value FROM rate WHERE id = 4")).isOne();
    assertThat(
            cluster.queryStrings(
                "head", "SELECT state FROM rowship.conflict WHERE row_key = '{\"id\": 6}'"))
        .as("conflicts of the unsent release")
        .isEmpty();
    Waits.waitUntilAsserted(
        () -> cluster.assertCopiesEqual(List.of("head", "hub-1"), List.of("rate")));

    String update = "UPDATE rate SET value = value + 1 WHERE id = 4";
    Waits.waitUntilAsserted(() -> depot.assertRefused(update, "depot-1 is retired"));
    cluster.kill("depot-1", ProcessKind.BOTH);
    cluster.start("depot-1", ProcessKind.DATABASE);
    depot.assertRefused(update, "depot-1 is retired");
    depot.assertRefused("INSERT INTO rate VALUES (rowship.next_key())", "depot-1 is retired");
  }

  @Test
  @Order(4)
  void officeLearnsOfItsRetirementFromARefusedLink() throws Exception {
    hub.acquire("rate", formatKeys(5));
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.runCommand("office", "retire", "hub-1", "--refuse-late-edits").assertSuccess();
    Waits.waitUntilAsserted(() -> head.execute("UPDATE rate SET value = 1 WHERE id = 5"));
    cluster.start("hub-1", ProcessKind.AGENT);
    Waits.waitUntilAsserted(
        () ->
            hub.assertRefused(
                "UPDATE rate SET value = value + 1 WHERE id = 5", "hub-1 is retired"));
  }
}

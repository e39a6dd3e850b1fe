package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** PostgreSQL refuses the transfer of a row that violates a check, like any other update of it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FailedTransferIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "rate: {token: true}\nzone: {token: true}",
              """
              CREATE TABLE rate (id int PRIMARY KEY, price int);
              CREATE TABLE zone (id int PRIMARY KEY, price int)""")
          .withSeed("INSERT INTO rate VALUES (1, 0), (2, 5), (3, 5); INSERT INTO zone TABLE rate");

  private final TokenClient head = new TokenClient(cluster, "head");
  private final TokenClient depot = new TokenClient(cluster, "depot");

  @Test
  @Order(1)
  void timeoutNamesTheFailureUntilTheHolderCorrectsTheRow() throws Exception {
    addUnguardedCheck("ALTER TABLE rate ADD CHECK (price > 0) NOT VALID");
    waitUntilFailureIsReported(depot, "rate");
    depot.acquire("rate", formatKeys(2, 3));
    assertThat(cluster.readAgentLog("head"))
        .containsOnlyOnce("violates check constraint \"rate_price_check\"");

    head.execute("UPDATE rate SET price = 7 WHERE id = 1");
    depot.acquire("rate", formatKeys(1));
    assertThat(cluster.queryLong("depot", "SELECT price FROM rate WHERE id = 1")).isEqualTo(7);
  }

  @Test
  @Order(2)
  void violatingRowBlocksNoOtherRevocation() throws Exception {
    String heldKeysQuery = "SELECT ARRAY(SELECT id FROM zone WHERE _token_holder = 1 ORDER BY id)";
    depot.acquire("zone", formatKeys(1, 2, 3));
    addUnguardedCheck("ALTER TABLE zone ADD CONSTRAINT positive_price CHECK (price > 0) NOT VALID");
    cluster.runCommand("office", "retire", "depot").assertSuccess();
    cluster.waitUntilValue("head", heldKeysQuery, "{2,3}");
    waitUntilFailureIsReported(head, "zone");

    cluster
        .applyMigration("ALTER TABLE zone DROP CONSTRAINT IF EXISTS positive_price")
        .assertSuccess();
    cluster.waitUntilValue("head", heldKeysQuery, "{1,2,3}");
  }

  /** The DDL guard refuses {@code statement}, but an office can have it from an earlier release. */
  private void addUnguardedCheck(String statement) throws Exception {
    assertThatThrownBy(() -> head.execute(statement))
        .hasMessageContaining("add the constraint without NOT VALID");
    cluster.executeAsAdmin("head", "SET LOCAL session_replication_role = replica; " + statement);
  }

  private static void waitUntilFailureIsReported(TokenClient client, String table) {
    Waits.waitUntilAsserted(
        () -> client.assertTimesOut(table, formatKeys(1), "its transfer fails at head"));
  }
}

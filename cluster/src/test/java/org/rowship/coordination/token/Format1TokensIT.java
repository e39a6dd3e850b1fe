package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Tokens while some offices still have format version 1. */
class Format1TokensIT {
  @Test
  void newRulesWaitForTheLastUpgrade() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                TestCluster.CHAIN,
                "rate: {token: true}",
                "CREATE TABLE rate (id bigint PRIMARY KEY, code text UNIQUE)")
            .withSeed("INSERT INTO rate SELECT generate_series(1, 10)")) {
      cluster.startReleased();
      upgradeOffice(cluster, "depot-1");
      TokenClient head = new TokenClient(cluster, "head");
      TokenClient depot = new TokenClient(cluster, "depot-1");
      String wholeTableCall = "CALL rowship.acquire_table_tokens('rate', NULL, '1 min')";
      Waits.waitUntilAsserted(
          () -> depot.assertFailure(wholeTableCall, "55000", "upgrade head, hub-1"));
      try (Connection session = cluster.connect("depot-1")) {
        Sql.execute(session, "CALL rowship.acquire_table_tokens('rate', 'id <= 5', '1 min')");
        Waits.waitUntilAsserted(
            () -> head.assertTimesOut("rate", formatKeys(2), "depot-1, which has not finished"));
      }

      cluster.cutLink("depot-1");
      depot.execute("UPDATE rate SET code = 'a' WHERE id = 1");
      head.execute("UPDATE rate SET code = 'a' WHERE id = 6");
      cluster.healLink("depot-1");
      assertCollisionWinner(cluster, 1);

      upgradeOffice(cluster, "hub-1");
      try (Connection older = cluster.connect("head");
          Connection session = cluster.connect("depot-1")) {
        Sql.execute(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        upgradeOffice(cluster, "head");
        assertCollisionWinner(cluster, 6);
        Sql.execute(session, wholeTableCall);
        assertThatThrownBy(() -> Sql.execute(older, "INSERT INTO rate VALUES (100)"))
            .hasMessageContaining("predates the table token");
      }
    }
  }

  private static void upgradeOffice(TestCluster cluster, String office) throws Exception {
    cluster.kill(office, ProcessKind.AGENT);
    cluster.start(office, ProcessKind.AGENT);
  }

  private static void assertCollisionWinner(TestCluster cluster, int expectedId) {
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          "SELECT (count(*), max(id) FILTER (WHERE code = 'a')) FROM rate",
          "(9," + expectedId + ")");
    }
  }
}

package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Tokens and evictions that format 1 has stored. */
class Format1TokensIT {
  @Test
  void upgradeAppliesTheNewRulesToStoredTokensAndEvictions() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\ndepot-1: {id: 2, parent: head}",
                "rate: {token: true}",
                "CREATE TABLE rate (id bigint PRIMARY KEY, code text UNIQUE)")
            .withSeed("INSERT INTO rate SELECT generate_series(1, 10)")) {
      cluster.startReleased();

      TokenClient head = new TokenClient(cluster, "head");
      TokenClient depot = new TokenClient(cluster, "depot-1");
      // Format 1 ranks a row whose token has moved above a later edit.
      depot.acquire("rate", formatKeys(1));

      cluster.cutLink("depot-1");
      depot.execute("UPDATE rate SET code = 'a' WHERE id = 1");
      head.execute("UPDATE rate SET code = 'a' WHERE id = 6");
      cluster.healLink("depot-1");
      assertCollisionWinner(cluster, 1);

      try (Connection older = cluster.connect("head");
          Connection session = cluster.connect("depot-1")) {
        Sql.execute(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        cluster.upgradeAllOffices();
        assertCollisionWinner(cluster, 6);
        Sql.execute(session, "CALL rowship.acquire_table_tokens('rate', NULL, '1 min')");
        assertThatThrownBy(() -> Sql.execute(older, "INSERT INTO rate VALUES (100)"))
            .hasMessageContaining("predates the table token");
      }
    }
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

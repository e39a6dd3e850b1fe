package org.rowship.operations.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** The merger waits until a total's movements have arrived. */
class MergeOrderIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub: {id: 2, parent: head}\ndepot: {id: 3, parent: hub}\nport: {id: 4, parent: head}",
              "account: {}\nmovement: {}\nitem: {}\ntag: {}",
              """
      CREATE TABLE account (id int PRIMARY KEY, balance int);
      CREATE TABLE movement (id bigint PRIMARY KEY DEFAULT rowship.next_key(), account_id int, amount int);
      CREATE TABLE item (id int PRIMARY KEY, note text);
      CREATE TABLE tag (id int PRIMARY KEY);
      CREATE FUNCTION rowship_merge(winner account, loser account) RETURNS TABLE (balance bigint) STABLE LANGUAGE sql
        AS 'SELECT sum(amount) FROM movement WHERE account_id = winner.id'
      """)
          .withSeed(
              "INSERT INTO account SELECT generate_series(1, 6), 0; INSERT INTO item VALUES (1)");

  private static String addMovement(int accountId, int amount) {
    return "INSERT INTO movement (account_id, amount) VALUES (%1$s, %2$s); UPDATE account SET balance = balance + %2$s WHERE id = %1$s;"
        .formatted(accountId, amount);
  }

  /**
   * Two inserts of one tag are resolved by a pass that has also seen the conflict of the account.
   */
  private static void assertNotMerged(int accountId, String peer) throws Exception {
    String selectState =
        "SELECT state FROM rowship.conflict WHERE table_name = '%s' AND row_key -> 'id' = '%s'";
    cluster.waitUntilValue("head", selectState.formatted("account", accountId), "open");
    for (int tagId = accountId * 10; tagId < accountId * 10 + 2; tagId++) {
      cluster.cutLink(peer);
      cluster.execute(peer, "INSERT INTO tag VALUES (" + tagId + ")");
      cluster.execute("head", "INSERT INTO tag VALUES (" + tagId + ")");
      cluster.healLink(peer);
      cluster.waitUntilValue("head", selectState.formatted("tag", tagId), "resolved");
    }
    assertThat(cluster.queryString("head", selectState.formatted("account", accountId)))
        .isEqualTo("open");
  }

  @Test
  void waitsForAMissingBase() throws Exception {
    try (Connection blocker = cluster.connect("head")) {
      blocker.setAutoCommit(false);
      Sql.execute(blocker, "SELECT FROM item WHERE id = 1 FOR UPDATE");
      cluster.cutLink("hub");
      cluster.execute("depot", addMovement(1, 1) + "UPDATE item SET note = 'blocked' WHERE id = 1");
      cluster.waitUntilValue("hub", "SELECT balance FROM account WHERE id = 1", 1);
      cluster.execute("hub", addMovement(1, 10));
      cluster.execute("head", addMovement(1, 100));
      cluster.healLink("hub");
      assertNotMerged(1, "port");
    }
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT balance FROM account WHERE id = 1", "111");
  }

  @Test
  void waitsUntilARestartedHeadOfficeHasCaughtUp() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("hub");
    cluster.cutLink("port");
    cluster.execute("head", addMovement(2, 1));
    cluster.execute("port", addMovement(2, 10));
    cluster.kill("head", ProcessKind.BOTH);
    cluster.healLink("port");
    cluster.start("head", ProcessKind.BOTH);
    assertNotMerged(2, "port");
    cluster.healLink("hub");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT balance FROM account WHERE id = 2", "11");
  }

  @Test
  void blockedChannelDelaysMergingOnlyAfterADatabaseStartAndIsNamed() throws Exception {
    waitUntilAsserted(() -> cluster.runCommand("status").assertSuccess());
    cluster.waitUntilConverged();
    cluster.executeAsAdmin(
        "head",
        """
        CREATE FUNCTION public.refuse_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''negative ID''; END';
        CREATE TRIGGER refuse_row BEFORE INSERT ON public.item FOR EACH ROW WHEN (NEW.id < 0) EXECUTE FUNCTION public.refuse_row();
        ALTER TABLE public.item ENABLE REPLICA TRIGGER refuse_row
        """);
    try {
      cluster.execute("depot", "INSERT INTO item VALUES (-1)");
      waitUntilAsserted(
          () -> assertThat(cluster.runCommand("status").stdout()).contains("negative ID"));
      editDuringRestart(5, ProcessKind.AGENT);
      cluster.waitUntilValue("head", "SELECT balance FROM account WHERE id = 5", 11);
      editDuringRestart(6, ProcessKind.BOTH);
      waitUntilAsserted(
          () ->
              assertThat(cluster.runCommand("status").stdout())
                  .contains("merging conflicts is suspended, because the changes of depot"));
    } finally {
      cluster.executeAsAdmin("head", "DROP FUNCTION public.refuse_row CASCADE");
    }
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT balance FROM account WHERE id = 6", "11");
  }

  private static void editDuringRestart(int accountId, ProcessKind kind) throws Exception {
    cluster.kill("head", ProcessKind.AGENT);
    cluster.execute("head", addMovement(accountId, 1));
    cluster.execute("port", addMovement(accountId, 10));
    cluster.kill("head", kind);
    cluster.start("head", kind);
  }

  @Test
  void ignoresADestroyedBase() throws Exception {
    cluster.waitUntilConverged();
    cluster.executeAsAdmin(
        "head",
        "INSERT INTO rowship.missing_base SELECT 3::bigint << 48, 99, 1, table_id, record_send(ROW(3::int8)) FROM rowship.replicated_table WHERE relation = 'public.account'::regclass");
    cluster.cutLink("port");
    cluster.execute("head", addMovement(3, 1));
    cluster.execute("port", addMovement(3, 10));
    cluster.healLink("port");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT balance FROM account WHERE id = 3", "11");
  }

  @Test
  void aContendedTotalEqualsItsMovements() throws Exception {
    List<Connection> connections = new ArrayList<>();
    for (String office : cluster.getOfficeNames()) {
      connections.add(cluster.connect(office));
    }
    for (int index = 0; index < 400; index++) {
      Sql.execute(connections.get(index % connections.size()), addMovement(4, 1));
    }
    for (Connection connection : connections) {
      connection.close();
    }
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT balance FROM account WHERE id = 4", "400");
    assertEverywhere(
        cluster,
        "SELECT bool_or(kept = 'merged') AND NOT bool_or(state = 'open') FROM rowship.conflict WHERE row_key -> 'id' = '4'",
        "t");
  }
}

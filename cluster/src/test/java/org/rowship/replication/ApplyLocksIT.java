package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Apply makes progress beside local transactions, and blocks no more than they would. */
@Timeout(300)
class ApplyLocksIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}\nother: {id: 3, parent: head}",
              "item: {}\nnote: {}\nplain: {}\nobserved: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, value text);
              CREATE TABLE note (id int PRIMARY KEY);
              CREATE TABLE plain (id int PRIMARY KEY, code char(8) UNIQUE, value text);
              CREATE TABLE observed (LIKE plain INCLUDING ALL);
              CREATE FUNCTION observe_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
              CREATE TRIGGER observe_change AFTER UPDATE ON observed FOR EACH ROW EXECUTE FUNCTION observe_change();
              ALTER TABLE observed ENABLE REPLICA TRIGGER observe_change;
              """)
          .withSeed(
              """
              INSERT INTO item SELECT generate_series(1, 2000), 'seed';
              INSERT INTO plain VALUES (1, 'a'), (2, 'b'); INSERT INTO observed TABLE plain;
              """);

  @ParameterizedTest
  @ValueSource(strings = {"plain", "observed"})
  void foreignKeyLockDoesNotBlockAnUpdateOfOtherColumns(String table) throws Exception {
    try (Connection application =
        Fixtures.beginTransaction(
            cluster, "depot", "SELECT FROM " + table + " WHERE id = 1 FOR KEY SHARE")) {
      cluster.execute(
          "head",
          "UPDATE " + table + " SET value = 'new', code = CASE id WHEN 2 THEN 'c' ELSE code END");
      cluster.waitUntilValue(
          "depot", "SELECT string_agg(code || value, ',' ORDER BY id) FROM " + table, "anew,cnew");
      application.rollback();
    }
  }

  /** Each local transaction lasts longer than the first limit on a queued wait. */
  @Test
  void overlappingLocalTransactionsDoNotStarveARemoteEdit() throws Exception {
    applyBesideWriters("SELECT FROM item WHERE id = 1 FOR UPDATE; SELECT pg_sleep(1.3)", "id = 1");
  }

  @Test
  void localTransactionsInTheOppositeLockOrderNeitherFailNorStarveApply() throws Exception {
    applyBesideWriters(
        "SELECT FROM item WHERE id = 3 FOR UPDATE; SELECT pg_sleep(0.2); SELECT FROM item WHERE id = 2 FOR UPDATE",
        "id IN (2, 3)");
  }

  @Test
  void localTransactionsThatDeadlockWithBothOrdersNeitherFailNorStarveApply() throws Exception {
    applyBesideWriters(
        "SELECT FROM item WHERE id = 5 FOR UPDATE; SELECT pg_sleep(0.1); SELECT FROM item WHERE id IN (4, 6) FOR UPDATE",
        "id IN (4, 5, 6)");
  }

  /** A local transaction holds a row in the middle of the large one, and then needs both ends. */
  @Test
  void largeTransactionThatKeepsDeadlockingWinsWithoutATableLock() throws Exception {
    assertThat(
            collectWriterErrors(
                "SELECT FROM item WHERE id = 500 FOR UPDATE; SELECT pg_sleep(0.1); SELECT FROM item WHERE id IN (100, 1000) FOR UPDATE",
                "id BETWEEN 100 AND 1000",
                "y".repeat(8000)))
        .isSubsetOf("40P01", "57014");
  }

  @Test
  void largeTransactionBehindARowLockBlocksNoTableAndNoOtherOffice() throws Exception {
    try (Connection application =
        Fixtures.beginTransaction(
            cluster, "depot", "SELECT FROM item WHERE id = 2000 FOR UPDATE")) {
      cluster.execute("head", "UPDATE item SET value = repeat('x', 4000) WHERE id > 1000");
      String tableLockCount =
          "SELECT count(*) FROM pg_locks WHERE locktype = 'relation' AND mode = 'ExclusiveLock' AND relation IN ('item'::regclass, 'note'::regclass)";
      Set<String> attempts = new HashSet<>();
      while (attempts.size() < 8) {
        attempts.addAll(
            cluster.queryStrings(
                "depot", "SELECT virtualtransaction FROM pg_locks WHERE NOT granted"));
        assertThat(cluster.queryLong("depot", tableLockCount)).isZero();
      }
      cluster.execute("other", "INSERT INTO note VALUES (1)");
      cluster.waitUntilValue("depot", "SELECT count(*) FROM note", 1);
      cluster.execute("depot", "SELECT FROM item WHERE id = 1001 FOR UPDATE");
      application.rollback();
    }
    cluster.waitUntilConverged();
  }

  private static void applyBesideWriters(String localScript, String condition) throws Exception {
    assertThat(collectWriterErrors(localScript, condition, "remote")).isEmpty();
  }

  /** Returns the writers' SQLSTATEs. An open write fails the test if apply locks a table. */
  private static Set<String> collectWriterErrors(String localScript, String condition, String value)
      throws Exception {
    Set<String> states = ConcurrentHashMap.newKeySet();
    AtomicBoolean isStopped = new AtomicBoolean();
    List<Future<Boolean>> writers = new ArrayList<>();
    try (Connection unrelated =
        Fixtures.beginTransaction(
            cluster, "depot", "INSERT INTO note VALUES (0); INSERT INTO item VALUES (0)")) {
      for (int index = 0; index < 2; index++) {
        writers.add(
            Fixtures.startThread(
                () -> {
                  try (Connection connection = cluster.connect("depot")) {
                    while (!isStopped.get()) {
                      try {
                        Sql.execute(connection, "BEGIN; " + localScript + "; COMMIT");
                      } catch (SQLException e) {
                        states.add(e.getSQLState());
                        Sql.execute(connection, "ROLLBACK");
                      }
                    }
                  }
                  return true;
                }));
      }
      Fixtures.waitUntilBlocked(cluster, "depot");
      cluster.execute("head", "UPDATE item SET value = '" + value + "' WHERE " + condition);
      cluster.waitUntilValue("depot", "SELECT DISTINCT value FROM item WHERE " + condition, value);
      unrelated.rollback();
    } finally {
      isStopped.set(true);
    }
    for (Future<Boolean> writer : writers) {
      assertThat(writer.get()).isTrue();
    }
    return states;
  }
}

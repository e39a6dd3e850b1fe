package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A batch that evicts and returns a row beside a waiting writer is repeated under a table lock. */
class RepeatedTableLockIT {
  private static final String HAS_SESSION =
      "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = '%s'";
  private static final String POSITIONS = "SELECT position FROM visit ORDER BY id";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\neast: {id: 2, parent: head}\nwest: {id: 3, parent: head}",
              "visit: {}\nnote: {}\nscan: {}",
              """
              CREATE TABLE visit (id int PRIMARY KEY, position int UNIQUE);
              CREATE TABLE note (id int PRIMARY KEY, body text);
              CREATE TABLE scan (id int PRIMARY KEY, body text);
              CREATE FUNCTION await_release() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN WHILE NOT pg_try_advisory_xact_lock(TG_ARGV[0]::int) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN NULL; END';
              CREATE TRIGGER await_release AFTER DELETE ON visit FOR EACH ROW WHEN (rowship.is_internal_write()) EXECUTE FUNCTION await_release(130);
              CREATE TRIGGER await_release AFTER UPDATE ON scan FOR EACH ROW EXECUTE FUNCTION await_release(131);
              ALTER TABLE visit ENABLE REPLICA TRIGGER await_release;
              ALTER TABLE scan ENABLE REPLICA TRIGGER await_release
              """)
          .withSeed(
              "INSERT INTO visit VALUES (1, 1); INSERT INTO note VALUES (1); INSERT INTO scan VALUES (1)");

  @Test
  void holdsNoTableLockWhileItAwaitsAnEarlierBatch() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("east");
    cluster.cutLink("west");
    cluster.execute("head", "INSERT INTO visit VALUES (2, 2)");
    // The row of note orders the two offices' batches.
    cluster.execute(
        "east",
        "BEGIN; UPDATE note SET body = 'east'; UPDATE visit SET position = 2; UPDATE visit SET position = 3; COMMIT");
    cluster.execute(
        "west", "BEGIN; UPDATE note SET body = 'west'; UPDATE scan SET body = 'west'; COMMIT");
    FutureTask<List<String>> writer =
        new FutureTask<>(
            () -> cluster.queryStrings("head", "SELECT id FROM visit WHERE id = 2 FOR UPDATE"));

    try (Connection holder = cluster.connect("head")) {
      Sql.execute(holder, "SELECT pg_advisory_lock(130), pg_advisory_lock(131)");
      cluster.healLink("east");
      cluster.waitUntilValue("head", HAS_SESSION.formatted("PgSleep"), "t");
      new Thread(writer).start();
      cluster.waitUntilValue(
          "head", HAS_SESSION.formatted("transactionid") + " AND query LIKE 'SELECT id%'", "t");
      cluster.healLink("west");
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'scan'::regclass AND mode = 'RowShareLock'",
          "t");

      // East's batch now rolls back. Its next attempt awaits west's, which waits for lock 131.
      Sql.execute(holder, "SELECT pg_advisory_unlock(130)");
      assertThat(writer.get()).containsExactly("2");
      Waits.waitUntilAsserted(() -> assertThat(hasRepeatedBatch()).isTrue());

      cluster.execute("head", "SET lock_timeout = '30 s'; INSERT INTO visit VALUES (4, 4)");
    }

    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", POSITIONS)).containsExactly("3", "2", "4");
  }

  /** The attempt commits at once if west's batch has met a lock timeout. */
  private static boolean hasRepeatedBatch() throws Exception {
    return cluster.runCommand("status", "--json").stdout().contains("evict and return")
        || cluster.queryStrings("head", POSITIONS).contains("3");
  }
}

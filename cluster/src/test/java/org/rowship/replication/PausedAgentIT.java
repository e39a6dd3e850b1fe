package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** The server ends the apply transactions of a paused agent, and only those. */
@Timeout(400)
class PausedAgentIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}\nother: {id: 3, parent: head}",
              "item: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, value text);
              CREATE TABLE hold (); GRANT SELECT ON hold TO PUBLIC;
              CREATE FUNCTION await_release() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                WHILE EXISTS (TABLE public.hold) LOOP PERFORM pg_sleep(0.1); END LOOP;
                RETURN NULL; END $$;
              CREATE TRIGGER await_release AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION await_release();
              ALTER TABLE item ENABLE REPLICA TRIGGER await_release
              """)
          .withSeed("INSERT INTO item VALUES (1, 'seed'), (2, 'seed')");

  @Test
  void pausedAgentReleasesItsRows() throws Exception {
    cluster.waitUntilConverged();
    cluster.execute("depot", "INSERT INTO hold DEFAULT VALUES");
    cluster.execute("head", "UPDATE item SET value = 'first' WHERE id = 1");
    waitForSession("wait_event = 'PgSleep'");
    cluster.waitUntilValue("other", "SELECT value FROM item WHERE id = 1", "first");
    cluster.execute("other", "UPDATE item SET value = 'second'");
    // This batch of the running agent waits for the first one beyond the server's timeout.
    waitForSession("state = 'idle in transaction' AND now() - xact_start > '50 s'");

    cluster.pause("depot", ProcessKind.AGENT);
    try {
      cluster.execute("depot", "DELETE FROM hold");
      cluster.execute("depot", "SET lock_timeout = '120 s'; SELECT FROM item FOR UPDATE");
    } finally {
      cluster.resume("depot", ProcessKind.AGENT);
    }
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot", "SELECT value FROM item ORDER BY id"))
        .containsExactly("second", "second");
  }

  private static void waitForSession(String condition) throws Exception {
    cluster.waitUntilValue(
        "depot", "SELECT count(*) > 0 FROM pg_stat_activity WHERE " + condition, "t");
  }
}

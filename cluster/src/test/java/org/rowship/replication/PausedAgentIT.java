package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The server ends the transactions of a paused agent, and only those. */
@Timeout(400)
class PausedAgentIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}\nother: {id: 3, parent: head}",
              "item: {}\nrate: {token: true}\nscan: {}\nnote: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, value text);
              CREATE TABLE note (id int PRIMARY KEY, value text);
              CREATE TABLE hold (); GRANT SELECT ON hold TO PUBLIC;
              CREATE FUNCTION await_release() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                WHILE EXISTS (TABLE public.hold) LOOP PERFORM pg_sleep(0.1); END LOOP;
                RETURN NULL; END $$;
              CREATE TRIGGER await_release AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION await_release();
              ALTER TABLE item ENABLE REPLICA TRIGGER await_release;
              CREATE TABLE rate (id int PRIMARY KEY);
              CREATE TRIGGER await_release AFTER UPDATE ON rate FOR EACH ROW WHEN (rowship.is_internal_write()) EXECUTE FUNCTION await_release();
              ALTER TABLE rate ENABLE REPLICA TRIGGER await_release;
              CREATE TABLE scan (id int PRIMARY KEY);
              CREATE FUNCTION fill_socket() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                FOR n IN 1..5000 LOOP EXIT WHEN NOT EXISTS (TABLE public.flood); RAISE NOTICE '%', repeat('x', 100000); END LOOP;
                RETURN NULL; END $$;
              CREATE TABLE flood (); GRANT SELECT ON flood TO PUBLIC;
              CREATE TRIGGER await_release AFTER INSERT ON scan FOR EACH ROW EXECUTE FUNCTION await_release();
              CREATE TRIGGER fill_socket AFTER INSERT ON scan FOR EACH ROW EXECUTE FUNCTION fill_socket();
              ALTER TABLE scan ENABLE REPLICA TRIGGER await_release, ENABLE REPLICA TRIGGER fill_socket
              """)
          .withSeed(
              "INSERT INTO item VALUES (1, 'seed'), (2, 'seed'); INSERT INTO rate VALUES (1); INSERT INTO note VALUES (1)");

  @Test
  void pausedAgentReleasesItsRows() throws Exception {
    cluster.waitUntilConverged();
    cluster.execute("depot", "INSERT INTO hold DEFAULT VALUES");
    // The row of note orders the two batches. A shared row of item would delay the second's start.
    String update =
        "BEGIN; UPDATE note SET value = '%s'; UPDATE item SET value = '%1$s' WHERE id = %s; COMMIT";
    cluster.execute("head", update.formatted("first", 1));
    waitForSession("wait_event = 'PgSleep'");
    cluster.waitUntilValue("other", "SELECT value FROM item WHERE id = 1", "first");
    cluster.execute("other", update.formatted("second", 2));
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
        .containsExactly("first", "second");
    assertThat(cluster.queryString("depot", "SELECT value FROM note")).isEqualTo("second");
  }

  /** The head office is paused in a token transfer, and the depot while a statement sends to it. */
  @Test
  void agentThatIsPausedOutsideApplyOrInAStatementReleasesItsLocks() throws Exception {
    String isHeld = "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    String acquire = "CALL rowship.acquire_token('rate', '{\"id\": 1}', '%s')";
    cluster.waitUntilConverged();
    cluster.execute("depot", "INSERT INTO hold DEFAULT VALUES; INSERT INTO flood DEFAULT VALUES");
    cluster.execute("head", "INSERT INTO hold DEFAULT VALUES; INSERT INTO scan VALUES (1)");
    cluster.waitUntilValue("depot", isHeld, "t");
    Waits.waitUntilAsserted(
        () -> {
          assertThatThrownBy(() -> cluster.execute("other", acquire.formatted("1 s")))
              .hasMessageContaining("timed out");
          assertThat(cluster.queryString("head", isHeld)).isEqualTo("t");
        });

    List<String> offices = List.of("head", "depot");
    try {
      for (String office : offices) {
        cluster.pause(office, ProcessKind.AGENT);
        cluster.execute(office, "DELETE FROM hold");
      }
      assertAll(
          offices.stream()
              .map(
                  office ->
                      () ->
                          cluster.execute(
                              office,
                              "BEGIN; SET lock_timeout = '120 s'; LOCK rate, scan IN SHARE MODE; COMMIT")));
    } finally {
      cluster.execute("depot", "DELETE FROM flood");
      for (String office : offices) {
        cluster.resume(office, ProcessKind.AGENT);
      }
    }

    cluster.execute("other", acquire.formatted("2 min"));
    cluster.waitUntilValue("depot", "SELECT count(*) FROM scan", 1);
  }

  private static void waitForSession(String condition) throws Exception {
    cluster.waitUntilValue(
        "depot", "SELECT count(*) > 0 FROM pg_stat_activity WHERE " + condition, "t");
  }
}

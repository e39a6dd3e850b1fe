package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

class NotifyCommitIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE local_item (id int);
          CREATE FUNCTION notify_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY item; RETURN NULL; END';
          CREATE TRIGGER notify_item AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION notify_item();
          ALTER TABLE item ENABLE ALWAYS TRIGGER notify_item
          """);

  /** A commit that waits for a standby keeps the server's lock for notifications. */
  @Test
  void applyWaitsForAnotherNotifyingCommit() throws Exception {
    setStandbyNames("absent");
    cluster.waitUntilValue("depot", "SHOW synchronous_standby_names", "absent");
    FutureTask<Void> commit =
        new FutureTask<>(
            () -> {
              // The checkpointer activates the setting a moment after it is visible.
              while (!cluster.queryString("depot", "SHOW synchronous_standby_names").isEmpty()) {
                cluster.execute(
                    "depot",
                    "SET synchronous_commit = on; INSERT INTO local_item VALUES (1); NOTIFY item");
              }
              return null;
            });
    new Thread(commit).start();
    try {
      cluster.waitUntilValue(
          "depot", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'", 1);
      cluster.execute("head", "INSERT INTO item VALUES (1)");
      cluster.waitUntilValue(
          "depot",
          "SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'object' AND waitstart < clock_timestamp() - interval '2 s'",
          "t");
    } finally {
      setStandbyNames("");
    }
    commit.get();
    cluster.waitUntilConverged();
    assertThat(cluster.readAgentLog("depot"))
        .doesNotContain("committing an apply transaction failed");
  }

  private static void setStandbyNames(String names) throws Exception {
    cluster.executeAsAdmin("depot", "ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    cluster.executeAsAdmin("depot", "SELECT pg_reload_conf()");
  }
}

package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.postgres.PostgresServer;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;
import org.rowship.testing.CommandResult;
import org.rowship.testing.Standby;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The agent follows its database URL to a promoted standby, although the old primary runs. */
class PromotionIT {
  private static final String HUB = "hub-1";

  @Test
  void waitIncludesTheEditsOfThePromotedStandby() throws Exception {
    try (TestCluster cluster = startCluster();
        Standby standby = Standby.start(cluster, HUB)) {

      promoteStandby(cluster, standby);
      cluster.runCommand("wait", "--timeout", "2m").assertSuccess();
      assertThat(cluster.queryStrings("head", "TABLE item")).containsExactly("1");
    }
  }

  @Test
  void idleAgentMovesToThePromotedStandbyAndHaltsAtTheOldPrimary() throws Exception {
    try (TestCluster cluster = startCluster();
        Standby standby = Standby.start(cluster, HUB)) {
      promoteStandby(cluster, standby);
      cluster.waitUntilValue("head", "SELECT count(*) FROM item", 1);

      // An agent can also leave the old primary without writing the halt there.
      cluster.executeAsAdmin(HUB, "DELETE FROM rowship.halt");
      cluster.kill(HUB, ProcessKind.AGENT);
      standby.server().kill();
      cluster.runCommand("run", "--office", HUB).assertFailure("former primary");
      assertThat(cluster.queryString(HUB, "SELECT rowship.are_tokens_resumed()")).isEqualTo("f");
      cluster.runCommand("office", "recover", "--office", HUB).assertSuccess();
      cluster.start(HUB, ProcessKind.AGENT);
      cluster.waitUntilConverged();
    }
  }

  @Test
  void serverCheckAcceptsOnlyAHigherTimeline() throws Exception {
    try (TestCluster cluster = startCluster();
        Standby standby = Standby.start(cluster, HUB);
        TaskGroup tasks = new TaskGroup()) {
      promoteStandby(cluster, standby);
      Database oldPrimary = new Database(cluster.getOffice(HUB).getServer().getApplicationUrl());
      Database newPrimary = new Database(standby.server().getApplicationUrl());
      try (Connection oldClaim = oldPrimary.connect();
          Connection newClaim = newPrimary.connect()) {
        assertThat(newPrimary.bindTo(oldClaim).checkUrlTarget(tasks).isPromoted()).isTrue();
        assertThat(newPrimary.bindTo(newClaim).checkUrlTarget(tasks))
            .isEqualTo(new Database.UrlTarget(false, null, false));
        assertThat(oldPrimary.bindTo(newClaim).checkUrlTarget(tasks).fault())
            .contains("another server");
        assertThat(oldPrimary.bindTo(newClaim).checkUrlTarget(tasks).isPromoted())
            .as("the agent returns to the old primary")
            .isFalse();

        try (Connection admin = new Database(standby.server().getAdminUrl()).connect()) {
          Sql.execute(admin, "REVOKE EXECUTE ON FUNCTION pg_walfile_name FROM PUBLIC");
        }
        assertThat(newPrimary.bindTo(oldClaim).checkUrlTarget(tasks).isPromoted()).isFalse();
        assertThat(oldPrimary.bindTo(newClaim).checkUrlTarget(tasks).isPromoted()).isFalse();
        newPrimary.bindTo(newClaim).connect().close();
      }
    }
  }

  /** The agent moves to the copy only if it needs another connection, so either result is right. */
  @Test
  void waitDoesNotPassWithoutTheEditsOfACopyOnTheSameTimeline() throws Exception {
    try (TestCluster cluster = startCluster();
        Standby standby = Standby.start(cluster, HUB)) {
      preferStandby(cluster, standby);
      standby.server().process().stop("INT", TestCluster.TIMEOUT);
      Files.delete(standby.server().dataDirectory().resolve("standby.signal"));
      standby.server().start(ImmutableMap.of("include", "primary.conf"));
      insertItem(standby);
      Waits.waitUntilAsserted(
          () -> {
            CommandResult result = cluster.runCommand("wait", "--timeout", "2s");
            if (result.exitCode() == 0) {
              assertThat(cluster.queryStrings("head", "TABLE item")).containsExactly("1");
            } else {
              assertThat(result.stdout() + result.stderr()).contains("leads to another server");
            }
          });
    }
  }

  private static TestCluster startCluster() throws Exception {
    return new TestCluster(
            "head: {id: 1}\nhub-1: {id: 2, parent: head}",
            "item: {}",
            "CREATE TABLE item (id int PRIMARY KEY)")
        .start();
  }

  /**
   * Gives the agent a URL that prefers the standby once it is writable, and inserts a row there.
   */
  private static void promoteStandby(TestCluster cluster, Standby standby) throws Exception {
    preferStandby(cluster, standby);
    try (Connection connection = new Database(standby.server().getAdminUrl()).connect()) {
      assertThat(Sql.queryBoolean(connection, "SELECT pg_promote(true, 120)")).isTrue();
    }
    insertItem(standby);
  }

  private static void insertItem(Standby standby) throws Exception {
    try (Connection connection = new Database(standby.server().getAdminUrl()).connect()) {
      Sql.execute(connection, "INSERT INTO public.item VALUES (1)");
    }
  }

  /** Makes the agent's URL lead to {@code standby} once that is a primary, and lets it catch up. */
  private static void preferStandby(TestCluster cluster, Standby standby) throws Exception {
    Path file = cluster.getOffice(HUB).getDirectory().resolve("office.yaml");
    String hosts =
        getAddress(standby.server()) + "," + getAddress(cluster.getOffice(HUB).getServer());
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst(
                "@[^/]+(/\\w+)",
                "@" + hosts + "$1?target_session_attrs=primary&hostRecheckSeconds=0"));
    assertThat(file).content().contains(hosts);
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.start(HUB, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    cluster.waitUntilFirstCopyCleanedUp(HUB);
    try (Connection connection = new Database(standby.server().getAdminUrl()).connect()) {
      String position = cluster.queryString(HUB, "SELECT pg_current_wal_flush_lsn()");
      Waits.waitUntilAsserted(
          () ->
              assertThat(
                      Sql.queryBoolean(
                          connection, "SELECT pg_last_wal_replay_lsn() >= ?::pg_lsn", position))
                  .isTrue());
    }
  }

  private static String getAddress(PostgresServer server) {
    URI url = URI.create(server.getAdminUrl());
    return url.getHost() + ":" + url.getPort();
  }
}

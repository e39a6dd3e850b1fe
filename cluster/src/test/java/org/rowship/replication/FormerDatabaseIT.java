package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.postgres.PostgresServer;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.Standby;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The operator edits the database URL and restarts the agent, as in "Promote a standby". */
class FormerDatabaseIT {
  private static final String HUB = "hub";
  private static final String ACQUIRE =
      "CALL rowship.acquire_token('rate', '{\"id\": 1}', '2 min')";
  private static final String UPDATE = "UPDATE public.rate SET price = price + 1";
  private static final String READ_ONLY = "25006";

  @Test
  void onlyTheDatabaseOfTheAgentAcceptsWrites() throws Exception {
    try (TestCluster cluster =
            new TestCluster(
                    "head: {id: 1}\nhub: {id: 2, parent: head}",
                    "item: {}\nrate: {token: true}",
                    "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE rate (id int PRIMARY KEY, price int)")
                .withSeed("INSERT INTO rate VALUES (1, 0)")
                .start();
        Standby standby = Standby.start(cluster, HUB)) {
      PostgresServer oldPrimary = cluster.getOffice(HUB).getServer();
      PostgresServer newPrimary = standby.server();
      cluster.execute(HUB, ACQUIRE);
      cluster.waitUntilConverged();
      cluster.waitUntilFirstCopyCleanedUp(HUB);
      cluster.kill(HUB, ProcessKind.AGENT);
      promoteStandby(cluster, newPrimary);

      try (Connection application = cluster.connect(HUB)) {
        // The session has cached the plans of the triggers.
        Sql.execute(application, "INSERT INTO item VALUES (1)");
        setServer(cluster, newPrimary);
        cluster.start(HUB, ProcessKind.AGENT);
        Waits.waitUntilAsserted(() -> execute(newPrimary, UPDATE));
        for (String write :
            List.of("INSERT INTO item VALUES (2)", "UPDATE item SET id = 3", "DELETE FROM item")) {
          assertRefused(() -> Sql.execute(application, write), READ_ONLY);
        }
        assertThatThrownBy(() -> Sql.execute(application, UPDATE)).isInstanceOf(SQLException.class);
      }
      cluster.waitUntilValue("head", "SELECT price FROM rate", 1);

      // The old primary delivers its edit, and releases the token.
      setServer(cluster, oldPrimary);
      cluster.runCommand("office", "recover", "--office", HUB).assertSuccess();
      cluster.start(HUB, ProcessKind.AGENT);
      cluster.waitUntilValue("head", "SELECT count(*) FROM item", 1);
      assertRefused(() -> execute(newPrimary, "INSERT INTO public.item VALUES (4)"), READ_ONLY);
      cluster.execute("head", ACQUIRE);

      // The new primary becomes the office again, while the old one and the head office are down.
      cluster.kill("head", ProcessKind.AGENT);
      cluster.kill(HUB, ProcessKind.BOTH);
      setServer(cluster, newPrimary);
      cluster.start(HUB, ProcessKind.AGENT);
      Waits.waitUntilAsserted(() -> execute(newPrimary, "INSERT INTO public.item VALUES (4)"));
      assertRefused(() -> execute(newPrimary, UPDATE), "RS001");

      cluster.start(HUB, ProcessKind.DATABASE);
      cluster.waitUntilValue(HUB, "SELECT count(*) FROM rowship.halt", 1);
      assertRefused(() -> cluster.execute(HUB, "INSERT INTO item VALUES (5)"), READ_ONLY);
    }
  }

  @Test
  void oldPrimaryIsFencedAfterAJoinAndAChangeOfItsFileModes() throws Exception {
    try (TestCluster cluster =
            new TestCluster(
                    "head: {id: 1}\nhub: {id: 2, parent: head}",
                    "item: {}",
                    "CREATE TABLE item (id int PRIMARY KEY)")
                .start();
        Standby standby = Standby.start(cluster, HUB)) {
      cluster.waitUntilConverged();
      cluster.waitUntilFirstCopyCleanedUp(HUB);
      cluster.kill(HUB, ProcessKind.AGENT);
      promoteStandby(cluster, standby.server());
      Path versionFile = cluster.getOffice(HUB).getServer().dataDirectory().resolve("PG_VERSION");
      Files.setPosixFilePermissions(versionFile, Files.getPosixFilePermissions(versionFile));

      String invitation = cluster.getDirectory().resolve("_invitation").toString();
      Waits.waitUntilAsserted(
          () ->
              cluster.runCommand("office", "invite", HUB, "--output", invitation).assertSuccess());
      CommandResult.runRowship(
              "join",
              "--invitation=" + invitation,
              "--keep-database",
              "--directory=" + cluster.getOffice(HUB).getDirectory(),
              "--database=" + standby.server().getAdminUrl())
          .assertSuccess();
      cluster.start(HUB, ProcessKind.AGENT);

      cluster.waitUntilValue(HUB, "SELECT count(*) FROM rowship.halt", 1);
      assertRefused(() -> cluster.execute(HUB, "INSERT INTO item VALUES (1)"), READ_ONLY);
      Path logins = cluster.getOffice(HUB).getDirectory().resolve("former_logins.json");
      Waits.waitUntilAsserted(() -> assertThat(logins).doesNotExist());
    }
  }

  private static void promoteStandby(TestCluster cluster, PostgresServer standby) throws Exception {
    String position = cluster.queryString(HUB, "SELECT pg_current_wal_flush_lsn()");
    try (Connection connection = new Database(standby.getAdminUrl()).connect()) {
      Waits.waitUntilAsserted(
          () ->
              assertThat(
                      Sql.queryBoolean(
                          connection, "SELECT pg_last_wal_replay_lsn() >= ?::pg_lsn", position))
                  .isTrue());
      assertThat(Sql.queryBoolean(connection, "SELECT pg_promote(true, 120)")).isTrue();
    }
  }

  /** Stops the agent, and makes its URL lead to {@code server}. */
  private static void setServer(TestCluster cluster, PostgresServer server) throws Exception {
    cluster.kill(HUB, ProcessKind.AGENT);
    Path file = cluster.getOffice(HUB).getDirectory().resolve("office.yaml");
    URI url = URI.create(server.getAdminUrl());
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("@[^/]+/", "@" + url.getHost() + ":" + url.getPort() + "/"));
  }

  private static void execute(PostgresServer server, String statement) throws SQLException {
    try (Connection connection = new Database(server.getApplicationUrl()).connectWithDefaults()) {
      Sql.execute(connection, statement);
    }
  }

  private static void assertRefused(ThrowingCallable write, String sqlState) {
    assertThatThrownBy(write).extracting("SQLState").isEqualTo(sqlState);
  }
}

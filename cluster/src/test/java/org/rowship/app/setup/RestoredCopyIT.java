package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.OfficeSettings;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** An agent is started on a restored dump of a depot, with a copy of the depot's directory. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestoredCopyIT {
  private static final String DEPOT = "depot";
  private static final String HALT_KIND = "SELECT max(kind) FROM rowship.halt";
  private static final String IDS = "SELECT string_agg(id::text, ',' ORDER BY id) FROM item";

  /**
   * Makes a copy pass the check of its location, as one with the office's host name and paths does.
   */
  private static final String DELETE_LOCATION =
      "UPDATE rowship.copy_priority SET location = NULL; UPDATE rowship.local_state SET slot_name = NULL";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY)");

  @Test
  @Order(2)
  void copyYieldsToTheOfficeUntilItIsRecovered() throws Exception {
    cluster.execute(DEPOT, "INSERT INTO item VALUES (1)");
    cluster.waitUntilConverged();
    assertCopyHaltsWhileTheOfficeIsOffline();
    assertCopyWithOnlyALocationHashHalts();
    assertCopyYieldsToReturningOffice();
    try (TestDatabase copy = new TestDatabase(cluster, DEPOT, "staging").create()) {
      restoreDepot(copy);
      copy.execute("INSERT INTO item VALUES (2)");
      String earlierLog = cluster.readAgentLog(DEPOT);
      copy.executeAsAdmin(DELETE_LOCATION);
      copy.runCommand("run").assertFailure("another copy of this office's database is running");
      cluster.execute(DEPOT, "INSERT INTO item VALUES (3)");
      cluster.waitUntilValue("head", IDS, "1,3");
      assertThat(cluster.readAgentLog(DEPOT).substring(earlierLog.length()))
          .doesNotContain("is down", "replication stopped");

      cluster.kill(DEPOT, ProcessKind.AGENT);
      copy.runCommand("run").assertFailure("another copy");
      cluster.start(DEPOT, ProcessKind.AGENT);
      cluster.execute(DEPOT, "INSERT INTO item VALUES (4)");
      cluster.waitUntilValue("head", IDS, "1,3,4");

      copy.runCommand("office", "recover").assertSuccess();
      copy.startAgent();
      cluster.waitUntilValue("head", IDS, "1,2,3,4");
      Waits.waitUntilAsserted(() -> assertThat(copy.queryStrings(IDS)).containsExactly("1,2,3,4"));
      cluster.waitUntilValue(DEPOT, HALT_KIND, "CLONE");
    }
  }

  @Test
  @Order(1)
  void recoverSetsThePasswordThatARestoredDatabaseRefuses() throws Exception {
    cluster.kill("head", ProcessKind.BOTH);
    cluster.start("head", ProcessKind.DATABASE);
    String role =
        cluster.queryString(
            "head",
            "SELECT relowner::regrole FROM pg_class WHERE oid = 'rowship.local_state'::regclass");
    cluster.executeAsAdmin("head", "ALTER ROLE " + role + " PASSWORD 'before the rebuild'");
    cluster.start("head", ProcessKind.AGENT);
    Waits.waitUntilAsserted(
        () -> assertThat(cluster.readAgentLog("head")).contains("run 'rowship office recover'"));
    cluster.runCommand("office", "recover", "--dry-run").assertSuccess();
    cluster.runCommand("office", "recover").assertSuccess();
    cluster.waitUntilValue(
        "head", "SELECT started_origin = rowship.get_origin() FROM rowship.local_state", "t");
  }

  private static void assertCopyHaltsWhileTheOfficeIsOffline() throws Exception {
    try (TestDatabase copy = new TestDatabase(cluster, DEPOT, "unconfirmed").create()) {
      restoreDepot(copy);
      cluster.kill(DEPOT, ProcessKind.AGENT);
      copy.execute("DELETE FROM item");
      copy.runCommand("office", "recover", "--dry-run").assertSuccess();
      copy.runCommand("run").assertFailure("this can be a copy of the office");
      copy.runCommand("office", "vouch").assertFailure("is halted");
      cluster.start(DEPOT, ProcessKind.AGENT);
      cluster.waitUntilConverged();
      assertThat(cluster.queryString("head", IDS)).isEqualTo("1");
    }
  }

  /** Releases 0.2.0 and 0.3.0 store the same hash, and no location. */
  private static void assertCopyWithOnlyALocationHashHalts() throws Exception {
    try (TestDatabase copy = new TestDatabase(cluster, DEPOT, "old_backup").create()) {
      restoreDepot(copy);
      copy.executeAsAdmin("UPDATE rowship.copy_priority SET location = NULL");
      copy.runCommand("run").assertFailure("on another host or in another directory");
    }
  }

  private static void assertCopyYieldsToReturningOffice() throws Exception {
    try (TestDatabase copy = new TestDatabase(cluster, DEPOT, "outage").create()) {
      restoreDepot(copy);
      cluster.kill(DEPOT, ProcessKind.AGENT);
      copy.executeAsAdmin(DELETE_LOCATION);
      copy.execute("INSERT INTO item VALUES (-1)");
      copy.startAgent();
      cluster.waitUntilValue("head", IDS, "-1,1");

      cluster.execute(DEPOT, "INSERT INTO item VALUES (-2)");
      cluster.start(DEPOT, ProcessKind.AGENT);
      cluster.waitUntilValue("head", IDS, "-2,-1,1");
      cluster.waitUntilValue(DEPOT, IDS, "-2,-1,1");
      Waits.waitUntilAsserted(
          () -> assertThat(copy.queryStrings(HALT_KIND)).containsExactly("CLONE"));
      cluster.execute(DEPOT, "DELETE FROM item WHERE id < 0");
      cluster.waitUntilConverged();
    }
  }

  private static void restoreDepot(TestDatabase copy) throws Exception {
    var depot = cluster.getOffice(DEPOT);
    var programs = depot.getServer().installation();
    String dump = cluster.getDirectory().resolve("depot.dump").toString();
    Commands.runCommand(
        programs.getProgram("pg_dump"), "-Fc", "-f", dump, depot.getServer().getAdminUrl());
    Commands.runCommand(
        programs.getProgram("pg_restore"), "--exit-on-error", "-d", copy.adminUrl, dump);

    OfficeDirectory original = OfficeDirectory.open(depot.getDirectory());
    OfficeSettings settings = original.getSettings();
    Path directory = Files.createDirectories(copy.directory);
    Commands.runCommand("cp", "-a", original.getTlsDirectory().toString(), directory.toString());
    OfficeDirectory.write(
        directory,
        new OfficeSettings(
            settings.name(),
            settings.id(),
            settings.databaseUrl().replaceFirst("/\\w+(?=$|\\?)", "/" + copy.name),
            null,
            OfficeSettings.parseAddress("127.0.0.1:" + PortRange.reservePorts(1)),
            settings.socksProxy(),
            null,
            null,
            settings.routeDelays()),
        original.getNetwork());
  }
}

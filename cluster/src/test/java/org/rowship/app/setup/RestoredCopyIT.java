package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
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
class RestoredCopyIT {
  private static final String DEPOT = "depot";
  private static final String HALT_KIND = "SELECT max(kind) FROM rowship.halt";
  private static final String IDS = "SELECT string_agg(id::text, ',' ORDER BY id) FROM item";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY)");

  @Test
  void copyYieldsToTheOfficeUntilItIsRecovered() throws Exception {
    cluster.execute(DEPOT, "INSERT INTO item VALUES (1)");
    cluster.waitUntilConverged();
    assertCopyYieldsToReturningOffice();
    try (TestDatabase copy = new TestDatabase(cluster, DEPOT, "staging").create()) {
      restoreDepot(copy);
      copy.execute("INSERT INTO item VALUES (2)");
      String earlierLog = cluster.readAgentLog(DEPOT);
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

  private static void assertCopyYieldsToReturningOffice() throws Exception {
    try (TestDatabase copy = new TestDatabase(cluster, DEPOT, "outage").create()) {
      restoreDepot(copy);
      cluster.kill(DEPOT, ProcessKind.AGENT);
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
            null),
        original.getNetwork());
  }
}

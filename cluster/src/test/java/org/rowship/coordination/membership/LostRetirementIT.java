package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The head office is restored to before a retirement. */
class LostRetirementIT {
  private static final String DEPOT = "depot";

  @Test
  void restoredDiskAdmitsNoChildUntilAnotherHasNamedTheRetiredOffices() throws Exception {
    try (TestCluster cluster = startCluster()) {
      Path disk = cluster.copyDisk("head");
      cluster.start("head", ProcessKind.BOTH);
      cluster.kill(DEPOT, ProcessKind.AGENT);
      cluster.runCommand("office", "retire", DEPOT, "--refuse-late-edits").assertSuccess();
      cluster.runCommand("wait").assertSuccess();
      cluster.execute(DEPOT, "INSERT INTO item VALUES ('late')");
      cluster.kill("hub", ProcessKind.AGENT);
      cluster.restoreDisk("head", disk);
      Files.delete(cluster.getOffice("head").getDirectory().resolve("tree.json"));
      cluster.start("head", ProcessKind.BOTH);

      cluster.start(DEPOT, ProcessKind.AGENT);
      waitUntilLogged(cluster, DEPOT, "waits for its neighbors to name the retired offices");
      assertThat(cluster.runCommand("status").stdout()).contains("rowship office recover");
      cluster.start("hub", ProcessKind.AGENT);
      cluster.waitUntilValue("head", "SELECT retired FROM rowship.office WHERE id = 3", "t");
      cluster.runCommand("wait").assertSuccess();
      assertThat(cluster.queryStrings("head", "TABLE item")).isEmpty();
    }
  }

  @Test
  void operatorConfirmsTheTreeOfAHeadOfficeWithoutChildren() throws Exception {
    try (TestCluster cluster =
        new TestCluster("head: {id: 1}", "item: {}", "CREATE TABLE item (id int PRIMARY KEY)")
            .start()) {
      Backups backups = new Backups(cluster, "head");
      backups.restoreDump(backups.createDump());
      Files.delete(cluster.getOffice("head").getDirectory().resolve("tree.json"));
      cluster.start("head", ProcessKind.BOTH);
      Waits.waitUntilAsserted(
          () -> {
            CommandResult result = cluster.runCommand("wait", "--timeout", "1s");
            assertThat(result.stdout() + result.stderr())
                .contains("restored without its tree.json");
            assertThat(result.exitCode()).isEqualTo(1);
          });
      cluster.runCommand("office", "recover").assertSuccess();
      cluster.runCommand("wait").assertSuccess();
    }
  }

  @Test
  void refusalOfLateEditsOutlastsMoreEditsThatTheBackupLacks() throws Exception {
    try (TestCluster cluster = startCluster()) {
      Backups backups = new Backups(cluster, "head");
      Path backup = backups.createBaseBackup();
      cluster.kill(DEPOT, ProcessKind.AGENT);
      cluster.execute(DEPOT, "INSERT INTO item VALUES ('late')");
      for (String parent : List.of("hub", "head")) {
        cluster.runCommand("office", "move", DEPOT, "--parent", parent).assertSuccess();
      }
      cluster.runCommand("office", "retire", DEPOT).assertSuccess();
      cluster.runCommand("wait").assertSuccess();
      cluster.kill("hub", ProcessKind.AGENT);
      backups.restoreBaseBackup(backup);
      cluster.start("head", ProcessKind.BOTH);
      cluster.runCommand("office", "retire", DEPOT, "--refuse-late-edits").assertSuccess();
      cluster.start("hub", ProcessKind.AGENT);
      cluster.runCommand("wait").assertSuccess();

      cluster.start(DEPOT, ProcessKind.AGENT);
      waitUntilLogged(cluster, DEPOT, "closed by the peer: depot is retired");
      cluster.waitUntilValue(
          "hub", "SELECT accepts_late_edits FROM rowship.office WHERE id = 3", "f");
      assertThat(cluster.queryStrings("head", "TABLE item")).isEmpty();

      cluster.runCommand("office", "retire", DEPOT).assertSuccess();
      cluster.waitUntilValue("head", "TABLE item", "late");
    }
  }

  private static void waitUntilLogged(TestCluster cluster, String office, String text) {
    Waits.waitUntilAsserted(() -> assertThat(cluster.readAgentLog(office)).contains(text));
  }

  private static TestCluster startCluster() throws Exception {
    return new TestCluster(
            "head: {id: 1}\nhub: {id: 2, parent: head}\ndepot: {id: 3, parent: head}",
            "item: {}",
            "CREATE TABLE item (name text PRIMARY KEY)")
        .start();
  }
}

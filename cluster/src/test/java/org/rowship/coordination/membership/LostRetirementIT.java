package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editsThatARestoredHubAdmitsAfterTheRetirementAreLate(boolean isLogExpired) throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\nhub: {id: 2, parent: head}\ndepot: {id: 3, parent: hub}\nstolen: {id: 4, parent: hub}",
                "item: {}",
                "CREATE TABLE item (id int PRIMARY KEY, value text)")
            .withSeed("INSERT INTO item SELECT generate_series(0, 5), 'seed'")
            .start()) {
      Path disk = cluster.copyDisk("hub");
      cluster.start("hub", ProcessKind.BOTH);
      cluster.kill(DEPOT, ProcessKind.AGENT);
      cluster.kill("stolen", ProcessKind.AGENT);
      cluster.execute(DEPOT, "UPDATE item SET value = 'member' WHERE id <= 1");
      cluster.runCommand("office", "retire", DEPOT).assertSuccess();
      cluster.runCommand("office", "retire", "stolen", "--refuse-late-edits").assertSuccess();
      cluster.runCommand("wait").assertSuccess();
      cluster.execute(DEPOT, "UPDATE item SET value = 'late' WHERE id IN (0, 2)");
      cluster.execute(DEPOT, "UPDATE item SET value = 'later' WHERE id = 2");
      cluster.execute(DEPOT, "INSERT INTO item VALUES (6, 'late')");
      cluster.execute("stolen", "DELETE FROM item WHERE id > 2; INSERT INTO item VALUES (7)");

      cluster.kill("head", ProcessKind.AGENT);
      cluster.restoreDisk("hub", disk);
      for (String office : List.of("hub", DEPOT, "stolen")) {
        cluster.start(office, ProcessKind.BOTH);
      }
      cluster.waitUntilValue("hub", "SELECT count(*) FROM item WHERE id > 5", 2);
      if (isLogExpired) {
        cluster.executeAsAdmin(
            "hub", "UPDATE rowship.retention SET recent_log_bytes = 0, max_log_bytes = 0");
        // Retention deletes several megabytes at a time.
        cluster.execute(
            "stolen",
            "INSERT INTO item SELECT 8, string_agg(md5(i::text), '') FROM generate_series(1, 400000) i");
        cluster.waitUntilValue("hub", "SELECT count(*) FROM item WHERE id = 8", 1);
        cluster.waitUntilValue(
            "hub",
            "SELECT count(*) FROM rowship.segment WHERE lane = 4 AND parcel_id IS NOT NULL",
            0);
      }
      // The depot would hand its late edits to the head office too.
      cluster.kill(DEPOT, ProcessKind.AGENT);
      cluster.start("head", ProcessKind.AGENT);
      // A snapshot does not show whether a row with two further edits has had a valid one.
      String firstRows = isLogExpired ? "0 late, 1 member, 2 later" : "0 member, 1 member, 2 seed";
      for (String office : List.of("head", "hub")) {
        cluster.waitUntilValue(
            office,
            "SELECT string_agg(id || ' ' || coalesce(left(value, 9), ''), ', ' ORDER BY id) FROM item",
            firstRows + ", 3 seed, 4 seed, 5 seed, 6 late");
        cluster.waitUntilValue(
            office,
            "SELECT string_agg(row_key ->> 'id', ',' ORDER BY row_key) FROM rowship.conflict WHERE state = 'open'",
            isLogExpired ? "3,4,5,7,8" : "0,2,3,4,5,7");
      }
      assertThat(cluster.readAgentLog("head").contains("has changes of a retired office"))
          .isEqualTo(isLogExpired);
      cluster.runCommand("wait").assertSuccess();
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

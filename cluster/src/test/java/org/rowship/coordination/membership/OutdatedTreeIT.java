package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeRow;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** An office reconnects although its database has an outdated tree. */
class OutdatedTreeIT {
  private static final String PAIR = "head: {id: 1}\nhub-1: {id: 2, parent: head}";
  private static final String DELETE_HUB_ROW =
      "SET session_replication_role = replica; DELETE FROM rowship.office WHERE id = 2";

  @Test
  void oldDiskFindsItsParentsNewAddressThroughAnotherOffice() throws Exception {
    try (TestCluster cluster = startCluster(TestCluster.CHAIN)) {
      Path disk = cluster.copyDisk("depot-1");
      cluster.start("depot-1", ProcessKind.BOTH);
      changeAddress(cluster, "hub-1");
      cluster.restoreDisk("depot-1", disk);
      cluster.start("depot-1", ProcessKind.BOTH);
      assertReplicates(cluster, "depot-1", "head");
    }
  }

  @Test
  void restoredDatabaseFindsItsOnlyNeighborsNewAddress() throws Exception {
    try (TestCluster cluster = startCluster(PAIR)) {
      Backups backups = new Backups(cluster, "hub-1");
      Path backup = backups.createBaseBackup();
      changeAddress(cluster, "head");
      backups.restoreBaseBackup(backup);
      cluster.start("hub-1", ProcessKind.BOTH);
      assertReplicates(cluster, "hub-1", "head");
    }
  }

  /** A parent with release 0.2.0 can send a first copy that is older than the invitation. */
  @Test
  void officeWithoutItsOwnRowDialsTheConfiguredParent() throws Exception {
    try (TestCluster cluster = startCluster(PAIR)) {
      cluster.kill("hub-1", ProcessKind.AGENT);
      cluster.executeAsAdmin("hub-1", DELETE_HUB_ROW);
      cluster.start("hub-1", ProcessKind.AGENT);
      assertReplicates(cluster, "hub-1", "head");
    }
  }

  @Test
  void waitAndVerifyFailAtHeadOfficeThatHasLostItsOnlyChild() throws Exception {
    try (TestCluster cluster = startCluster(PAIR)) {
      cluster.kill("head", ProcessKind.AGENT);
      cluster.executeAsAdmin("head", DELETE_HUB_ROW);
      Files.deleteIfExists(getTreeFile(cluster.getOffice("head").getDirectory()));
      cluster.start("head", ProcessKind.AGENT);
      String remedy = "rowship office invite NAME --id 2 --parent head";
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.runCommand("status").stdout()).contains(remedy));

      for (String command : List.of("wait", "verify")) {
        CommandResult result =
            cluster.runCommand(command, "--timeout", command.equals("wait") ? "1s" : "2m");
        assertThat(result.exitCode()).as(command).isEqualTo(1);
        assertThat(result.stdout() + result.stderr()).contains(remedy);
      }
    }
  }

  @Test
  void savesARetirementAfterAFailedWrite() throws Exception {
    try (TestCluster cluster = startCluster(PAIR)) {
      Path treeFile = getTreeFile(cluster.getOffice("head").getDirectory());
      cluster.kill("head", ProcessKind.AGENT);
      cluster.kill("hub-1", ProcessKind.AGENT);
      Files.deleteIfExists(treeFile);
      Files.createDirectory(treeFile);
      cluster.start("head", ProcessKind.AGENT);
      cluster.runCommand("office", "retire", "hub-1").assertSuccess();
      // The agent reads the tree five times a second.
      Thread.sleep(2000);
      Files.delete(treeFile);
      Waits.waitUntilAsserted(() -> assertThat(treeFile).exists());
      Waits.waitUntilAsserted(() -> assertThat(readRetiredIds(treeFile)).containsExactly(2));
    }
  }

  @Test
  void restoredHeadOfficeRefusesTheChildThatItHadRetired() throws Exception {
    try (TestCluster cluster = startCluster(PAIR + "\ndepot-1: {id: 3, parent: head}")) {
      Backups backups = new Backups(cluster, "head");
      Path backup = backups.createBaseBackup();
      cluster.kill("depot-1", ProcessKind.AGENT);
      cluster.runCommand("office", "retire", "depot-1", "--refuse-late-edits").assertSuccess();
      cluster.runCommand("wait").assertSuccess();
      Path treeFile = getTreeFile(cluster.getOffice("head").getDirectory());
      Waits.waitUntilAsserted(() -> assertThat(readRetiredIds(treeFile)).containsExactly(3));
      cluster.execute("depot-1", "INSERT INTO item VALUES ('late')");
      cluster.kill("hub-1", ProcessKind.AGENT);
      backups.restoreBaseBackup(backup);
      cluster.start("head", ProcessKind.BOTH);
      cluster.start("depot-1", ProcessKind.AGENT);

      Waits.waitUntilAsserted(
          () -> assertThat(cluster.readAgentLog("head")).contains("depot-1 was retired"));
      cluster.start("hub-1", ProcessKind.AGENT);
      cluster.waitUntilValue("head", "SELECT retired FROM rowship.office WHERE id = 3", "t");
      assertThat(cluster.queryStrings("head", "TABLE item")).isEmpty();
      Path rebuiltTreeFile = getTreeFile(rebuildHeadOffice(cluster, false).getPath());
      assertThat(readRetiredIds(rebuiltTreeFile)).containsExactly(3);
      Files.delete(rebuiltTreeFile);
      assertThat(readRetiredIds(getTreeFile(rebuildHeadOffice(cluster, true).getPath())))
          .containsExactly(3);
    }
  }

  @Test
  void restoredChildRefusesItsRetiredParent() throws Exception {
    try (TestCluster cluster = startCluster(TestCluster.CHAIN)) {
      Backups backups = new Backups(cluster, "depot-1");
      Path backup = backups.createBaseBackup();
      cluster.kill("hub-1", ProcessKind.AGENT);
      cluster.runCommand("office", "move", "depot-1", "--parent", "head").assertSuccess();
      cluster.runCommand("office", "retire", "hub-1", "--refuse-late-edits").assertSuccess();
      Path treeFile = getTreeFile(cluster.getOffice("depot-1").getDirectory());
      Waits.waitUntilAsserted(() -> assertThat(readRetiredIds(treeFile)).containsExactly(2));
      cluster.execute("hub-1", "INSERT INTO item VALUES ('late')");
      backups.restoreBaseBackup(backup);
      cluster.kill("head", ProcessKind.AGENT);
      cluster.start("hub-1", ProcessKind.AGENT);
      cluster.start("depot-1", ProcessKind.BOTH);

      String query = "SELECT count(*) FROM item";
      Waits.waitUntilAsserted(
          () ->
              assertThat(
                      cluster.queryLong("depot-1", query) > 0
                          || cluster.readAgentLog("hub-1").contains("hub-1 was retired"))
                  .isTrue());
      assertThat(cluster.queryLong("depot-1", query)).isZero();
      cluster.start("head", ProcessKind.AGENT);
      assertReplicates(cluster, "depot-1", "head");
      cluster.waitUntilValue("depot-1", "SELECT retired FROM rowship.office WHERE id = 2", "t");
      assertThat(cluster.queryStrings("depot-1", "TABLE item")).containsExactly("depot-1");
    }
  }

  @Test
  void restoredHeadOfficeKeepsTheRefusalOfLateEditsAfterALostMove() throws Exception {
    try (TestCluster cluster = startCluster(PAIR)) {
      cluster.kill("hub-1", ProcessKind.AGENT);
      cluster.kill("head", ProcessKind.AGENT);
      Path treeFile = getTreeFile(cluster.getOffice("head").getDirectory());
      long lostOrigin = (1L << 48) + 1;
      new MembershipFiles(treeFile.getParent())
          .importRows(
              List.of(new OfficeRow(new Office(2, "hub-1", 1, null, false), lostOrigin, 1, false)));
      cluster.start("head", ProcessKind.AGENT);
      cluster.runCommand("office", "retire", "hub-1").assertSuccess();
      Backups backups = new Backups(cluster, "head");
      Path backup = backups.createBaseBackup();
      cluster.runCommand("office", "retire", "hub-1", "--refuse-late-edits").assertSuccess();
      Waits.waitUntilAsserted(
          () -> assertThat(readSavedRows(treeFile)).anyMatch(OfficeRow::refusesLateEdits));
      cluster.execute("hub-1", "INSERT INTO item VALUES ('late')");
      backups.restoreBaseBackup(backup);
      cluster.start("head", ProcessKind.BOTH);
      cluster.start("hub-1", ProcessKind.AGENT);

      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.readAgentLog("head"))
                  .contains("late edits of hub-1 were refused"));
      assertThat(cluster.queryStrings("head", "TABLE item")).isEmpty();
    }
  }

  @Test
  void retirementOutlastsAMoveByTheRestoredHeadOffice() throws Exception {
    try (TestCluster cluster = startCluster(PAIR + "\ndepot-1: {id: 3, parent: head}")) {
      Backups backups = new Backups(cluster, "head");
      Path backup = backups.createBaseBackup();
      cluster.kill("depot-1", ProcessKind.AGENT);
      cluster.runCommand("office", "retire", "depot-1", "--refuse-late-edits").assertSuccess();
      cluster.runCommand("wait").assertSuccess();
      cluster.kill("hub-1", ProcessKind.AGENT);
      backups.restoreBaseBackup(backup);
      cluster.start("head", ProcessKind.BOTH);
      // Three moves give the row a higher version than the retirement has.
      for (String parent : List.of("hub-1", "head", "hub-1")) {
        cluster.runCommand("office", "move", "depot-1", "--parent", parent).assertSuccess();
      }
      cluster.start("hub-1", ProcessKind.AGENT);

      for (String office : List.of("head", "hub-1")) {
        cluster.waitUntilValue(
            office,
            "SELECT parent_id = 2 AND retired AND NOT accepts_late_edits FROM rowship.office WHERE id = 3",
            "t");
      }
      // The hub's state before the repeated retirement arrives. The transaction is rolled back.
      try (Connection connection = cluster.connectAsAdmin("hub-1")) {
        Sql.execute(
            connection,
            "BEGIN; SET LOCAL session_replication_role = replica; UPDATE rowship.office SET retired = false");
        assertThat(OfficeTable.readOffices(connection))
            .filteredOn(Office::retired)
            .extracting(Office::id)
            .containsExactly(3);
      }
    }
  }

  /** Joins the head office again, in another database and directory. */
  private static OfficeDirectory rebuildHeadOffice(TestCluster cluster, boolean keepsDatabase)
      throws Exception {
    Path schema = cluster.getDirectory().resolve("_schema.json");
    Path directory = cluster.getDirectory().resolve("_rebuilt");
    Path original = cluster.getOffice("head").getDirectory();
    cluster.runCommand("schema", "export", schema.toString(), "--office", "hub-1").assertSuccess();
    CommandResult.runRowship(
            "join",
            "--config=" + original.resolve("network.yaml"),
            "--office=head",
            "--keep-database=" + keepsDatabase,
            "--ca=" + original.resolve("ca"),
            "--schema=" + schema,
            "--directory=" + directory,
            "--database="
                + cluster
                    .getOffice("head")
                    .getServer()
                    .getAdminUrl()
                    .replaceFirst("/\\w+(\\?|$)", "/rebuilt$1"))
        .assertSuccess();
    return OfficeDirectory.open(directory);
  }

  private static Path getTreeFile(Path directory) {
    return directory.resolve(OfficeDirectory.TREE_FILE);
  }

  private static List<Integer> readRetiredIds(Path treeFile) throws Exception {
    return readSavedOffices(treeFile).filter(Office::retired).map(Office::id).toList();
  }

  private static Stream<Office> readSavedOffices(Path treeFile) throws Exception {
    return readSavedRows(treeFile).map(OfficeRow::office);
  }

  private static Stream<OfficeRow> readSavedRows(Path treeFile) throws Exception {
    return Arrays.stream(Json.decode(Files.readAllBytes(treeFile), OfficeRow[].class));
  }

  @Test
  void hubFindsItsFormerChildAndTheRestoredHeadOfficeAdmitsThatChild() throws Exception {
    try (TestCluster cluster = startCluster(TestCluster.CHAIN)) {
      Backups backups = new Backups(cluster, "head");
      Path backup = backups.createBaseBackup();
      cluster.kill("hub-1", ProcessKind.AGENT);
      cluster.runCommand("office", "move", "depot-1", "--parent", "head").assertSuccess();
      cluster.runCommand("office", "move", "hub-1", "--parent", "depot-1").assertSuccess();
      assertReplicates(cluster, "head", "depot-1");
      cluster.start("hub-1", ProcessKind.AGENT);
      assertReplicates(cluster, "hub-1", "head");
      cluster.waitUntilConverged();

      backups.restoreBaseBackup(backup);
      cluster.start("head", ProcessKind.BOTH);
      assertReplicates(cluster, "depot-1", "head");
      cluster.waitUntilValue("head", "SELECT parent_id FROM rowship.office WHERE id = 2", 3);
      cluster.waitUntilConverged();
    }
  }

  @Test
  void depotReturnsToItsHubOnceNoDatabaseHasItsMove() throws Exception {
    try (TestCluster cluster = startCluster(TestCluster.CHAIN)) {
      Map<Backups, Path> backups = new HashMap<>();
      for (String office : cluster.getOfficeNames()) {
        Backups tools = new Backups(cluster, office);
        backups.put(tools, tools.createBaseBackup());
      }
      moveDepot(cluster, "head", 1);
      for (Map.Entry<Backups, Path> backup : backups.entrySet()) {
        backup.getKey().restoreBaseBackup(backup.getValue());
      }
      cluster.start("head", ProcessKind.BOTH);
      cluster.start("depot-1", ProcessKind.BOTH);
      Waits.waitUntilAsserted(() -> assertThat(readSavedParentId(cluster)).isEqualTo(2));
      cluster.start("hub-1", ProcessKind.BOTH);

      assertReplicates(cluster, "depot-1", "hub-1");
      cluster.waitUntilConverged();
    }
  }

  @Test
  void keepsSavedRowUntilTheChildHasDeliveredItsEarlierOne() throws Exception {
    try (TestCluster cluster = startCluster(TestCluster.CHAIN)) {
      Backups head = new Backups(cluster, "head");
      Backups depot = new Backups(cluster, "depot-1");
      Path headBackup = head.createBaseBackup();
      moveDepot(cluster, "head", 1);
      Path depotBackup = depot.createBaseBackup();
      moveDepot(cluster, "hub-1", 2);
      moveDepot(cluster, "head", 1);
      cluster.kill("hub-1", ProcessKind.AGENT);
      head.restoreBaseBackup(headBackup);
      depot.restoreBaseBackup(depotBackup);
      cluster.start("head", ProcessKind.DATABASE);
      try (Connection blocker = cluster.connectAsAdmin("head")) {
        Sql.execute(blocker, "BEGIN; SELECT FROM rowship.office WHERE id = 3 FOR SHARE");
        cluster.start("head", ProcessKind.AGENT);
        cluster.start("depot-1", ProcessKind.BOTH);
        assertReplicates(cluster, "depot-1", "head");
        cluster.runCommand("wait", "--timeout", "2s");
        assertThat(readSavedParentId(cluster)).isEqualTo(1);
      }
      cluster.waitUntilValue("head", "SELECT parent_id FROM rowship.office WHERE id = 3", 1);
    }
  }

  private static void moveDepot(TestCluster cluster, String parent, int parentId) throws Exception {
    cluster.runCommand("office", "move", "depot-1", "--parent", parent).assertSuccess();
    cluster.waitUntilConverged();
    Waits.waitUntilAsserted(() -> assertThat(readSavedParentId(cluster)).isEqualTo(parentId));
  }

  /** Returns the depot's parent in the head office's {@code tree.json}, or 0 without that row. */
  private static int readSavedParentId(TestCluster cluster) throws Exception {
    Path file = getTreeFile(cluster.getOffice("head").getDirectory());
    return readSavedOffices(file)
        .filter(office -> office.id() == 3)
        .mapToInt(Office::parentId)
        .findFirst()
        .orElse(Office.NONE);
  }

  private static TestCluster startCluster(String offices) throws Exception {
    TestCluster cluster =
        new TestCluster(offices, "item: {}", "CREATE TABLE item (office text PRIMARY KEY)").start();
    // The cluster's proxy forwards only to the original ports.
    String leaf = Iterables.getLast(cluster.getOfficeNames());
    Path file = cluster.getOffice(leaf).getDirectory().resolve("office.yaml");
    Files.writeString(file, Files.readString(file).replaceFirst("(?m)^socks_proxy:.*$", ""));
    cluster.kill(leaf, ProcessKind.AGENT);
    cluster.start(leaf, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    return cluster;
  }

  private static void changeAddress(TestCluster cluster, String office) throws Exception {
    String address = "127.0.0.1:" + PortRange.reservePorts(1);
    cluster.executeAsAdmin(
        "head",
        "UPDATE rowship.office SET address = '%s' WHERE name = '%s'".formatted(address, office));
    cluster.waitUntilConverged();
    Path file = cluster.getOffice(office).getDirectory().resolve("office.yaml");
    Files.writeString(
        file, Files.readString(file).replaceFirst("(?m)^listen:.*$", "listen: " + address));
    assertThat(file).content().contains(address);
    cluster.kill(office, ProcessKind.AGENT);
    cluster.start(office, ProcessKind.AGENT);
    cluster.waitUntilConverged();
  }

  private static void assertReplicates(TestCluster cluster, String origin, String destination)
      throws Exception {
    cluster.execute(origin, "INSERT INTO item VALUES ('" + origin + "')");
    cluster.waitUntilValue(
        destination, "SELECT count(*) FROM item WHERE office = '" + origin + "'", 1);
  }
}

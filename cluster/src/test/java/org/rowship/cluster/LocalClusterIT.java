package org.rowship.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.process.ManagedProcess;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** The {@code cluster} commands on real processes. */
class LocalClusterIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "item: {}",
              "CREATE TABLE item (id bigint PRIMARY KEY DEFAULT rowship.next_key())")
          .withSeed("INSERT INTO item VALUES (0)");

  @Test
  void everyOfficeHasTheSeedAndAnOrdinaryOwner() throws Exception {
    JsonNode offices =
        Json.MAPPER
            .readTree(cluster.getDirectory().resolve("cluster.json").toFile())
            .get("offices");
    assertThat(offices).hasSize(3);
    for (JsonNode office : offices) {
      String url = office.get("url").asText();
      try (Connection connection = new Database(url).connectWithDefaults()) {
        String query =
            """
            SELECT concat_ws(' ', count(*), current_setting('is_superuser'), current_setting('fsync'),
              (SELECT tableowner = current_user FROM pg_tables WHERE tablename = 'item'))
            FROM item WHERE id = 0
            """;
        assertThat(Sql.<String>queryOne(connection, query, row -> row.getString(1)))
            .isEqualTo("1 off on t");
      }
      assertThatThrownBy(() -> new Database(url.replace("@", "x@")).connectWithDefaults())
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("password authentication failed");
    }
  }

  @Test
  void cutLinkHoldsEditsUntilItIsHealed() throws Exception {
    cluster.runCommand("cluster", "link", "cut", "depot-1").assertSuccess();
    cluster.execute("depot-1", "INSERT INTO item VALUES (1)");
    cluster.execute("head", "INSERT INTO item VALUES (2)");
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM item WHERE id = 2", 1);
    assertThat(cluster.queryLong("hub-1", "SELECT count(*) FROM item WHERE id = 1")).isZero();
    assertThatThrownBy(cluster::assertCopiesEqual).hasMessageContaining("depot-1");

    cluster.runCommand("cluster", "link", "heal", "depot-1").assertSuccess();
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM item WHERE id IN (1, 2)"))
        .isEqualTo(2);
    JsonNode status = cluster.runCommand("cluster", "status", "--json").parseJson();
    assertThat(status.at("/offices/depot-1/traffic/up_byte_count").asLong()).isPositive();
  }

  @Test
  void pauseAndKillReachEveryBackend() throws Exception {
    ManagedProcess server = cluster.getOffice("hub-1").getServer().process();
    try (Connection connection = cluster.connect("hub-1")) {
      long backendPid = Sql.queryOne(connection, "SELECT pg_backend_pid()", row -> row.getLong(1));
      cluster.runCommand("cluster", "pause", "hub-1", "--process", "database").assertSuccess();
      assertThat(readProcessState(backendPid)).isEqualTo("T");
      assertThat(cluster.getOffice("hub-1").getAgent().getState())
          .isEqualTo(ManagedProcess.State.RUNNING);

      long serverPid = server.getPid();
      cluster.runCommand("cluster", "start", "hub-1").assertSuccess();
      assertThat(server.getPid()).isEqualTo(serverPid);
      cluster.runCommand("cluster", "resume", "hub-1").assertSuccess();
      Sql.execute(connection, "INSERT INTO item VALUES (3)");

      Path pidFile =
          cluster.getOffice("hub-1").getServer().dataDirectory().resolve("postmaster.pid");
      String segmentId = Files.readAllLines(pidFile).get(6).replaceFirst(".* ", "");
      String segmentLine = "(?m)^ *-?\\d+ +" + segmentId + " ";
      assertThat(readSharedMemorySegments()).containsPattern(segmentLine);
      cluster.runCommand("cluster", "kill", "hub-1").assertSuccess();
      assertThat(readSharedMemorySegments()).doesNotContainPattern(segmentLine);
      assertThat(readProcessState(backendPid)).isIn("", "Z");
    }
    cluster.runCommand("cluster", "start", "hub-1").assertSuccess();
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM item WHERE id = 3", 1);
  }

  @Test
  void oldCopyStartsAndDeletedOfficeIsRebuilt() throws Exception {
    Path copy = cluster.copyDisk("depot-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.execute("head", "INSERT INTO item VALUES (4)");
    cluster.waitUntilConverged();

    cluster.restoreDisk("depot-1", copy);
    cluster.runCommand("cluster", "start", "depot-1").assertSuccess();
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM item WHERE id = 4", 1);

    for (String office : List.of("depot-1", "head")) {
      cluster.deleteDisk(office);
      cluster.runCommand("cluster", "start", office).assertSuccess();
      cluster.waitUntilValue(office, "SELECT count(*) FROM item WHERE id IN (0, 4)", 2);
    }
    cluster.waitUntilConverged();
  }

  @Test
  void downStopsEverythingAndUpRestarts() throws Exception {
    cluster.execute("depot-1", "INSERT INTO item VALUES (5)");
    cluster.pause("hub-1", ProcessKind.BOTH);
    long serverPid = cluster.getOffice("hub-1").getServer().process().getPid();
    assertThat(listClusterProcesses()).isNotEmpty();
    cluster.runCommand("cluster", "down").assertSuccess();
    assertThat(listClusterProcesses()).isEmpty();
    assertThat(readProcessState(serverPid)).isIn("", "Z");

    cluster.runCommand("cluster", "up").assertSuccess();
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 5", 1);
  }

  @Test
  void schemaFileCanUseNextKeyAsDefault() throws Exception {
    long key = cluster.queryLong("depot-1", "INSERT INTO item DEFAULT VALUES RETURNING id");
    assertThat(key >> 51).isEqualTo(3);
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = " + key, 1);
  }

  @Test
  void failedInitKeepsColumnDefaultsAndCanBeRepeated(@TempDir Path directory) throws Exception {
    cluster.executeAsAdmin("head", "CREATE DATABASE other");
    String url = cluster.getOffice("head").getServer().getAdminUrl().replaceAll("app$", "other");
    Path config =
        Files.writeString(
            directory.resolve("input.yaml"), "offices: {solo: {id: 9}}\ntables: {a: {}, b: {}}");
    String[] init = {"init", "--config=" + config, "--database=" + url, "--directory=" + directory};
    CommandResult.runRowship("prepare", "--office-id=9", "--database=" + url).assertSuccess();
    try (Connection connection = new Database(url).connectWithDefaults()) {
      Sql.execute(
          connection,
          "CREATE TABLE a (id bigint PRIMARY KEY DEFAULT rowship.next_key()); CREATE TABLE b (id int)");
      CommandResult.runRowship(init).assertFailure("primary key");
      Sql.execute(connection, "INSERT INTO a DEFAULT VALUES; ALTER TABLE b ADD PRIMARY KEY (id)");
      CommandResult.runRowship(init).assertSuccess();
      CommandResult.runRowship(init).assertFailure("already holds an office");
      CommandResult.runRowship("prepare", "--office-id=8", "--database=" + url)
          .assertFailure("already belongs");
    }
  }

  @Test
  void badArgumentsAreRefused() throws Exception {
    cluster.runCommand("cluster", "kill", "depot-9").assertFailure("unknown office 'depot-9'");
    cluster.runCommand("cluster", "link", "cut", "head").assertFailure("no link to a parent");
    cluster.runCommand("cluster", "link", "slow", "hub-1", "--delay-ms=-1").assertFailure("delay");
  }

  private static List<ProcessHandle> listClusterProcesses() {
    String directory = cluster.getDirectory().toString();
    return ProcessHandle.allProcesses()
        .filter(process -> readProcFile(process.pid(), "cmdline").contains(directory))
        .toList();
  }

  private static String readSharedMemorySegments() throws IOException {
    return Files.readString(Path.of("/proc/sysvipc/shm"));
  }

  private static String readProcessState(long pid) {
    return readProcFile(pid, "stat").replaceAll("(?s).*\\) (.).*", "$1");
  }

  /** Returns an empty string if the process has ended. */
  private static String readProcFile(long pid, String name) {
    try {
      return Files.readString(Path.of("/proc/" + pid, name), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }
}

package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.core.token.LinkRecord;
import org.rowship.core.token.Transfer;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.InternalWrite;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The tokens of a hub that starts while its depot is offline. */
class RebootedTokensIT {
  private static final int HEAD_ID = 1;
  private static final int HUB_ID = 2;
  private static final String INCREMENT = "UPDATE rate SET value = value + 1 WHERE id = 1";
  private static final String COUNT_FENCES = "SELECT count(*) FROM rowship.token_fence";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "rate: {token: true}",
              "CREATE TABLE rate (id bigint PRIMARY KEY, value int NOT NULL)")
          .withSeed("INSERT INTO rate VALUES (1, 0)");

  private final TokenClient head = new TokenClient(cluster, "head");
  private final TokenClient hub = new TokenClient(cluster, "hub-1");

  @BeforeEach
  void acquireAtHub() throws SQLException {
    hub.acquire("rate", formatKeys(1));
    hub.execute("UPDATE rate SET value = 0");
    cluster.waitUntilValue("hub-1", "SELECT rowship.get_outdated_offices()", "{}");
    cluster.waitUntilValue("hub-1", "SELECT rowship.are_tokens_resumed()", "t");
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM rowship.current_disk", 1);
    cluster.waitUntilValue("head", COUNT_FENCES, 0);
    cluster.waitUntilConverged();
  }

  @Test
  void rebootedHubWritesAndReleasesItsRow() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    for (int rebootCount = 0; rebootCount < 2; rebootCount++) {
      cluster.kill("hub-1", ProcessKind.BOTH);
      cluster.start("hub-1", ProcessKind.BOTH);
      hub.acquire("rate", formatKeys(1));
      hub.execute(INCREMENT);
    }
    head.acquire("rate", formatKeys(1));
    head.execute(INCREMENT);
    assertThat(cluster.queryString("hub-1", "SELECT rowship.are_tokens_resumed()")).isEqualTo("f");

    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilValue("head", COUNT_FENCES, 0);
    cluster.waitUntilValue("depot-1", "SELECT value FROM rate", 3);
  }

  @Test
  void releaseThatOnlyTheDepotHasIsUnusableUntilTheRolledBackHubHasAppliedIt() throws Exception {
    Path disk = copyHubDiskWhileIsolated();
    releaseAtHub();
    cluster.waitUntilValue("depot-1", "SELECT _token_holder FROM rate", HEAD_ID);
    cluster.kill("depot-1", ProcessKind.AGENT);
    rollBackHub(disk);

    hub.acquire("rate", formatKeys(1));
    try (Connection writer = cluster.connect("hub-1")) {
      // The hub relays the release, but cannot apply it while this transaction is open.
      writer.setAutoCommit(false);
      Sql.execute(writer, INCREMENT);
      cluster.start("depot-1", ProcessKind.AGENT);
      cluster.waitUntilValue("head", "SELECT _token_holder FROM rate", HEAD_ID);
      head.assertRefused(INCREMENT, "has released the token before a restore");
      writer.commit();
    }

    head.acquire("rate", formatKeys(1));
    head.execute(INCREMENT);
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("depot-1", "SELECT value FROM rate")).isEqualTo(2);
  }

  @Test
  void copiedDiskWaitsForTheDepot() throws Exception {
    Path disk = copyHubDiskWhileIsolated();
    incrementOnlyAtDepot();
    cluster.restoreDisk("hub-1", disk);
    startHub();
    assertWaitsForDepot(2);
  }

  @Test
  void rolledBackDiskWaitsForTheDepotIfTheHeadOfficeHasALostEdit() throws Exception {
    Path disk = copyHubDiskWhileIsolated();
    cluster.healLink("hub-1");
    hub.execute(INCREMENT);
    cluster.waitUntilValue("head", "SELECT value FROM rate", 1);
    cluster.cutLink("hub-1");
    incrementOnlyAtDepot();
    rollBackHub(disk);
    assertWaitsForDepot(3);
  }

  @Test
  void rolledBackDiskWaitsForTheDepotIfTheHeadOfficeHasALostMarker() throws Exception {
    Path disk = copyHubDiskWhileIsolated();
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.healLink("hub-1");
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    cluster.cutLink("hub-1");
    incrementOnlyAtDepot();
    rollBackHub(disk);
    assertWaitsForDepot(2);
  }

  @Test
  void restoredDatabaseDoesNotWaitForADepotThatWentOfflineBeforeTheBackup() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    waitUntilOnlyTheUplinkIsRecorded();
    Path disk = copyHubDiskWhileIsolated();
    restoreHubDatabase(disk);
    head.acquire("rate", formatKeys(1));
    head.execute(INCREMENT);
    assertThat(cluster.queryString("hub-1", "SELECT rowship.are_tokens_resumed()")).isEqualTo("f");
  }

  @Test
  void restoredDatabaseWaitsForADepotThatHasALostEdit() throws Exception {
    Path disk = copyHubDiskWhileIsolated();
    incrementOnlyAtDepot();
    Waits.waitUntilAsserted(() -> assertThat(readOpenIds()).doesNotContain(3));
    restoreHubDatabase(disk);
    cluster.waitUntilValue("hub-1", "SELECT pending_ids FROM rowship.token_resumption", "{3}");
    assertThat(getHubDirectory().resolve(OfficeDirectory.LINKS_FILE)).doesNotExist();
    assertWaitsForDepot(2);
  }

  /**
   * As with {@code cp -a} or {@code rsync} into the existing directory, the key keeps its inode.
   */
  @Test
  void restoredDatabaseWaitsForTheDepotIfTheLinkRecordIsRestoredInPlace() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    waitUntilOnlyTheUplinkIsRecorded();
    Path disk = copyHubDiskWhileIsolated();
    cluster.start("depot-1", ProcessKind.AGENT);
    incrementOnlyAtDepot();
    cluster.kill("hub-1", ProcessKind.BOTH);
    Path copy = disk.resolve(OfficeDirectory.LINKS_FILE);
    long writtenAtMillis =
        Json.decode(Files.readAllBytes(copy), LinkRecord.class).writtenAtMillis();
    Waits.waitUntilAsserted(
        () -> assertThat(System.currentTimeMillis()).isGreaterThan(writtenAtMillis + 2000));
    Commands.runCommand("cp", "-a", copy.toString(), getHubDirectory().toString());
    restoreHubDatabase(disk);
    assertWaitsForDepot(2);
  }

  @Test
  void rebootedHeadOfficeDoesNotWaitForTheDepotOfAFencedHub() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.kill("hub-1", ProcessKind.BOTH);
    cluster.start("hub-1", ProcessKind.BOTH);
    hub.acquire("rate", formatKeys(1));
    cluster.kill("head", ProcessKind.BOTH);
    cluster.start("head", ProcessKind.BOTH);
    cluster.waitUntilValue("head", "SELECT rowship.are_tokens_resumed()", "t");
    head.execute("INSERT INTO rate VALUES (2, 0); DELETE FROM rate WHERE id = 2");
  }

  private static void waitUntilOnlyTheUplinkIsRecorded() {
    Waits.waitUntilAsserted(() -> assertThat(readOpenIds()).containsExactly(HEAD_ID));
  }

  private static Set<Integer> readOpenIds() throws IOException {
    return Json.decode(
            Files.readAllBytes(getHubDirectory().resolve(OfficeDirectory.LINKS_FILE)),
            LinkRecord.class)
        .openIds();
  }

  /** The agent's files stay. */
  private static void restoreHubDatabase(Path disk) throws IOException {
    cluster.kill("hub-1", ProcessKind.BOTH);
    Path data = cluster.getOffice("hub-1").getServer().dataDirectory();
    Commands.runCommand("rm", "-rf", data.toString());
    Commands.runCommand(
        "cp", "-rT", disk.resolve(getHubDirectory().relativize(data)).toString(), data.toString());
    startHub();
  }

  private void incrementOnlyAtDepot() throws SQLException, IOException {
    hub.execute(INCREMENT);
    String query = "SELECT value FROM rate";
    cluster.waitUntilValue("depot-1", query, cluster.queryLong("hub-1", query));
    cluster.kill("depot-1", ProcessKind.AGENT);
  }

  private void assertWaitsForDepot(int expectedValue) throws SQLException, IOException {
    cluster.waitUntilValue("hub-1", "SELECT pending_ids FROM rowship.token_resumption", "{3}");
    hub.assertFailure(TokenClient.createCall("rate", formatKeys(1), "4 s"), "RS002", "suspended");
    cluster.start("depot-1", ProcessKind.AGENT);
    hub.acquire("rate", formatKeys(1));
    hub.execute(INCREMENT);
    cluster.waitUntilValue("head", "SELECT value FROM rate", expectedValue);
  }

  /** Returns a snapshot of the running hub's disk. No later change reaches the head office. */
  private static Path copyHubDiskWhileIsolated() throws IOException {
    cluster.cutLink("hub-1");
    Path copy = cluster.getDirectory().resolve("_snapshot-" + System.nanoTime());
    cluster.pause("hub-1", ProcessKind.BOTH);
    Commands.runCommand("cp", "-rT", getHubDirectory().toString(), copy.toString());
    cluster.resume("hub-1", ProcessKind.BOTH);
    return copy;
  }

  /** Like the rollback of a volume, this leaves the change time of the files that show a copy. */
  private static void rollBackHub(Path disk) throws IOException {
    cluster.kill("hub-1", ProcessKind.BOTH);
    String directory = getHubDirectory().toString();
    Commands.runCommand(
        "find",
        directory,
        "-type",
        "f",
        "!",
        "-name",
        "PG_VERSION",
        "!",
        "-path",
        "*/tls/*",
        "-delete");
    Commands.runCommand("cp", "-rT", "--no-clobber", disk.toString(), directory);
    startHub();
  }

  /** The head office closes the cut link first, or the healing would deliver what it holds. */
  private static void startHub() throws IOException {
    cluster.kill("head", ProcessKind.AGENT);
    cluster.healLink("hub-1");
    cluster.start("head", ProcessKind.AGENT);
    cluster.start("hub-1", ProcessKind.BOTH);
  }

  private static Path getHubDirectory() {
    return cluster.getOffice("hub-1").getDirectory();
  }

  /** Does what the agent does for a recall that arrived just before the cut. */
  private static void releaseAtHub() throws SQLException {
    try (Connection connection = cluster.getOffice("hub-1").connectAsAdmin()) {
      Sql.execute(connection, "SET session_replication_role = replica");
      InternalWrite.STAMP.markSession(connection);
      TokenTable table =
          new TokenTable(
              connection,
              CatalogReader.readCatalog(connection).getUserTables().get(0).schemaVersion());
      List<Transfer> releases =
          table.readTokens(table.findKeysHeldBy(new int[] {HUB_ID}, 1)).entrySet().stream()
              .map(entry -> new Transfer(entry.getKey(), entry.getValue(), HEAD_ID, false))
              .toList();
      assertThat(table.transferRows(releases, true)).hasSize(1);
    }
  }
}

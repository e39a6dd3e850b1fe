package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A first copy travels as a file. */
final class FirstCopyFileIT {
  private static final String EXPORT_COUNT =
      "SELECT count(*) FROM rowship.outgoing_state WHERE peer_id < 0";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nfull: {id: 2, parent: head, fallbacks: []}\npartial: {id: 3, parent: head, subscription: [0], fallbacks: []}",
              "item: {scope: [site]}",
              "CREATE TABLE item (id int, site int, body text, PRIMARY KEY (id, site))")
          .withSeed(
              "INSERT INTO item SELECT i, i % 2, (SELECT string_agg(md5(i || '-' || j), '') FROM generate_series(1, 30) j) FROM generate_series(1, 20000) i");

  @TempDir Path directory;

  private Path exportCopy(String office) throws IOException {
    Path file = directory.resolve(office + ".copy");
    cluster.runCommand("office", "export-copy", office, "--output=" + file).assertSuccess();
    return file;
  }

  private static CommandResult importCopy(String office, Path file) throws IOException {
    return cluster.runCommand("office", "import-copy", file.toString(), "--office=" + office);
  }

  /** Leaves {@code office} joined, without rows and without an agent. */
  private static void rebuildOffice(String office) throws IOException {
    cluster.waitUntilConverged();
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.outgoing_state", 0);
    cluster.deleteDisk(office);
    cluster.start(office, ProcessKind.DATABASE);
  }

  /** The link needs over 5 minutes for the rows, which exceeds each wait of these tests. */
  private static void startSlowTransfer(String office) throws IOException {
    cluster.slowLink(office, 0, 0.1);
    cluster.start(office, ProcessKind.AGENT);
    cluster.waitUntilValue(office, "SELECT EXISTS (TABLE rowship.part)::int", 1);
  }

  private static long readReceivedBytes(String office) throws Exception {
    return cluster
        .sendGet(office, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("rowship_received_bytes_total"))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void replacesARunningTransferAndCatchesUpByReplay() throws Exception {
    rebuildOffice("full");
    Path file = exportCopy("full");
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    cluster.execute(
        "head", "UPDATE item SET body = 'later' WHERE id = 1; DELETE FROM item WHERE id = 2");
    cluster.execute("partial", "INSERT INTO item VALUES (-1, 0, 'later')");
    startSlowTransfer("full");

    importCopy("full", file).assertSuccess();

    cluster.waitUntilValue("full", "SELECT has_rows::int FROM rowship.local_state", 1);
    cluster.execute("full", "INSERT INTO item VALUES (-2, 0, 'own')");
    cluster.waitUntilConverged();
    assertThat(readReceivedBytes("full")).isLessThan(Files.size(file) / 2);
    cluster.waitUntilValue("head", EXPORT_COUNT, 0);
    importCopy("full", file).assertFailure("already has its first copy");
  }

  @Test
  void refusesBadFilesAndCatchesUpBySnapshotAfterTheLogHasExpired() throws Exception {
    rebuildOffice("partial");
    Path file = exportCopy("partial");
    byte[] content = Files.readAllBytes(file);
    Path badFile =
        Files.write(directory.resolve("bad"), Arrays.copyOf(content, content.length / 2));
    importCopy("partial", badFile).assertFailure("is truncated");
    importCopy("partial", exportCopy("full"))
        .assertFailure("is for full (all rows), but this office is partial (subscription 0)");
    assertThat(cluster.queryLong("partial", "SELECT count(*) FROM rowship.part")).isZero();
    cluster.runCommand("office", "export-copy", "full", "--discard").assertSuccess();
    assertThat(cluster.queryLong("head", EXPORT_COUNT)).isOne();
    cluster
        .runCommand("office", "export-copy", "partial", "--office=full", "--output=" + badFile)
        .assertFailure("run this command at head");
    SnapshotFixtures.raiseLogStart(
        cluster, "UPDATE item SET body = 'expired' WHERE id = 4; DELETE FROM item WHERE id = 6");

    assertThat(importCopy("partial", file).assertSuccess().stdout()).contains("once it runs");
    cluster.start("partial", ProcessKind.AGENT);

    cluster.waitUntilConverged();
    assertThat(readReceivedBytes("partial")).isLessThan(content.length / 2);
    cluster.waitUntilValue("head", EXPORT_COUNT, 0);
  }

  @Test
  void usesOnlyAnExportThatFollowsTheLastMigration() throws Exception {
    cluster.execute("head", "INSERT INTO item VALUES (-10, 0, NULL)");
    rebuildOffice("partial");
    Path file = exportCopy("partial");
    importCopy("partial", file).assertSuccess();
    cluster.execute("head", "UPDATE item SET body = '' WHERE id = -10");
    cluster
        .applyMigration(
            "ALTER TABLE item ALTER body SET NOT NULL", "--assume-current", "--allow-constraints")
        .assertSuccess();
    cluster.slowLink("partial", 0, 0.1);
    cluster.start("partial", ProcessKind.AGENT);
    Waits.waitUntilAsserted(
        () -> importCopy("partial", file).assertFailure("is outdated: a migration"));

    cluster.executeAsAdmin(
        "head",
        "UPDATE rowship.part SET stored_at = now() - interval '31 days' WHERE part_index = 0");
    cluster.waitUntilValue("head", EXPORT_COUNT, 0);
    Waits.waitUntilAsserted(
        () -> importCopy("partial", file).assertFailure("no longer has this export"));
    cluster.healLink("partial");

    cluster.waitUntilConverged();
    rebuildOffice("partial");
    importCopy("partial", exportCopy("partial")).assertSuccess();
    cluster.start("partial", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    assertThat(readReceivedBytes("partial")).isLessThan(Files.size(file) / 2);
  }
}

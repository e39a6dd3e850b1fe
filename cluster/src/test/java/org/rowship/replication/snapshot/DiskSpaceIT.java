package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.ServerHost;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Tmpfs;
import org.rowship.testing.Waits;

/** The measurement of the disk space that a merge needs and has. */
class DiskSpaceIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              SnapshotFixtures.OFFICES,
              "item: {}\narchive: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, name text);
              CREATE TABLE archive (id int PRIMARY KEY)
              """)
          .withPostgresSetting("listen_addresses", "127.0.0.1,127.0.1.1");

  @Test
  void recognizesServerAtOtherLoopbackAddress() throws Exception {
    String url =
        cluster.getOffice("head").getServer().getAdminUrl().replace("127.0.0.1", "127.0.1.1");
    try (Connection connection = new Database(url).connectWithDefaults()) {
      assertThat(Sql.queryBoolean(connection, "SELECT inet_server_addr() <> inet_client_addr()"))
          .isTrue();
      assertThat(ServerHost.isLocal(connection)).isTrue();
    }
  }

  @Test
  void refusesMeasurementToApplication() {
    assertThatThrownBy(() -> cluster.execute("head", "SELECT rowship.read_free_space()"))
        .hasMessageContaining("permission denied");
  }

  @Test
  void waitsForADeclarationOfSpaceThatNobodyCanMeasure() throws Exception {
    Path data = cluster.getOffice("depot").getServer().dataDirectory();
    Path wal = data.resolve("pg_wal");
    String measurement =
        cluster.queryString(
            "depot", "SELECT pg_get_functiondef('rowship.read_free_space'::regproc)");
    // This is the function's result on a server that runs no programs.
    cluster.executeAsAdmin(
        "depot",
        "CREATE OR REPLACE FUNCTION rowship.read_free_space() RETURNS text RETURN NULL; UPDATE rowship.retention SET unmeasured_disk_bytes = 1000");
    cluster.getOffice("depot").stop();
    Files.move(wal, data.resolve("hidden_wal"));
    try {
      Files.createSymbolicLink(wal, Path.of("/proc/self/cwd/hidden_wal"));
      SnapshotFixtures.raiseLogStart(
          cluster, "INSERT INTO archive SELECT generate_series(1, 1000)");
      cluster.start("depot", ProcessKind.BOTH);
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.readAgentLog("depot")).contains("unmeasured_disk_bytes"));
      assertThat(cluster.queryLong("depot", "SELECT count(*) FROM archive")).isZero();

      cluster.executeAsAdmin(
          "depot", "UPDATE rowship.retention SET unmeasured_disk_bytes = DEFAULT");
      cluster.waitUntilValue("depot", "SELECT count(*) FROM archive", 1000);
      cluster.executeAsAdmin("depot", measurement);
      cluster.waitUntilConverged();
    } finally {
      cluster.getOffice("depot").stop();
      Files.delete(wal);
      Files.move(data.resolve("hidden_wal"), wal);
    }
  }

  /** A link through {@code /proc/self/cwd} resolves only for the server. */
  @Test
  void waitsForSpaceOnWalDiskThatAgentCannotSee(@TempDir Path disk) throws Exception {
    Path data = cluster.getOffice("depot").getServer().dataDirectory();
    Path wal = data.resolve("pg_wal");
    Files.createSymbolicLink(data.resolve("wal_disk"), disk);
    Tmpfs tmpfs = Tmpfs.mount(disk);
    cluster.getOffice("depot").stop();
    Commands.runCommand("mv", wal.toString(), disk.toString());
    try {
      Files.createSymbolicLink(wal, Path.of("/proc/self/cwd/wal_disk/pg_wal"));
      SnapshotFixtures.raiseLogStart(
          cluster,
          "INSERT INTO item SELECT i, repeat(md5(i::text), 30) FROM generate_series(1, 100000) i");
      tmpfs.setFreeBytes(40 << 20);
      cluster.start("depot", ProcessKind.DATABASE);
      cluster.executeAsAdmin(
          "depot", "CREATE PUBLICATION rules_out_exchange FOR TABLE public.item");
      String startTime = cluster.queryString("depot", "SELECT pg_postmaster_start_time()");
      cluster.start("depot", ProcessKind.AGENT);
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.readAgentLog("depot"))
                  .containsPattern("of disk space are free(?!; the server cannot)"));

      tmpfs.setFreeBytes(800 << 20);
      SnapshotFixtures.waitUntilMerged(cluster);
      assertThat(cluster.queryString("depot", "SELECT pg_postmaster_start_time()"))
          .isEqualTo(startTime);
      cluster.executeAsAdmin("depot", "DROP PUBLICATION rules_out_exchange");
    } finally {
      cluster.getOffice("depot").stop();
      Files.delete(wal);
      Commands.runCommand("mv", disk + "/pg_wal", wal.toString());
      tmpfs.unmount();
    }
  }
}

package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Tmpfs;
import org.rowship.testing.Waits;

/** Fills a tmpfs under a hub's files while all offices write. It needs the privilege to mount. */
class FullDiskIT {
  private static final String HUB = "hub-1";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(TestCluster.CHAIN, LiveTraffic.TABLES, LiveTraffic.SCHEMA);

  @ParameterizedTest
  @CsvSource({
    "postgres/base, could not extend file",
    "postgres/pg_wal, could not write to file",
    "., No space left on device"
  })
  void resumesOnceSpaceIsFreed(String subdirectory, String expectedError) throws Exception {
    Path directory = cluster.getOffice(HUB).getDirectory().resolve(subdirectory).normalize();
    Path copy = cluster.getDirectory().resolve("_copy");
    cluster.execute(HUB, "DELETE FROM item");
    cluster.waitUntilConverged();
    cluster.kill(HUB, ProcessKind.BOTH);
    copyDirectory(directory, copy);
    Tmpfs tmpfs = Tmpfs.mount(directory);
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "depot-1")) {
      copyDirectory(copy, directory);
      cluster.start(HUB, ProcessKind.BOTH);
      long logOffset = readServerLog().length();
      tmpfs.setFreeBytes(1 << 20);

      List<String> savedKeys = insertUntilFailure();
      cluster.execute(
          "head", "INSERT INTO item SELECT -i, md5(i::text) FROM generate_series(1, 20000) i");
      Waits.waitUntilAsserted(
          () -> assertThat(readServerLog().substring((int) logOffset)).contains(expectedError));
      cluster.runCommand("wait", "--timeout", "3s").assertFailure("not converged");

      tmpfs.setFreeBytes(1L << 30);
      cluster.start(HUB, ProcessKind.DATABASE);
      traffic.assertDelivered();
      assertThat(cluster.queryStrings("depot-1", "SELECT id FROM item WHERE id > 0"))
          .isNotEmpty()
          .containsAll(savedKeys);
      assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM item WHERE id < 0"))
          .isEqualTo(20000);
      cluster.runCommand("verify").assertSuccess();
    } finally {
      cluster.kill(HUB, ProcessKind.BOTH);
      copyDirectory(directory, copy);
      tmpfs.unmount();
      copyDirectory(copy, directory);
    }
  }

  /** Returns the keys of the committed rows, each of about 100 KB that do not compress. */
  private static List<String> insertUntilFailure() {
    List<String> keys = new ArrayList<>();
    try {
      while (true) {
        keys.add(
            cluster.queryString(
                HUB,
                "INSERT INTO item SELECT rowship.next_key(), string_agg(gen_random_uuid()::text, '') FROM generate_series(1, 3000) RETURNING id"));
      }
    } catch (SQLException e) {
      return keys;
    }
  }

  private static String readServerLog() throws IOException {
    return cluster.getOffice(HUB).getServer().process().readLogTail(Integer.MAX_VALUE);
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    Commands.runCommand("find", target.toString(), "-mindepth", "1", "-delete");
    Commands.runCommand("cp", "-aT", source.toString(), target.toString());
  }
}

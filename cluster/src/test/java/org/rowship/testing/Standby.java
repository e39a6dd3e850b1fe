package org.rowship.testing;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.postgres.PostgresServer;
import org.rowship.cluster.process.ManagedProcess;
import org.rowship.coordination.membership.Backups;

/** A hot standby of an office's database, with {@code hot_standby_feedback}. */
public record Standby(PostgresServer server) implements AutoCloseable {
  /** Returns once the primary has the standby's feedback. */
  public static Standby start(TestCluster cluster, String office) throws Exception {
    PostgresServer primary = cluster.getOffice(office).getServer();
    Path directory = new Backups(cluster, office).createBaseBackup();
    Files.createFile(directory.resolve("standby.signal"));
    Files.copy(directory.resolve("cluster.conf"), directory.resolve("primary.conf"));
    PostgresServer server =
        new PostgresServer(
            primary.installation(),
            directory,
            PortRange.reservePorts(1),
            primary.credentials(),
            new ManagedProcess(
                "the standby", Path.of(directory + ".pid"), Path.of(directory + ".log")));
    try {
      server.start(
          ImmutableMap.of(
              "include",
              "primary.conf",
              "primary_conninfo",
              primary.getAdminUrl(),
              "hot_standby_feedback",
              "on",
              "wal_receiver_status_interval",
              "1"));
      cluster.waitUntilValue(
          office,
          "SELECT count(backend_xmin) FROM pg_stat_activity WHERE backend_type = 'walsender' AND datname IS NULL",
          1);
    } catch (Exception | AssertionError e) {
      server.kill();
      throw e;
    }
    return new Standby(server);
  }

  @Override
  public void close() throws IOException {
    server.kill();
  }
}

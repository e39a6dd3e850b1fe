package org.rowship.cluster.postgres;

import java.io.IOException;
import java.sql.SQLException;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.testing.TestCluster;

/** Simulates a server that has run billions of transactions. */
public final class TransactionIds {
  private TransactionIds() {}

  /** Stops the agent, freezes all rows and sets the next ID to {@code segmentIndex} * 2^20. */
  public static void advanceToSegment(TestCluster cluster, String office, long segmentIndex)
      throws IOException, SQLException {
    PostgresServer server = cluster.getOffice(office).getServer();
    PostgresInstallation installation = server.installation();
    cluster.kill(office, ProcessKind.AGENT);
    cluster.waitUntilValue(office, "SELECT count(*) FROM pg_replication_slots WHERE active", 0);
    cluster.executeAsAdmin(
        office,
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots; ALTER DATABASE template0 ALLOW_CONNECTIONS true");
    Commands.runCommand(
        installation.getProgram("vacuumdb"),
        "--all",
        "--freeze",
        "--maintenance-db=" + server.getAdminUrl());
    cluster.getOffice(office).stop();
    Commands.runCommand(
        installation
            .buildServerCommand(
                "pg_resetwal",
                server.dataDirectory(),
                "-x",
                Long.toString(segmentIndex << 20),
                PostgresInstallation.DATA_PATH)
            .toArray(String[]::new));
    cluster.start(office, ProcessKind.DATABASE);
  }
}

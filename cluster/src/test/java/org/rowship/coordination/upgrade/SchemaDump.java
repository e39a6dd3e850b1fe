package org.rowship.coordination.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.rowship.cluster.postgres.PostgresServer;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** Makes the schema of an upgraded office comparable with that of a new one. */
final class SchemaDump {
  private SchemaDump() {}

  /**
   * Writes the definitions, owners and privileges of all objects, and what the DDL guard expects.
   */
  static Path dumpSchema(TestCluster cluster, String office) throws IOException, SQLException {
    cluster.waitUntilFirstCopyCleanedUp(office);
    PostgresServer server = cluster.getOffice(office).getServer();
    ProcessBuilder builder =
        new ProcessBuilder(
            server.installation().getProgram("pg_dump"), "--schema-only", server.getAdminUrl());
    String definitions = CommandResult.runProcess(builder).assertSuccess().stdout();
    return Files.writeString(
        Files.createTempFile(cluster.getDirectory(), "_schema-", ".sql"),
        definitions.replaceAll(
                "(?m)^\\\\(un)?restrict .*|(?<= _origin bigint DEFAULT )'\\d+'|START WITH \\d{16,}",
                "")
            + String.join(
                "\n",
                cluster.queryStrings(
                    office, "SELECT t::text FROM rowship.replicated_table t ORDER BY table_id")));
  }
}

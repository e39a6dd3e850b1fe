package org.rowship.coordination.membership;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.postgres.PostgresServer;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Backs up and restores one office with PostgreSQL's own tools. */
public record Backups(TestCluster cluster, String office) {
  public Path createDump(String... options) throws IOException {
    Path dump = Files.createTempFile(cluster.getDirectory(), "_dump-", "");
    runTool(
        "pg_dump",
        ObjectArrays.concat(
            new String[] {"--format=custom", "--file=" + dump}, options, String.class));
    return dump;
  }

  /** Replaces the database inside the running server. The agent is stopped first. */
  public void restoreDump(Path dump) throws IOException, SQLException {
    restoreDump(dump, readOwner());
  }

  /** Restores into an empty database that belongs to {@code owner}. */
  public void restoreDump(Path dump, String owner) throws IOException, SQLException {
    recreateDatabase(owner);
    runTool("pg_restore", "--exit-on-error", dump.toString());
  }

  /** Runs all statements of {@code dump}, and then throws if any has failed. */
  public void restoreDumpDespiteErrors(Path dump) throws IOException, SQLException {
    recreateDatabase(readOwner());
    runTool("pg_restore", dump.toString());
  }

  /** Restores one {@code --section} of {@code dump}. The first one replaces the database. */
  public void restoreDumpSection(Path dump, String section, String... options)
      throws IOException, SQLException {
    if (section.equals("pre-data")) {
      recreateDatabase(readOwner());
    }
    runTool(
        "pg_restore",
        ObjectArrays.concat(
            new String[] {"--exit-on-error", "--section=" + section, dump.toString()},
            options,
            String.class));
  }

  private String readOwner() throws SQLException {
    return cluster.queryString(
        office, "SELECT datdba::regrole FROM pg_database WHERE datname = current_database()");
  }

  private void recreateDatabase(String owner) throws IOException, SQLException {
    cluster.kill(office, ProcessKind.AGENT);
    String url = getServer().getAdminUrl();
    String name = URI.create(url).getPath().substring(1);
    cluster.waitUntilValue(office, "SELECT count(*) FROM pg_replication_slots WHERE active", 0);
    try (Connection connection =
        new Database(url.substring(0, url.lastIndexOf('/')) + "/template1").connect()) {
      Sql.execute(connection, "DROP DATABASE " + name + " WITH (FORCE)");
      Sql.execute(connection, "CREATE DATABASE " + name + " OWNER " + owner);
    }
  }

  /** Returns a base backup, which has no replication slots. */
  public Path createBaseBackup() throws IOException {
    Path backup = Files.createTempDirectory(cluster.getDirectory(), "_base-");
    runTool("pg_basebackup", "--checkpoint=fast", "--no-sync", "--pgdata=" + backup);
    return backup;
  }

  /** Leaves the office down. */
  public void restoreBaseBackup(Path backup) throws IOException {
    cluster.kill(office, ProcessKind.BOTH);
    replaceDataDirectory(backup);
  }

  /** Leaves the database down, and the agent as it is. */
  public void replaceDataDirectory(Path backup) throws IOException {
    cluster.kill(office, ProcessKind.DATABASE);
    String dataDirectory = getServer().dataDirectory().toString();
    Commands.runCommand("chown", "-R", "--reference=" + dataDirectory, backup.toString());
    Commands.runCommand("rm", "-rf", dataDirectory);
    Commands.runCommand("mv", backup.toString(), dataDirectory);
  }

  private void runTool(String name, String... arguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            getServer().installation().getProgram(name), "--dbname=" + getServer().getAdminUrl());
    // The product must not recognize a tool by its name.
    builder.environment().put("PGAPPNAME", "nightly-backup");
    builder.command().addAll(List.of(arguments));
    Commands.runCommand(name, builder, "");
  }

  private PostgresServer getServer() {
    return cluster.getOffice(office).getServer();
  }
}

package org.rowship.cluster.postgres;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.FileMutex;

/** An empty data directory with the cluster's roles. Copying it is much faster than initdb. */
public final class DataTemplate {
  private final Path directory;
  private final PostgresInstallation installation;
  private final Credentials credentials;

  public DataTemplate(Path directory, PostgresInstallation installation, Credentials credentials) {
    this.directory = directory;
    this.installation = installation;
    this.credentials = credentials;
  }

  /** Creates the template if it is missing, and copies it to {@code dataDirectory}. */
  public void copyTo(Path dataDirectory) throws IOException {
    FileMutex.runLocked(
        directory,
        () -> {
          if (!Files.exists(directory)) {
            Files.move(createDirectory(), directory);
          }
        });
    Commands.runCommand("cp", "-aT", directory.toString(), dataDirectory.toString());
  }

  private Path createDirectory() throws IOException {
    Path data = Files.createTempDirectory(directory.getParent(), "initdb-");
    PostgresInstallation.setOwnership(data);
    runProgram(
        "initdb",
        installation.buildServerCommand(
            "initdb",
            data,
            "-D",
            PostgresInstallation.DATA_PATH,
            "--no-sync",
            "--auth=reject",
            "--encoding=UTF8",
            "--locale=C",
            "--lc-ctype=C.UTF-8",
            "--username=" + Credentials.ADMIN_ROLE),
        "");
    runProgram(
        "creating the roles",
        installation.buildServerCommand(
            "postgres",
            data,
            "--single",
            "-F",
            "-c",
            "exit_on_error=on",
            "-D",
            PostgresInstallation.DATA_PATH,
            "postgres"),
        String.join(
            "\n",
            "ALTER ROLE %s PASSWORD '%s'"
                .formatted(Credentials.ADMIN_ROLE, credentials.adminPassword()),
            "CREATE ROLE %s LOGIN PASSWORD '%s'"
                .formatted(Credentials.APPLICATION_ROLE, credentials.applicationPassword()),
            "CREATE DATABASE %s OWNER %s STRATEGY file_copy\n"
                .formatted(Credentials.DATABASE, Credentials.APPLICATION_ROLE)));
    Files.writeString(
        data.resolve("pg_hba.conf"),
        "host all all 127.0.0.1/32 scram-sha-256\nhost replication all 127.0.0.1/32 scram-sha-256\n");
    Files.writeString(
        data.resolve("postgresql.conf"),
        "include '" + PostgresServer.SETTINGS_FILE + "'\n",
        StandardOpenOption.APPEND);
    return data;
  }

  private static void runProgram(String description, List<String> command, String input)
      throws IOException {
    Commands.runCommand(description, new ProcessBuilder(command).directory(new File("/")), input);
  }
}

package org.rowship.cluster.postgres;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.ManagedProcess;
import org.rowship.platform.config.PrivateFiles;

/** One office's PostgreSQL server. */
public record PostgresServer(
    PostgresInstallation installation,
    Path dataDirectory,
    int port,
    Credentials credentials,
    ManagedProcess process) {
  static final String SETTINGS_FILE = "cluster.conf";
  private static final int SHARED_MEMORY_LINE_INDEX = 6;
  private static final int STATUS_LINE_INDEX = 7;

  public String getApplicationUrl() {
    return formatUrl(Credentials.APPLICATION_ROLE + ":" + credentials.applicationPassword());
  }

  public String getAdminUrl() {
    return formatUrl(Credentials.ADMIN_ROLE + ":" + credentials.adminPassword());
  }

  /** Starts the server unless it exists, and waits until it accepts connections. */
  public void start(Map<String, String> settings) throws IOException {
    if (process.getState() == ManagedProcess.State.STOPPED) {
      Map<String, String> allSettings = new LinkedHashMap<>(settings);
      allSettings.put("port", Integer.toString(port));
      PrivateFiles.writeText(
          dataDirectory.resolve(SETTINGS_FILE), ServerSettings.formatFile(allSettings));
      // A restored copy names an old process ID. PostgreSQL still detects a second server on the
      // directory, by its shared memory key.
      Files.deleteIfExists(getPidFile());
      PostgresInstallation.setOwnership(dataDirectory);
      // The launcher's malloc settings would make a backend map each large parameter anew.
      process.start(
          installation.buildServerCommand(
              "postgres", dataDirectory, "-D", PostgresInstallation.DATA_PATH),
          "MALLOC_");
    }
    if (process.getState() != ManagedProcess.State.PAUSED) {
      process.waitUntilReady(this::isReady);
    }
  }

  /**
   * Sends SIGKILL, and removes the server's System V shared memory segment. Only a restart in the
   * same directory would reuse it, and a host allows 4,096 segments by default.
   */
  public void kill() throws IOException {
    boolean wasStopped = process.getState() == ManagedProcess.State.STOPPED;
    String keyAndId = wasStopped ? "" : readPidFileLine(SHARED_MEMORY_LINE_INDEX);
    process.kill();
    if (!keyAndId.isBlank()) {
      // A server that is ending can have removed the segment itself.
      Commands.runCommand("sh", "-c", "set -- $1; ipcrm -m \"$2\"; true", "sh", keyAndId);
    }
  }

  /**
   * Runs {@code file} with psql as the application role, and stops at the first error.
   *
   * @param description names the file in an error
   */
  public void runScript(String description, Path file) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            installation.getProgram("psql"),
            "--no-psqlrc",
            "--no-password",
            "--quiet",
            "--output=/dev/null",
            "--set=ON_ERROR_STOP=1",
            "--file=" + file,
            formatUrl(Credentials.APPLICATION_ROLE));
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder.environment().put("PGPASSWORD", credentials.applicationPassword());
    builder.environment().put("PGCLIENTENCODING", "UTF8");
    builder.environment().put("PGOPTIONS", "-c client_min_messages=error");
    Commands.runCommand(description, builder, "");
  }

  /** Reads the status that pg_ctl also waits for. */
  private boolean isReady() throws IOException {
    return readPidFileLine(STATUS_LINE_INDEX).startsWith("ready");
  }

  /** Returns an empty string if the file or the line does not exist. */
  private String readPidFileLine(int index) throws IOException {
    try {
      List<String> lines = Files.readAllLines(getPidFile());
      return index < lines.size() ? lines.get(index) : "";
    } catch (NoSuchFileException e) {
      return "";
    }
  }

  private Path getPidFile() {
    return dataDirectory.resolve("postmaster.pid");
  }

  private String formatUrl(String userInfo) {
    return "postgresql://" + userInfo + "@127.0.0.1:" + port + "/" + Credentials.DATABASE;
  }
}

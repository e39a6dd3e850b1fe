package org.rowship.doctor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.rowship.admin.AdminClient;
import org.rowship.admin.AdminException;
import org.rowship.config.OfficeDirectory;
import org.rowship.database.Sql;
import org.rowship.status.NetworkStatus;
import org.rowship.status.OfficeStatus;
import org.rowship.status.ProblemFinder;
import org.rowship.status.StatusRequest;
import org.rowship.status.StatusService;
import org.rowship.text.TextTable;

/** Checks one office. It changes nothing, and works while the agent is stopped. */
public final class Doctor {
  private static final int DATABASE_TIMEOUT_SECONDS = 15;

  private Doctor() {}

  /** {@code healthy} is false if a check has the level error. */
  public record Report(boolean healthy, List<Check> checks) {
    public String formatText() {
      TextTable table = new TextTable("RESULT", "CHECK", "ACTUAL");
      checks.forEach(check -> table.addRow(check.level().toString(), check.name(), check.actual()));
      return checks.stream()
          .filter(check -> check.level() != Check.Level.OK)
          .map(check -> TextTable.escapeControls(check.level() + ": " + check.formatFailure()))
          .collect(Collectors.joining("\n", table + "\n", ""));
    }
  }

  public static Report checkOffice(OfficeDirectory office) throws IOException {
    List<Check> checks = new ArrayList<>();
    DriverManager.setLoginTimeout(DATABASE_TIMEOUT_SECONDS);
    try (Connection connection = office.getDatabase().connect()) {
      connection.setNetworkTimeout(Runnable::run, DATABASE_TIMEOUT_SECONDS * 1000);
      checks.addAll(SettingChecks.checkSettings(connection));
      checks.addAll(SchemaChecks.checkSchema(connection, office.getOfficeId()));
      checks.add(checkDatabaseDisk(connection));
    } catch (SQLException e) {
      checks.add(
          Check.require(
              "database",
              false,
              "answers queries",
              String.valueOf(e.getMessage()),
              "start PostgreSQL, or correct 'database' in office.yaml"));
    }
    checks.add(FileChecks.checkFreeSpace("free space for the office directory", office.getPath()));
    checks.add(FileChecks.checkSecretFiles(office));
    checks.addAll(FileChecks.checkCertificates(office));
    checks.addAll(checkAgent(office));
    return new Report(
        checks.stream().noneMatch(check -> check.level() == Check.Level.ERROR), checks);
  }

  /** SQL cannot report free space, so this needs a server on this host. */
  private static Check checkDatabaseDisk(Connection connection) throws SQLException, IOException {
    String name = "free space for the database";
    List<Path> directories =
        Sql.query(
            connection,
            "SELECT current_setting('data_directory') WHERE inet_server_addr() IS NOT DISTINCT FROM inet_client_addr()",
            row -> Path.of(row.getString(1)));
    if (directories.isEmpty() || !Files.isDirectory(directories.get(0))) {
      return Check.recommend(
          name,
          false,
          "measurable",
          "the data directory is not accessible from here",
          "monitor the free space on the database's host");
    }
    return FileChecks.checkFreeSpace(name, directories.get(0));
  }

  private static List<Check> checkAgent(OfficeDirectory directory) throws IOException {
    NetworkStatus status;
    try {
      status = new AdminClient(directory).call(StatusService.GET, StatusRequest.ONCE);
    } catch (AdminException e) {
      return List.of(
          Check.recommend(
              "agent",
              false,
              "running",
              String.valueOf(e.getMessage()),
              "start it with 'rowship run', or read its log; links are checked only while it runs"));
    }
    List<Check> checks =
        new ArrayList<>(List.of(Check.recommend("agent", true, "running", "running", "")));
    for (OfficeStatus office : status.offices()) {
      boolean isOwn = office.name().equals(status.office());
      OfficeStatus.Link link = office.link();
      if (link != null && (isOwn || status.office().equals(office.parent()))) {
        boolean connected = link.state() == OfficeStatus.LinkState.CONNECTED;
        checks.add(
            Check.recommend(
                "link " + office.name() + " to " + office.parent(),
                connected,
                "connected",
                connected ? "connected" : ProblemFinder.describeDelay(office),
                "check that both agents run, and that %s can reach the address of %s"
                    .formatted(office.name(), office.parent())));
      }
      if (isOwn) {
        office
            .blockedLanes()
            .forEach(
                lane ->
                    checks.add(
                        Check.recommend(
                            "changes of " + lane.origin(),
                            false,
                            "applied",
                            lane.cause(),
                            "remove the cause; the apply resumes by itself")));
      }
    }
    return checks;
  }
}

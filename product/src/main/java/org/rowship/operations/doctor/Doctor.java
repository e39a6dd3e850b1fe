package org.rowship.operations.doctor;

import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.rowship.operations.status.NetworkStatus;
import org.rowship.operations.status.OfficeStatus;
import org.rowship.operations.status.StatusRequest;
import org.rowship.operations.status.StatusService;
import org.rowship.operations.verify.Verifier;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.task.ThreadPools;
import org.rowship.platform.text.TextTable;

/** Checks one office. It changes nothing, and works while the agent is stopped. */
public final class Doctor {
  private static final int DATABASE_TIMEOUT_SECONDS = 20;

  private Doctor() {}

  /** {@code healthy} is false if a check has the level error. */
  public record Report(boolean healthy, List<Check> checks) {
    public String formatText() {
      TextTable table = new TextTable("RESULT", "CHECK", "ACTUAL");
      checks.forEach(check -> table.addRow(check.level().toString(), check.name(), check.actual()));
      return checks.stream()
          .filter(check -> check.level() != Check.Level.OK && !Check.AS_STATED.equals(check.fix()))
          .map(check -> TextTable.escapeControls(check.level() + ": " + check.formatFailure()))
          .collect(Collectors.joining("\n", table + "\n", ""));
    }
  }

  public static Report checkOffice(OfficeDirectory office)
      throws IOException, InterruptedException {
    List<Check> checks = new ArrayList<>(checkDatabaseWithTimeout(office));
    checks.add(
        FileChecks.checkFreeSpace(
            "free space for the office directory",
            Files.getFileStore(office.getPath()).getUsableSpace()));
    checks.add(FileChecks.checkSecretFiles(office));
    checks.addAll(FileChecks.checkCertificates(office));
    checks.addAll(checkAgent(office));
    return new Report(
        checks.stream().noneMatch(check -> check.level() == Check.Level.ERROR), checks);
  }

  /** A paused server accepts the connection and never answers. */
  private static List<Check> checkDatabaseWithTimeout(OfficeDirectory office)
      throws InterruptedException {
    String failure;
    try {
      return ThreadPools.createBounded("doctor", 1)
          .submit(() -> checkDatabase(office))
          .get(DATABASE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      failure = String.valueOf(Objects.requireNonNull(e.getCause()).getMessage());
    } catch (TimeoutException e) {
      failure = "no answer in " + DATABASE_TIMEOUT_SECONDS + " s";
    }
    return List.of(
        Check.require(
            "database",
            false,
            "answers queries",
            failure,
            "start PostgreSQL, or correct 'database' in office.yaml"));
  }

  private static List<Check> checkDatabase(OfficeDirectory office)
      throws SQLException, IOException {
    try (Connection connection = office.getDatabase().connect()) {
      List<Check> checks = new ArrayList<>();
      checks.addAll(SettingChecks.checkSettings(connection));
      checks.addAll(SchemaChecks.checkSchema(connection, office.getOfficeId()));
      checks.addAll(SetupChecks.checkSetup(connection));
      return checks;
    }
  }

  /** Compares the schema with that of the reachable office that is nearest to the head office. */
  private static Check checkSharedSchema(OfficeDirectory directory, NetworkStatus status)
      throws IOException, InterruptedException {
    Set<Integer> otherIds =
        status.offices().stream()
            .filter(office -> office.reachable() && !office.name().equals(status.office()))
            .limit(1)
            .map(OfficeStatus::id)
            .collect(Collectors.toSet());
    List<String> differences =
        Verifier.compareSchemas(directory, otherIds, Duration.ofSeconds(DATABASE_TIMEOUT_SECONDS));
    return Check.require(
        "shared schema",
        differences.isEmpty(),
        "the same at all offices",
        differences.isEmpty() ? "no difference found" : String.join("; ", differences),
        "correct the office that differs; add a missing foreign key as NOT VALID if rows violate it");
  }

  private static List<Check> checkAgent(OfficeDirectory directory)
      throws IOException, InterruptedException {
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
              "correct that cause, or read the agent's log; links are checked only while it runs with its database"));
    }
    List<Check> checks =
        new ArrayList<>(List.of(Check.recommend("agent", true, "running", "running", "")));
    checks.add(checkSharedSchema(directory, status));
    if (status.isFromHeadOffice()) {
      checks.add(FileChecks.checkAuthorityKey(directory));
    }
    checks.addAll(LinkChecks.checkLinks(status));
    // A link that is down is also a problem of its child.
    Set<String> reportedValues = checks.stream().map(Check::actual).collect(Collectors.toSet());
    for (NetworkStatus.Problem problem : status.problems()) {
      if (problem.office().equals(status.office()) && !reportedValues.contains(problem.message())) {
        checks.add(
            Check.recommend(
                "status",
                false,
                "no problem",
                problem.message(),
                "follow that advice; replication resumes by itself"));
      }
    }
    return checks;
  }
}

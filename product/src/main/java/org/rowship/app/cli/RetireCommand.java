package org.rowship.app.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import org.rowship.coordination.membership.MembershipEditor;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.coordination.token.HolderRecall;
import org.rowship.core.topology.Office;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.text.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship office retire}. */
@Command(
    name = "retire",
    description = {
      "Removes an office for good, and frees its tokens and retained segments. Run it at the head office.",
      "A connected office first stops writing protected rows, and delivers its last ones. An unreachable one cannot be stopped, so stop its applications yourself; on a terminal, the command asks if it holds tokens.",
      "If the office returns, it gets no rows, and its late edits lose every conflict."
    },
    footer = "  rowship office retire depot-1 --dry-run")
final class RetireCommand extends ReportCommand {
  @Mixin private DryRunOption dryRun;

  @Parameters(
      paramLabel = "OFFICE",
      description = "The office to retire. It must have no children.")
  private String officeName;

  @Option(
      names = "--refuse-late-edits",
      description = "Refuses every connection of the office, as for a stolen server.")
  private boolean refusesLateEdits;

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.connect()) {
      MembershipEditor.Retirement plan = retireOffice(connection, /* isDryRun= */ true);
      // A stolen server is not asked, and must not delay its retirement.
      if (!dryRun.isEnabled() && !refusesLateEdits) {
        recallTokens(connection, plan.tokenCount());
      }
      MembershipEditor.Retirement result =
          dryRun.isEnabled() ? plan : retireOffice(connection, /* isDryRun= */ false);
      json.print(
          result,
          () ->
              "%s %s. Tokens that return to the head office: %s. Late edits are %s."
                  .formatted(
                      result.dryRun() ? "Would retire" : "Retired",
                      result.office(),
                      Units.formatCount(result.tokenCount()),
                      result.acceptsLateEdits() ? "accepted, but lose every conflict" : "refused"));
    }
    return 0;
  }

  private MembershipEditor.Retirement retireOffice(Connection connection, boolean isDryRun)
      throws SQLException {
    MembershipEditor.Retirement result =
        new MembershipEditor(connection, isDryRun).retireOffice(officeName, !refusesLateEdits);
    connection.setAutoCommit(true);
    return result;
  }

  private void recallTokens(Connection connection, long tokenCount)
      throws IOException, SQLException {
    Office retiree =
        Objects.requireNonNull(
            OfficeTable.readTopology(connection).orElseThrow().findOffice(officeName));
    HolderRecall.Outcome outcome =
        retiree.retired() ? HolderRecall.Outcome.NOT_NEEDED : requestRecall(retiree.id());
    if (outcome == HolderRecall.Outcome.INCOMPLETE) {
      System.err.printf(
          "%s has not delivered its last protected edits in time, so they become late edits.%n",
          officeName);
    } else if (outcome == HolderRecall.Outcome.UNREACHABLE && tokenCount > 0) {
      System.err.printf(
          "%s does not answer, and holds tokens (rows: %s). If its applications still run, they can write those rows beside the next holder.%n",
          officeName, Units.formatCount(tokenCount));
      if (isInputATerminal() && !askForConfirmation()) {
        throw new IllegalStateException(
            officeName + " was not retired; stop its applications, or wait until it is connected");
      }
    }
  }

  /** {@code System.console()} does not tell on every JDK. */
  private static boolean isInputATerminal() throws IOException {
    Path input = Path.of("/proc/self/fd/0");
    return Files.isSymbolicLink(input)
        && Files.readSymbolicLink(input).toString().matches("/dev/(pts/|tty|console).*");
  }

  private static boolean askForConfirmation() throws IOException {
    System.err.print("Is it destroyed or stopped? Type yes to retire it: ");
    return "yes"
        .equalsIgnoreCase(
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                .readLine());
  }

  private HolderRecall.Outcome requestRecall(int officeId) throws IOException {
    try {
      return new AdminClient(office.open())
          .call(HolderRecall.RECALL, officeId, HolderRecall.TIMEOUT.multipliedBy(3));
    } catch (AdminException e) {
      if (e.isUnavailable()) {
        return HolderRecall.Outcome.UNREACHABLE;
      }
      throw e;
    }
  }
}

package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.coordination.membership.MembershipEditor;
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
      MembershipEditor.Retirement result =
          new MembershipEditor(connection, dryRun.isEnabled())
              .retireOffice(officeName, !refusesLateEdits);
      json.print(
          result,
          () ->
              "%s %s. Tokens that return to the head office: %s. Late edits are %s."
                  .formatted(
                      result.dryRun() ? "Would retire" : "Retired",
                      result.office(),
                      Units.formatCount(result.tokenCount()),
                      result.acceptsLateEdits() ? "kept in the conflict log" : "refused"));
    }
    return 0;
  }
}

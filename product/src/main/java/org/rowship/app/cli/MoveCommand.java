package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.coordination.membership.MembershipEditor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship office move}. */
@Command(
    name = "move",
    description = {
      "Gives an office another parent. Run it at the head office.",
      "The office finds its new parent also if the old one is down."
    },
    footer = "  rowship office move depot-1 --parent hub-2")
final class MoveCommand extends ReportCommand {
  @Mixin private DryRunOption dryRun;

  @Parameters(paramLabel = "OFFICE", description = "The office to move, with all below it.")
  private String officeName;

  @Option(names = "--parent", paramLabel = "NAME", required = true, description = "The new parent.")
  private String parentName;

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.connect()) {
      MembershipEditor.Move move =
          new MembershipEditor(connection, dryRun.isEnabled()).moveOffice(officeName, parentName);
      json.print(
          move,
          () ->
              "%s %s from %s to %s."
                  .formatted(
                      move.dryRun() ? "Would move" : "Moved",
                      move.office(),
                      move.oldParent(),
                      move.newParent()));
    }
    return 0;
  }
}

package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.conflict.ConflictResolver;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rowship conflict merge} command. */
@Command(
    name = "merge",
    description =
        "Resolves a conflict by choosing a side for each column in which its rows differ.",
    footer =
        "  rowship conflict merge 4611686018427387904 --winner paid_at --loser stage --loser note")
final class ConflictMergeCommand extends ReportCommand {

  @Parameters(paramLabel = "ID", description = "The conflict's ID.")
  private long conflictId;

  @Option(
      names = "--winner",
      paramLabel = "COLUMN",
      description = "Keep the winner's value. Repeatable.")
  private List<String> winnerColumns = new ArrayList<>();

  @Option(
      names = "--loser",
      paramLabel = "COLUMN",
      description = "Take the loser's value. Repeatable.")
  private List<String> loserColumns = new ArrayList<>();

  @Option(
      names = "--winning-change",
      paramLabel = "CHANGE",
      description = "Fail unless the winner is still this change, from 'conflict show'.")
  private @Nullable String winningChange;

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.connect()) {
      new ConflictResolver(connection)
          .mergeSides(conflictId, winningChange, winnerColumns, loserColumns);
    }
    json.print(
        new ConflictResolver.Result(1, 0, null), () -> "Merged conflict " + conflictId + ".");
    return 0;
  }
}

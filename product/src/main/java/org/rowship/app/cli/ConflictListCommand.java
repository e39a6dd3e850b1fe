package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.conflict.Conflict;
import org.rowship.operations.conflict.ConflictReader;
import org.rowship.platform.text.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code rowship conflict list} command. */
@Command(
    name = "list",
    description = "Lists conflicts in the order of their IDs.",
    footer = "  rowship conflict list --table shipment --limit 20")
final class ConflictListCommand extends ReportCommand {

  @Option(
      names = "--state",
      paramLabel = "STATE",
      description = "open (default), provisional, superseded or resolved.")
  private Conflict.State state = Conflict.State.OPEN;

  @Option(names = "--table", paramLabel = "NAME", description = "Only this table's conflicts.")
  private @Nullable String table;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "1 to " + ConflictReader.MAX_PAGE_SIZE + ". Default: ${DEFAULT-VALUE}.")
  private int limit = 100;

  @Option(names = "--after", paramLabel = "ID", description = "Continue after this conflict.")
  private @Nullable Long afterId;

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.connect()) {
      Conflict.Page page =
          new ConflictReader(connection)
              .readPage(new Conflict.Filter(state, table), afterId, limit);
      json.print(page, () -> formatPage(page));
    }
    return 0;
  }

  private static String formatPage(Conflict.Page page) {
    if (page.conflicts().isEmpty()) {
      return "No conflicts match.";
    }
    TextTable text = new TextTable("ID", "TABLE", "KEY", "KIND", "WINNER", "LOSER", "EDITED AGAIN");
    for (Conflict conflict : page.conflicts()) {
      text.addRow(
          conflict.conflictId(),
          conflict.tableName(),
          conflict.rowKey(),
          conflict.kind(),
          Objects.toString(conflict.winningOffice(), "-"),
          Objects.toString(conflict.losingOffice(), "-"),
          conflict.formatEditedAgain());
    }
    return text + (page.nextCursor() == null ? "" : "\nFor more, add --after " + page.nextCursor());
  }
}

package org.rowship.app.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.conflict.BulkResolver;
import org.rowship.operations.conflict.Conflict;
import org.rowship.operations.conflict.ConflictResolver;
import org.rowship.operations.conflict.ConflictResolver.Result;
import org.rowship.platform.text.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rowship conflict resolve} command. */
@Command(
    name = "resolve",
    description = "Resolves conflicts at all offices. Keeping a loser writes it as a new edit.",
    footer = {
      "  rowship conflict resolve 4611686018427387904 --keep loser",
      "  rowship conflict resolve --all --table shipment --keep winner"
    })
final class ConflictResolveCommand extends ReportCommand {

  @Parameters(paramLabel = "ID", arity = "0..*", description = "The conflicts' IDs.")
  private List<Long> conflictIds = new ArrayList<>();

  @Option(names = "--keep", required = true, paramLabel = "SIDE", description = "winner or loser.")
  private ConflictResolver.Keep keep;

  @Option(names = "--all", description = "Resolve each open conflict, instead of the given ones.")
  private boolean all;

  @Option(names = "--table", paramLabel = "NAME", description = "With --all: only this table's.")
  private @Nullable String table;

  @Option(
      names = "--overwrite-later-edits",
      description =
          "With --all: also keep the losers that overwrite later edits, or delete further rows.")
  private boolean overwritesLaterEdits;

  private long skippedCount;

  @Override
  public Integer call() throws IOException, SQLException {
    checkArgument(all == conflictIds.isEmpty(), "pass either conflict IDs or --all");
    checkArgument(all || table == null, "--table needs --all");
    checkArgument(all || !overwritesLaterEdits, "--overwrite-later-edits needs --all");
    try (Connection connection = office.connect()) {
      ConflictResolver resolver = new ConflictResolver(connection);
      Result result =
          all
              ? resolveAll(new BulkResolver(connection, resolver))
              : resolver.resolveIds(conflictIds, keep);
      json.print(result, () -> "Resolved: " + result.resolvedCount());
      if (resolver.getOtherReplacedRowCount() > 0) {
        System.err.println(
            "rowship: further rows that cascades or triggers have changed or deleted: "
                + resolver.getOtherReplacedRowCount()
                + "; other_replaced_rows in rowship.conflict has their earlier values");
      }
      if (result.firstError() != null) {
        System.err.println(
            TextTable.escapeControls(
                "rowship: " + result.failedCount() + " not resolved; " + result.firstError()));
      }
      if (skippedCount > 0) {
        System.err.println(
            "rowship: "
                + skippedCount
                + " not resolved, because their rows may have been edited again after the conflict,"
                + " or because keeping the loser would delete or change further rows;"
                + " review them with 'rowship conflict list' and resolve them by ID, or add --overwrite-later-edits");
      }
      return result.failedCount() + skippedCount == 0 ? 0 : 1;
    }
  }

  private Result resolveAll(BulkResolver resolver) throws SQLException {
    Conflict.Filter filter = new Conflict.Filter(Conflict.State.OPEN, table);
    BulkResolver.Scope scope =
        overwritesLaterEdits ? BulkResolver.Scope.ALL : BulkResolver.Scope.UNEDITED;
    Result result = Result.EMPTY;
    Long afterId = null;
    do {
      BulkResolver.Batch batch = resolver.resolveBatch(filter, afterId, keep, scope);
      result = result.add(batch.result());
      skippedCount += batch.skippedCount();
      afterId = batch.nextCursor() == null ? null : Long.valueOf(batch.nextCursor());
    } while (afterId != null);
    return result;
  }
}

package org.rowship.app.cli;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.recovery.Halt;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.TokenResumption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rowship office vouch} command. */
@Command(
    name = "vouch",
    description = {
      "States that this office's disk is current, which resumes its tokens until the next database start.",
      "Never use it after a restore: two offices could then write one protected row."
    },
    footer = "  rowship office vouch depot-1")
final class VouchCommand extends ReportCommand {

  @Parameters(
      arity = "0..1",
      paramLabel = "OFFICE",
      description = "The office, which must be the one in DIR. The same as --office.")
  private @Nullable String officeName;

  @Option(names = "--dry-run", description = "Only report whether the tokens are suspended.")
  private boolean isDryRun;

  record Result(String office, boolean wasSuspended, boolean isSuspended) {
    String formatText() {
      return "The tokens of %s %s."
          .formatted(
              office,
              isSuspended
                  ? "would be resumed"
                  : wasSuspended ? "are resumed" : "were not suspended");
    }
  }

  @Override
  public Integer call() throws IOException, SQLException {
    OfficeDirectory directory = officeName == null ? office.open() : office.open(officeName);
    String name = directory.getSettings().name();
    try (Connection connection = office.connect()) {
      checkState(
          Halt.read(connection).isEmpty(),
          "%s is halted; see 'rowship office recover --help'",
          name);
      checkState(
          LocalState.hasRows(connection),
          "%s does not have its first copy of the rows, so its disk is not current",
          name);
      boolean wasSuspended = !TokenResumption.areTokensUsable(connection);
      if (!isDryRun) {
        TokenResumption.resumeTokens(connection);
      }
      Result result = new Result(name, wasSuspended, wasSuspended && isDryRun);
      json.print(result, result::formatText);
    }
    return 0;
  }
}

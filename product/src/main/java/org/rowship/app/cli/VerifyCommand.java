package org.rowship.app.cli;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.verify.Verifier;
import org.rowship.operations.verify.VerifyReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code rowship verify} command. */
@Command(
    name = "verify",
    description = {
      "Compares the rows, deletions and open conflicts of all offices, also under live traffic.",
      "It names the rows that differ, and exits with 1 if there is one or an office was not compared."
    },
    footer = {"  rowship verify", "  rowship verify --repair --dry-run"})
final class VerifyCommand extends ReportCommand {
  @Mixin private ConvergenceTimeoutOption timeout;

  @Option(
      names = "--repair",
      description =
          "Replaces differing rows by the majority's, and keeps the replaced values in the conflict log.")
  private boolean repairs;

  @Option(
      names = "--source",
      paramLabel = "OFFICE",
      description = "With --repair: takes the rows from this office instead of the majority.")
  private @Nullable String source;

  @Mixin private DryRunOption dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!repairs && (source != null || dryRun.isEnabled())) {
      throw new IllegalArgumentException("--source and --dry-run need --repair");
    }
    VerifyReport report =
        repairs
            ? Verifier.repairCopies(
                office.open(),
                timeout.getDuration(),
                new Verifier.RepairOptions(source, dryRun.isEnabled()))
            : Verifier.verifyCopies(office.open(), timeout.getDuration());
    json.print(report, report::formatText);
    if (!report.identical()) {
      System.err.println("rowship: verification failed. " + report.formatSummary());
    }
    return report.identical() ? 0 : 1;
  }
}

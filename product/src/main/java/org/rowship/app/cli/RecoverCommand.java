package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.coordination.recovery.Halt;
import org.rowship.coordination.recovery.HaltRecovery;
import org.rowship.platform.text.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowship office recover}. */
@Command(
    name = "recover",
    description = {
      "Ends the halt of an office that was cloned or rolled back. Run it at that office.",
      "First stop any other copy of the office, and restart this one's PostgreSQL server.",
      "A clone then resumes. An office that was rolled back, or has received changes from one, sets its undelivered edits aside, takes a new copy of the rows, and publishes the edits with 'rowship office adopt'."
    },
    footer = "  rowship office recover --dry-run")
final class RecoverCommand extends ReportCommand {
  @Mixin private DryRunOption dryRun;

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.connect()) {
      HaltRecovery.Result result = HaltRecovery.recoverOffice(connection, dryRun.isEnabled());
      json.print(result, () -> "Halted because " + result.cause() + ".\n" + describeEffect(result));
    }
    return 0;
  }

  private static String describeEffect(HaltRecovery.Result result) {
    if (result.kind() == Halt.Kind.CLONE) {
      return result.dryRun()
          ? "Would end the halt and keep all rows."
          : "Ended the halt. Start the agent.";
    }
    return (result.dryRun()
            ? "Would set %s undelivered rows aside and discard this copy."
            : "Set %s undelivered rows aside and discarded this copy. Start the agent, then run 'rowship office adopt'.")
        .formatted(Units.formatCount(result.stagedRowCount()));
  }
}

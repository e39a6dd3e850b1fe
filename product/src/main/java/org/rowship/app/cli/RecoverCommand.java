package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.app.setup.AgentPassword;
import org.rowship.coordination.membership.MembershipFiles;
import org.rowship.coordination.recovery.Halt;
import org.rowship.coordination.recovery.HaltRecovery;
import org.rowship.core.topology.TreeConfirmation.State;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.text.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowship office recover}. */
@Command(
    name = "recover",
    description = {
      "Ends the halt of an office that was copied, moved to another host or rolled back. Run it at that office.",
      "First stop any other copy of the office. Never run it on a staging copy: its edits would reach all offices.",
      "A copy then resumes. An office that was rolled back, or has received changes from one, needs a restart of PostgreSQL first. It sets its undelivered edits aside, takes a new copy of the rows, and publishes the edits with 'rowship office adopt'.",
      "If a restored database refuses the agent's password, the command only sets that password. If a restored office waits for its neighbors to confirm the tree, it only ends that wait."
    },
    footer = "  rowship office recover --dry-run")
final class RecoverCommand extends ReportCommand {
  @Mixin private DryRunOption dryRun;

  @Mixin private SuperuserOption superuser;

  /** The outcome at an office that is not halted. */
  record Repair(String repaired, boolean dryRun) {}

  @Override
  public Integer call() throws IOException, SQLException {
    OfficeDirectory directory = office.open();
    if (AgentPassword.isRefused(directory)) {
      AgentPassword.restorePassword(
          directory, superuser.getDatabase(office, directory), dryRun.isEnabled());
      printRepair("password", "the agent's password, as office.yaml has it");
      return 0;
    }
    try (Connection connection = office.connect()) {
      MembershipFiles files = new MembershipFiles(directory.getPath());
      if (Halt.read(connection).isEmpty() && files.readConfirmation() == State.MISSING) {
        if (!dryRun.isEnabled()) {
          files.confirmTree();
        }
        printRepair("tree", "the tree as confirmed, so that the office admits its children");
        return 0;
      }
      HaltRecovery.Result result =
          HaltRecovery.recoverOffice(directory, connection, dryRun.isEnabled());
      json.print(result, () -> "Halted because " + result.cause() + ".\n" + describeEffect(result));
    }
    return 0;
  }

  private void printRepair(String subject, String description) throws IOException {
    json.print(
        new Repair(subject, dryRun.isEnabled()),
        () -> (dryRun.isEnabled() ? "Would store " : "Stored ") + description + ".");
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

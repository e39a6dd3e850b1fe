package org.rowship.app.cli;

import java.io.IOException;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code rowship wait} command. */
@Command(
    name = "wait",
    description = {
      "Waits until every office has applied what was saved anywhere before the call.",
      "Meanwhile it names the offices that are behind. On timeout, it exits with 1."
    },
    footer = "  rowship wait --timeout 5m")
final class WaitCommand extends ReportCommand {
  @Mixin private ConvergenceTimeoutOption timeout;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Convergence.Result result =
        Convergence.tryAwaitConvergence(
            new AdminClient(office.open()),
            timeout.getDuration(),
            delayed -> System.err.println(delayed.formatDelays("still waiting")));
    if (result.converged() || json.isEnabled()) {
      json.print(result, result::formatText);
    }
    if (!result.converged()) {
      System.err.println("rowship: " + result.formatText());
    }
    return result.converged() ? 0 : 1;
  }
}

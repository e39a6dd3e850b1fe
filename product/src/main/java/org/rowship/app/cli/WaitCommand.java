package org.rowship.app.cli;

import java.io.IOException;
import java.util.function.Consumer;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code rowship wait} command. */
@Command(
    name = "wait",
    description = {
      "Waits until every office has applied what was saved anywhere before the call.",
      "Meanwhile it names the offices that are behind. It exits with 1 on timeout, or if rows are set aside for adoption."
    },
    footer = "  rowship wait --timeout 5m")
final class WaitCommand extends ReportCommand {
  @Mixin private ConvergenceTimeoutOption timeout;

  @Option(
      names = "--allow-unadopted",
      description = "Succeeds although rows are set aside, as before 'rowship office adopt'.")
  private boolean allowsUnadopted;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient client = new AdminClient(office.open());
    Consumer<Convergence.Result> onDelay =
        delayed -> System.err.println(delayed.formatDelays("still waiting"));
    Convergence.Result result =
        allowsUnadopted
            ? Convergence.tryAwaitConvergence(client, timeout.getDuration(), onDelay)
            : Convergence.tryAwaitDelivery(client, timeout.getDuration(), onDelay);
    if (result.converged() || json.isEnabled()) {
      json.print(result, result::formatText);
    }
    if (!result.converged()) {
      System.err.println("rowship: " + result.formatText());
      return 1;
    }
    return 0;
  }
}

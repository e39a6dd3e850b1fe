package org.rowship.app.cli;

import java.io.IOException;
import org.rowship.operations.convergence.Convergence;
import org.rowship.operations.status.DelayText;
import org.rowship.operations.status.OfficeStatus;
import org.rowship.operations.status.StatusRequest;
import org.rowship.operations.status.StatusService;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminException;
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
    AdminClient client = new AdminClient(office.open());
    Convergence.Result result =
        Convergence.tryAwaitConvergence(
            client,
            timeout.getDuration(),
            delayed -> System.err.println(delayed.formatDelays("still waiting")));
    if (result.converged() || json.isEnabled()) {
      json.print(result, result::formatText);
    }
    if (!result.converged()) {
      System.err.println("rowship: " + result.formatText());
      return 1;
    }
    warnOfUnadoptedRows(client);
    return 0;
  }

  /** An adoption starts with a wait for the first copy, so its rows do not fail the command. */
  private static void warnOfUnadoptedRows(AdminClient client) throws IOException {
    try {
      for (OfficeStatus status : client.call(StatusService.GET, StatusRequest.ONCE).offices()) {
        if (status.health() != null && status.health().hasUnadoptedRows()) {
          System.err.println("warning: " + status.name() + ": " + DelayText.UNADOPTED_ROWS);
        }
      }
    } catch (AdminException e) {
      if (!e.isUnavailable()) {
        throw e;
      }
    }
  }
}

package org.rowship.app.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.rowship.operations.status.NetworkStatus;
import org.rowship.operations.status.StatusRequest;
import org.rowship.operations.status.StatusService;
import org.rowship.operations.status.StatusText;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.UnreleasedFeature;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Option;

/** The {@code rowship status} command. */
@Command(
    name = "status",
    description = "Shows each office's link, backlog and lag, and what delays it.",
    exitCodeOnInvalidInput = StatusCommand.UNKNOWN_EXIT_CODE,
    exitCodeOnExecutionException = StatusCommand.UNKNOWN_EXIT_CODE,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:ok",
      "1:warning: a link is down, a channel is blocked, tokens are suspended or --warning-lag is reached",
      "2:critical: --critical-lag is reached, or this office's agent or database is down",
      "3:unknown: the command or the office directory is not valid"
    },
    footer = "  rowship status --watch")
final class StatusCommand extends ReportCommand {
  static final int UNKNOWN_EXIT_CODE = 3;
  private static final long WATCH_INTERVAL_MILLIS = 1000;
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Option(names = "--watch", description = "Repeat each second. With --json, print one line each.")
  private boolean watch;

  @Option(
      names = "--all",
      hidden = true,
      description = "Lists each office and problem. Above 50 offices, similar ones share a line.")
  private boolean showsAll;

  @Option(names = "--warning-lag", paramLabel = "DURATION", description = "Default: 1m.")
  private Duration warningLag = StatusRequest.ONCE.warningLag();

  @Option(names = "--critical-lag", paramLabel = "DURATION", description = "Default: 1h.")
  private Duration criticalLag = StatusRequest.ONCE.criticalLag();

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient client = new AdminClient(office.open());
    int exitCode = printStatus(client);
    while (watch && !System.out.checkError()) {
      Thread.sleep(WATCH_INTERVAL_MILLIS);
      exitCode = printStatus(client);
    }
    return exitCode;
  }

  private int printStatus(AdminClient client) throws IOException {
    try {
      NetworkStatus status =
          client.call(StatusService.GET, new StatusRequest(watch, warningLag, criticalLag));
      printFrame(
          status,
          StatusText.formatStatus(
              status, showsAll || !UnreleasedFeature.LARGE_NETWORKS.isEnabled()));
      return status.severity().getExitCode();
    } catch (AdminException e) {
      if (!e.isUnavailable()) {
        throw e;
      }
      if (watch || json.isEnabled()) {
        printFrame(
            Map.of("severity", NetworkStatus.Severity.CRITICAL, "error", e.getMessage()),
            "CRITICAL: " + e.getMessage() + "\n");
      }
      if (!watch) {
        System.err.println("rowship: " + e.getMessage());
      }
      return NetworkStatus.Severity.CRITICAL.getExitCode();
    }
  }

  private void printFrame(Object value, String text) throws IOException {
    if (!watch) {
      json.print(value, () -> text);
    } else if (json.isEnabled()) {
      System.out.println(Json.MAPPER.writeValueAsString(value));
    } else {
      System.out.println(Ansi.AUTO.enabled() ? CLEAR_SCREEN + text : text);
    }
  }
}

package org.rowship.app.cli;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.rowship.app.agent.Agent;
import org.rowship.operations.status.DelayText;
import org.rowship.operations.status.NetworkStatus;
import org.rowship.operations.status.OfficeStatus;
import org.rowship.operations.status.StatusRequest;
import org.rowship.operations.status.StatusService;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.task.TaskGroup;
import org.rowship.platform.text.TextTable;

/** Runs a new office's agent in this process until it has its first copy, with a progress bar. */
final class FirstCopyProgress {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int BAR_WIDTH = 12;

  /** A line that wraps in 80 columns cannot be overwritten. The log has failures in full. */
  private static final int MAX_DESCRIPTION_LENGTH = 59;

  private final OfficeDirectory office;
  private final PrintStream output;
  private String lastLine = "";

  FirstCopyProgress(OfficeDirectory office, PrintStream output) {
    this.office = office;
    this.output = output;
  }

  void waitForFirstCopy() throws IOException, InterruptedException {
    CompletableFuture<Exception> failure = new CompletableFuture<>();
    try (TaskGroup tasks = new TaskGroup()) {
      tasks.start(
          "agent",
          () -> {
            try {
              new Agent(office).run();
            } catch (IOException | RuntimeException e) {
              failure.complete(e);
            }
          });
      while (!pollStatus()) {
        if (failure.isDone()) {
          throw new IOException(failure.join().getMessage(), failure.join());
        }
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
    } finally {
      output.println();
    }
  }

  /** Prints the progress, and returns whether the copy is complete. */
  private boolean pollStatus() throws IOException {
    NetworkStatus network;
    try {
      network = new AdminClient(office).call(StatusService.GET, StatusRequest.CONTINUOUS);
    } catch (AdminException e) {
      if (!e.isUnavailable()) {
        throw e;
      }
      printLine(0, lastLine.isEmpty() ? "starting the agent" : String.valueOf(e.getMessage()));
      return false;
    }
    OfficeStatus status =
        network.offices().stream()
            .filter(candidate -> candidate.name().equals(network.office()))
            .findFirst()
            .orElseThrow();
    if (Boolean.TRUE.equals(status.hasRows())) {
      printLine(1, "the first copy is complete");
      return true;
    }
    if (status.snapshotTransfers().isEmpty() || !status.blockedChannels().isEmpty()) {
      printLine(0, DelayText.describeDelay(status));
    } else {
      OfficeStatus.SnapshotTransfer transfer = status.snapshotTransfers().get(0);
      printLine(getFraction(transfer), DelayText.describeTransferProgress(transfer));
    }
    return false;
  }

  /** Receiving and merging each fill half of the bar. */
  private static double getFraction(OfficeStatus.SnapshotTransfer transfer) {
    return (transfer.receivedBytes() / (double) Math.max(1, transfer.totalBytes())
            + transfer.mergedRows() / (double) Math.max(1, transfer.totalRows()))
        / 2;
  }

  private void printLine(double fraction, String description) {
    int filledWidth = (int) (fraction * BAR_WIDTH);
    String line =
        "[%s%s] %3d%% %s"
            .formatted(
                "#".repeat(filledWidth),
                "-".repeat(BAR_WIDTH - filledWidth),
                (int) (fraction * 100),
                Ascii.truncate(
                    TextTable.escapeControls(description), MAX_DESCRIPTION_LENGTH, "..."));
    if (!line.equals(lastLine)) {
      // The agent logs to the same stream. With the cursor at the start, a log line replaces the
      // bar.
      output.print(line + " ".repeat(Math.max(0, lastLine.length() - line.length())) + "\r");
      output.flush();
      lastLine = line;
    }
  }
}

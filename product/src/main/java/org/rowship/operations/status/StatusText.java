package org.rowship.operations.status;

import static org.rowship.platform.text.Units.formatBytes;
import static org.rowship.platform.text.Units.formatCount;
import static org.rowship.platform.text.Units.formatSeconds;

import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.status.OfficeStatus.Bottleneck;
import org.rowship.platform.text.TextTable;

/** Formats a status for a terminal. The first line is a summary for monitoring systems. */
public final class StatusText {
  private static final String NONE = "-";

  private StatusText() {}

  public static String formatStatus(NetworkStatus status) {
    TextTable table =
        new TextTable(
            "OFFICE",
            "LINK",
            "CONTACT",
            "FROM PARENT",
            "TO PARENT",
            "TO APPLY",
            "LAG",
            "BOTTLENECK",
            "CONVERGES",
            "RELEASE",
            "");
    status.offices().forEach(office -> addOffice(table, office));
    StringBuilder text = new StringBuilder(formatSummary(status) + "\n\n" + table);
    if (!status.problems().isEmpty()) {
      text.append('\n');
    }
    for (NetworkStatus.Problem problem : status.problems()) {
      String line = problem.severity() + ": " + problem.office() + ": " + problem.message();
      text.append(TextTable.escapeControls(line)).append('\n');
    }
    return text.toString();
  }

  static String describeTransfer(OfficeStatus.SnapshotTransfer transfer) {
    String prefix = "state transfer from " + transfer.source() + ": ";
    if (transfer.totalBytes() == 0) {
      return prefix + "the sender is reading its snapshot";
    }
    String received =
        "received %s of %s"
            .formatted(formatBytes(transfer.receivedBytes()), formatBytes(transfer.totalBytes()));
    String merged =
        "merged %s of %s rows"
            .formatted(formatCount(transfer.mergedRows()), formatCount(transfer.totalRows()));
    if (transfer.receivedBytes() >= transfer.totalBytes()) {
      return prefix + merged;
    }
    return prefix + received + (transfer.mergedRows() > 0 ? ", " + merged : "");
  }

  private static String formatSummary(NetworkStatus status) {
    Double seconds = status.secondsToConverge();
    String convergence = "time to converge unknown";
    if (seconds != null) {
      convergence = seconds == 0 ? "up to date" : "converges in about " + formatSeconds(seconds);
    }
    return "%s: %d of %d offices reachable from %s, %s, open conflicts: %s"
        .formatted(
            status.severity().toString().toUpperCase(Locale.ROOT),
            status.offices().stream().filter(OfficeStatus::reachable).count(),
            status.offices().size(),
            status.office(),
            convergence,
            status.openConflicts() == null
                ? "not counted yet"
                : formatCount(status.openConflicts()));
  }

  private static void addOffice(TextTable table, OfficeStatus office) {
    OfficeStatus.Link link = office.link();
    Double contact = link == null ? null : link.lastContactSeconds();
    table.addRow(
        "  ".repeat(office.depth()) + office.name(),
        link == null ? NONE : link.state().toString(),
        contact == null ? NONE : formatSeconds(contact) + " ago",
        link == null ? NONE : formatBacklog(link.fromParent()),
        link == null ? NONE : formatBacklog(link.toParent()),
        formatCount(office.applyBacklogRows()),
        formatSeconds(office.lagSeconds()),
        office.bottleneck() == Bottleneck.NONE ? NONE : office.bottleneck().toString(),
        formatEstimate(office.secondsToConverge()),
        Objects.requireNonNullElse(office.release(), "unknown"),
        formatNote(office));
  }

  private static String formatBacklog(OfficeStatus.Direction direction) {
    return direction.backlogRows() == 0
        ? "0"
        : formatCount(direction.backlogRows()) + " (" + formatBytes(direction.backlogBytes()) + ")";
  }

  private static String formatEstimate(@Nullable Double seconds) {
    if (seconds == null) {
      return "unknown";
    }
    return seconds == 0 ? NONE : "in " + formatSeconds(seconds);
  }

  private static String formatNote(OfficeStatus office) {
    if (office.reportAgeSeconds() == null) {
      return "no report yet";
    } else if (!office.reachable()) {
      return "last known, " + formatSeconds(office.reportAgeSeconds()) + " ago";
    }
    return office.snapshotTransfers().isEmpty()
        ? ""
        : describeTransfer(office.snapshotTransfers().get(0));
  }
}

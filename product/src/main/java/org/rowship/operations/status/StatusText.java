package org.rowship.operations.status;

import static org.rowship.platform.text.Units.formatBytes;
import static org.rowship.platform.text.Units.formatCount;
import static org.rowship.platform.text.Units.formatSeconds;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.status.OfficeStatus.Bottleneck;
import org.rowship.platform.text.TextTable;

/** Formats a status for a terminal. The first line is a summary for monitoring systems. */
public final class StatusText {
  private static final String NONE = "-";
  private static final String UNKNOWN = "unknown";
  private static final int NOTED_REPORT_AGE_SECONDS = 3;
  private static final int MAX_NOTED_VALUE_COUNT = 8;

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
            status.openConflicts() == null ? UNKNOWN : formatCount(status.openConflicts()));
  }

  private static void addOffice(TextTable table, OfficeStatus office) {
    OfficeStatus.Link link = office.link();
    Double contact = link == null ? null : link.lastContactSeconds();
    table.addRow(
        "  ".repeat(office.depth()) + office.name(),
        link == null ? NONE : link.state().getLabel(),
        contact == null ? NONE : formatSeconds(contact) + " ago",
        link == null ? NONE : formatBacklog(link.fromParent()),
        link == null ? NONE : formatBacklog(link.toParent()),
        office.applyBacklogRows() == null ? UNKNOWN : formatCount(office.applyBacklogRows()),
        formatLag(office),
        office.bottleneck() == Bottleneck.NONE ? NONE : office.bottleneck().getLabel(),
        formatEstimate(office.secondsToConverge()),
        Objects.requireNonNullElse(office.release(), UNKNOWN),
        formatNote(office));
  }

  private static String formatBacklog(OfficeStatus.Direction direction) {
    if (direction.backlogRows() == null || direction.backlogBytes() == null) {
      return UNKNOWN;
    }
    return direction.backlogRows() == 0
        ? "0"
        : formatCount(direction.backlogRows()) + " (" + formatBytes(direction.backlogBytes()) + ")";
  }

  private static String formatLag(OfficeStatus office) {
    return office.lagSeconds() == null
        ? UNKNOWN
        : (office.hasKnownBacklog() ? "" : ">= ") + formatSeconds(office.lagSeconds());
  }

  private static String formatEstimate(@Nullable Double seconds) {
    if (seconds == null) {
      return UNKNOWN;
    }
    return seconds == 0 ? NONE : "in " + formatSeconds(seconds);
  }

  private static List<String> describeRoute(OfficeStatus office) {
    List<String> notes = new ArrayList<>();
    if (office.usesFallback()) {
      Double seconds = office.failbackInSeconds();
      notes.add(
          "via "
              + office.uplink()
              + (seconds == null ? "" : ", returns in " + formatSeconds(seconds)));
    }
    for (OfficeStatus.Fallback fallback : office.fallbacks()) {
      if (!fallback.name().equals(office.uplink())) {
        notes.add("fallback " + fallback.name() + " " + fallback.state().getLabel());
      }
    }
    return notes;
  }

  private static String formatNote(OfficeStatus office) {
    List<String> notes = new ArrayList<>(describeRoute(office));
    if (office.subscription() != null) {
      List<String> values = office.subscription().getValues();
      notes.add(
          values.size() <= MAX_NOTED_VALUE_COUNT
              ? "subscription " + office.subscription()
              : "subscription of " + values.size() + " values");
    }
    if (office.reportAgeSeconds() == null) {
      notes.add("no report yet");
    } else if (!office.current() || office.reportAgeSeconds() >= NOTED_REPORT_AGE_SECONDS) {
      notes.add("last report " + formatSeconds(office.reportAgeSeconds()) + " ago");
    }
    office.snapshotTransfers().forEach(transfer -> notes.add(DelayText.describeTransfer(transfer)));
    office.largeTransactions().stream()
        .limit(1)
        .forEach(transaction -> notes.add(DelayText.describeTransaction(transaction)));
    return String.join("; ", notes);
  }
}

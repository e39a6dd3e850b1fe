package org.rowship.operations.status;

import static org.rowship.platform.text.Units.formatBytes;
import static org.rowship.platform.text.Units.formatCount;
import static org.rowship.platform.text.Units.formatSeconds;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.status.OfficeStatus.Bottleneck;
import org.rowship.platform.text.TextTable;

/** Formats a status for a terminal. The first line is a summary for monitoring systems. */
public final class StatusText {
  private static final String NONE = "-";
  private static final String UNKNOWN = "unknown";
  private static final int NOTED_REPORT_AGE_SECONDS = 3;
  private static final int MAX_NOTED_VALUE_COUNT = 8;
  private static final int MAX_UNFOLDED_OFFICE_COUNT = 50;
  private static final int MAX_LISTED_OFFICE_COUNT = 8;

  private StatusText() {}

  /** Unless {@code showsAll}, a large network's similar problems and offices share a line. */
  public static String formatStatus(NetworkStatus status, boolean showsAll) {
    boolean isFolded = !showsAll && status.offices().size() > MAX_UNFOLDED_OFFICE_COUNT;
    StringBuilder text = new StringBuilder(formatSummary(status) + "\n\n");
    for (ProblemGroup group :
        isFolded
            ? ProblemGroup.groupProblems(status.problems())
            : ProblemGroup.listSingletons(status.problems())) {
      text.append(formatProblems(group));
    }
    if (!status.problems().isEmpty()) {
      text.append('\n');
    }
    text.append(
        createTable(
            isFolded
                ? FoldedTree.listRows(status)
                : status.offices().stream().map(List::of).toList()));
    if (isFolded) {
      text.append(
          "\nA row of several offices has their total backlog and their highest times. --all lists each office and problem.\n");
    }
    return text.toString();
  }

  private static String formatProblems(ProblemGroup group) {
    NetworkStatus.Problem first = group.first();
    String line =
        TextTable.escapeControls(first.severity() + ": " + first.office() + ": " + first.message());
    List<String> names = group.similarOffices();
    return names.isEmpty()
        ? line + "\n"
        : "%s\n  similar at %d more: %s%s\n"
            .formatted(
                line,
                names.size(),
                TextTable.escapeControls(
                    String.join(", ", Iterables.limit(names, MAX_LISTED_OFFICE_COUNT))),
                names.size() > MAX_LISTED_OFFICE_COUNT ? ", ..." : "");
  }

  private static TextTable createTable(List<List<OfficeStatus>> rows) {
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
    rows.forEach(offices -> addRow(table, offices));
    return table;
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

  private static void addRow(TextTable table, List<OfficeStatus> offices) {
    OfficeStatus first = offices.get(0);
    List<OfficeStatus.Link> links =
        offices.stream().map(OfficeStatus::link).filter(Objects::nonNull).toList();
    Double contact = findMaximum(links, OfficeStatus.Link::lastContactSeconds);
    Long applyBacklogRows = findSum(offices, OfficeStatus::applyBacklogRows);
    table.addRow(
        "  ".repeat(first.depth())
            + first.name()
            + (offices.size() == 1 ? "" : " and " + (offices.size() - 1) + " more"),
        links.isEmpty() ? NONE : links.get(0).state().getLabel(),
        contact == null ? NONE : formatSeconds(contact) + " ago",
        formatBacklog(links.stream().map(OfficeStatus.Link::fromParent).toList()),
        formatBacklog(links.stream().map(OfficeStatus.Link::toParent).toList()),
        applyBacklogRows == null ? UNKNOWN : formatCount(applyBacklogRows),
        formatLag(offices),
        first.bottleneck() == Bottleneck.NONE ? NONE : first.bottleneck().getLabel(),
        formatEstimate(findMaximum(offices, OfficeStatus::secondsToConverge)),
        Objects.requireNonNullElse(first.release(), UNKNOWN),
        offices.size() == 1 ? formatNote(first) : formatSharedNote(offices));
  }

  /** Returns null if a value is unknown. */
  private static <T> @Nullable Long findSum(List<T> items, Function<T, @Nullable Long> getValue) {
    return items.stream().map(getValue).anyMatch(Objects::isNull)
        ? null
        : items.stream().map(getValue).reduce(0L, Long::sum);
  }

  /** Returns null if a value is unknown, or if there is none. */
  private static <T> @Nullable Double findMaximum(
      List<T> items, Function<T, @Nullable Double> getValue) {
    return items.stream().map(getValue).anyMatch(Objects::isNull)
        ? null
        : items.stream().map(getValue).max(Double::compare).orElse(null);
  }

  private static String formatBacklog(List<OfficeStatus.Direction> directions) {
    Long rowCount = findSum(directions, OfficeStatus.Direction::backlogRows);
    Long byteCount = findSum(directions, OfficeStatus.Direction::backlogBytes);
    if (directions.isEmpty()) {
      return NONE;
    } else if (rowCount == null || byteCount == null) {
      return UNKNOWN;
    }
    return rowCount == 0 ? "0" : formatCount(rowCount) + " (" + formatBytes(byteCount) + ")";
  }

  private static String formatLag(List<OfficeStatus> offices) {
    String prefix = offices.stream().allMatch(OfficeStatus::hasKnownBacklog) ? "" : ">= ";
    return offices.stream()
        .map(OfficeStatus::lagSeconds)
        .filter(Objects::nonNull)
        .max(Double::compare)
        .map(seconds -> prefix + formatSeconds(seconds))
        .orElse(UNKNOWN);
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
        notes.add(describeFallback(fallback));
      }
    }
    return notes;
  }

  /** The offices of one row use the same fallback, and cannot reach the same ones. */
  private static String formatSharedNote(List<OfficeStatus> offices) {
    OfficeStatus first = offices.get(0);
    List<String> notes = new ArrayList<>();
    if (first.usesFallback()) {
      notes.add("via " + first.uplink());
    }
    first.fallbacks().stream()
        .filter(fallback -> fallback.state().isDisconnected())
        .forEach(fallback -> notes.add(describeFallback(fallback)));
    long transferCount =
        offices.stream().mapToLong(office -> office.snapshotTransfers().size()).sum();
    if (transferCount > 0) {
      notes.add("snapshot transfers: " + transferCount);
    }
    if (!first.current()) {
      notes.add("no recent report");
    }
    return String.join("; ", notes);
  }

  private static String describeFallback(OfficeStatus.Fallback fallback) {
    return "fallback " + fallback.name() + " " + fallback.state().getLabel();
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

package org.rowship.cluster.bench;

import java.util.List;
import java.util.Locale;

/**
 * The measurements of a {@link Scenario}.
 *
 * @param catchUpSeconds from the heal until every office has all that was saved before it
 * @param settleSeconds from the last live edit until every office has it
 * @param problems empty if the result is right
 */
public record ScenarioResult(
    ScenarioOptions options,
    double catchUpSeconds,
    double settleSeconds,
    String probePath,
    Phase before,
    Phase during,
    WireCost wire,
    long depotPeakRssBytes,
    long parentPeakRssBytes,
    Totals savedTotals,
    List<String> problems) {
  /** The live traffic in one interval. */
  public record Phase(double editsPerSecond, Latency latency) {
    String formatText() {
      return String.format(Locale.ROOT, "%,.0f edits/s, %s", editsPerSecond, latency.formatText());
    }
  }

  /** Commit-to-visible delays. They are 0 if there was no probe. */
  public record Latency(long probeCount, double p50Ms, double p99Ms, double maxMs) {
    String formatText() {
      return probeCount == 0
          ? "no probe has arrived"
          : String.format(
              Locale.ROOT,
              "p50 %.1f ms, p99 %.1f ms, max %.1f ms (%d probes)",
              p50Ms,
              p99Ms,
              maxMs,
              probeCount);
    }
  }

  /**
   * The bytes on the returning depot's link during the catch-up, divided by the edits that the
   * sending side saved from the cut to the end of the catch-up.
   */
  public record WireCost(double upBytesPerRow, double downBytesPerRow) {}

  public String formatText() {
    return String.format(
        Locale.ROOT,
        """
        Catch-up          %.2f s for %,d backlog rows, %,d missed rows and %,d conflicts
        Live path         %s, commit to visible
        Live before       %s
        Live in catch-up  %s
        Settled           %.2f s after the last edit
        Wire              %.1f bytes a row from the depot, %.1f to it
        Peak agent RSS    %d MiB at a depot, %d MiB at a hub or the head office
        Result            %s
        """,
        catchUpSeconds,
        options.backlogRowCount(),
        options.missedRowCount(),
        options.computeConflictCount(),
        probePath,
        before.formatText(),
        during.formatText(),
        settleSeconds,
        wire.upBytesPerRow(),
        wire.downBytesPerRow(),
        depotPeakRssBytes >> 20,
        parentPeakRssBytes >> 20,
        problems.isEmpty()
            ? "correct: identical copies with every saved edit and the expected conflicts"
            : "WRONG");
  }

  /** Throws an error that names the first problems, if there are any. */
  public void checkCorrect() {
    if (!problems.isEmpty()) {
      throw new IllegalStateException(
          "wrong result, with %d problems: %s"
              .formatted(problems.size(), String.join("; ", problems.stream().limit(5).toList())));
    }
  }
}

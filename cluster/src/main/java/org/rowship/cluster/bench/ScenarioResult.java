package org.rowship.cluster.bench;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * The measurements of a {@link Scenario}.
 *
 * @param healEpochSeconds the time of the heal, for comparison with the hosts' own records
 * @param catchUpSeconds from the heal until every office has all that was saved before it
 * @param settleSeconds from the last live edit until every office has it
 * @param problems empty if the result is right
 */
public record ScenarioResult(
    ScenarioOptions options,
    double healEpochSeconds,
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
  /** The live traffic in one interval. In a catch-up, each office's interval ends with its own. */
  public record Phase(double editsPerSecond, Latency latency, List<OfficeResult> offices) {
    String formatText() {
      return String.format(Locale.ROOT, "%,.0f edits/s, %s", editsPerSecond, latency.formatText());
    }
  }

  /**
   * What one office used in an interval.
   *
   * @param cpuSeconds of the agent, its backends, the WAL sender, the server's background
   *     processes, the applications' backends, and the whole host
   */
  public record Usage(double seconds, long walBytes, Map<String, Double> cpuSeconds) {
    double computeReplicationCoreCount() {
      return Stream.of("agent", "backends", "wal_sender")
              .mapToDouble(role -> cpuSeconds.getOrDefault(role, 0.0))
              .sum()
          / seconds;
    }
  }

  /** One office's usage, and the duration of its applications' single-row transactions. */
  public record OfficeResult(String name, Usage usage, Latency commitLatency) {}

  /** A distribution of delays. They are 0 if there was no probe. */
  public record Latency(long probeCount, double meanMs, double p50Ms, double p99Ms, double maxMs) {
    static Latency of(Histogram micros) {
      return new Latency(
          micros.getTotalCount(),
          micros.getMean() / 1e3,
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          micros.getMaxValue() / 1e3);
    }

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
        %sResult            %s
        """,
        catchUpSeconds,
        options.countBacklogChanges(),
        options.countMissedChanges(),
        options.computeConflictCount(),
        probePath,
        before.formatText(),
        during.formatText(),
        settleSeconds,
        wire.upBytesPerRow(),
        wire.downBytesPerRow(),
        depotPeakRssBytes >> 20,
        parentPeakRssBytes >> 20,
        formatOffices(),
        problems.isEmpty()
            ? "correct: identical copies with every saved edit and the expected conflicts"
            : "WRONG");
  }

  private String formatOffices() {
    return "Median and highest office:\n"
        + formatRange("catch-up, s", during, office -> office.usage().seconds())
        + formatRange("WAL in the catch-up, MB", during, office -> office.usage().walBytes() / 1e6)
        + formatRange(
            "replication's cores before",
            before,
            office -> office.usage().computeReplicationCoreCount())
        + formatRange(
            "mean local commit before, ms", before, office -> office.commitLatency().meanMs())
        + formatRange(
            "mean local commit in the catch-up, ms",
            during,
            office -> office.commitLatency().meanMs())
        + formatRange(
            "p99 local commit in the catch-up, ms",
            during,
            office -> office.commitLatency().p99Ms());
  }

  /** Omits the offices whose value is 0, such as the commit latency of one without writers. */
  private static String formatRange(
      String label, Phase phase, ToDoubleFunction<OfficeResult> getValue) {
    double[] values =
        phase.offices().stream()
            .mapToDouble(getValue)
            .filter(value -> value > 0)
            .sorted()
            .toArray();
    return values.length == 0
        ? ""
        : String.format(
            Locale.ROOT,
            "  %-38s %8.2f %8.2f%n",
            label,
            values[values.length / 2],
            values[values.length - 1]);
  }

  /** Throws an error that names the first problems, if there are any. */
  public void checkCorrect() {
    ResultChecker.checkNoProblems(problems);
  }
}

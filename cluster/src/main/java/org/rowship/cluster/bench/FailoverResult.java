package org.rowship.cluster.bench;

import com.google.common.math.Quantiles;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of a {@link FailoverBenchmark}. A stall counts for the phase in which it began.
 *
 * @param outageSeconds how long the failing office showed no new edit
 * @param editsPerSecond the live edits after the first phase
 * @param afterOutage includes the return to the tree, and is null after a promotion
 * @param promotion from the start of the command until each probe's next handoff
 * @param officeCountsByFallback counts the last fallback that each office used
 * @param problems empty if the result is right
 */
public record FailoverResult(
    String failingOffice,
    double outageSeconds,
    double editsPerSecond,
    Phase beforeOutage,
    Phase duringOutage,
    @Nullable Phase afterOutage,
    @Nullable Distribution promotion,
    Map<String, Long> officeCountsByFallback,
    Totals savedTotals,
    List<String> problems)
    implements BenchmarkResult {
  /**
   * The longest stalls among the healthy offices.
   *
   * @param editsByOffice for each office, that of the edits of any other
   * @param editsByPair for each writer and reader
   * @param tokens for each pair of depots that passes a token
   */
  public record Phase(Distribution editsByOffice, Distribution editsByPair, Distribution tokens) {
    String formatText(String title) {
      return "%s%n  Edits, by office: %s%n  Edits, by pair:   %s%n  Token handoffs:   %s%n"
          .formatted(
              title, editsByOffice.formatText(), editsByPair.formatText(), tokens.formatText());
    }
  }

  /** Durations in seconds, and the name of the probe with the longest. */
  public record Distribution(double median, double p90, double max, String maxAt) {
    static Distribution of(Map<String, Double> secondsByName) {
      Map.Entry<String, Double> longest =
          Collections.max(secondsByName.entrySet(), Map.Entry.comparingByValue());
      return new Distribution(
          Quantiles.median().compute(secondsByName.values()),
          Quantiles.percentiles().index(90).compute(secondsByName.values()),
          longest.getValue(),
          longest.getKey());
    }

    String formatText() {
      return String.format(
          Locale.ROOT, "median %.1f s, p90 %.1f s, max %.1f s (%s)", median, p90, max, maxAt);
    }
  }

  @Override
  public String formatText() {
    return beforeOutage.formatText("Longest stalls before the outage:")
        + duringOutage.formatText(
            String.format(
                Locale.ROOT,
                "During the %.1f s without %s, at %,.0f edits/s:",
                outageSeconds,
                failingOffice,
                editsPerSecond))
        + (afterOutage == null ? "" : afterOutage.formatText("Until the return to the tree:"))
        + (promotion == null
            ? ""
            : "From the promotion until a handoff: %s%n".formatted(promotion.formatText()))
        + "Offices by fallback: %s%n".formatted(officeCountsByFallback)
        + (problems.isEmpty()
            ? "All copies are identical, and have exactly the saved edits and no new conflict"
            : "Wrong result: " + String.join("; ", problems));
  }
}

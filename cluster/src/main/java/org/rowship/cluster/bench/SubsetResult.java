package org.rowship.cluster.bench;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.rowship.platform.text.TextTable;
import org.rowship.platform.text.Units;

/**
 * The result of a {@link SubsetBenchmark}. Each list of depots starts with the full one.
 *
 * @param liveEditsPerSecond the rate that the writers reached
 */
public record SubsetResult(
    SubsetNetwork network, List<Depot> depots, double liveEditsPerSecond, List<Phase> phases)
    implements BenchmarkResult {
  /**
   * What one depot stores at the end.
   *
   * @param rowShare its share of the shipments
   * @param rowshipBytes the schema {@code rowship}, which has the log and the tombstones
   */
  public record Depot(
      String name, double rowShare, long scopedBytes, long sharedBytes, long rowshipBytes) {}

  /**
   * The cost of one phase.
   *
   * @param hubCpuSeconds by kind of process
   * @param hubReadRowCount the shipments that the hub's server has read
   */
  public record Phase(
      String name, List<Cost> depots, Map<String, Double> hubCpuSeconds, long hubReadRowCount) {}

  /** {@code cpuSeconds} counts the depot's agent and that agent's connections. */
  public record Cost(String name, double seconds, long linkBytes, double cpuSeconds) {}

  @Override
  public String formatText() {
    StringBuilder text =
        new StringBuilder(
            "Each office has exactly its rows. A factor compares a depot with its share of the full depot's cost.\n\n");
    Depot full = depots.get(0);
    TextTable disk = new TextTable("DISK", "SHIPMENTS", "TABLES", "SCHEMA ROWSHIP");
    for (Depot depot : depots) {
      long tableBytes = depot.scopedBytes() + depot.sharedBytes();
      disk.addRow(
          depot.name(),
          String.format(Locale.ROOT, "%.1f%%", 100 * depot.rowShare()),
          formatBytes(tableBytes, full.scopedBytes() * depot.rowShare() + full.sharedBytes()),
          formatBytes(depot.rowshipBytes(), full.rowshipBytes() * depot.rowShare()));
    }
    text.append(disk);
    for (Phase phase : phases) {
      text.append('\n').append(formatPhase(phase));
    }
    return text
        + String.format(Locale.ROOT, "%nThe live rate was %.0f edits/s.", liveEditsPerSecond);
  }

  private String formatPhase(Phase phase) {
    TextTable table =
        new TextTable(phase.name().toUpperCase(Locale.ROOT), "ELAPSED", "LINK", "CPU");
    Cost full = phase.depots().get(0);
    for (int index = 0; index < depots.size(); index++) {
      Cost cost = phase.depots().get(index);
      double share = depots.get(index).rowShare();
      table.addRow(
          cost.name(),
          Units.formatSeconds(cost.seconds()),
          formatBytes(cost.linkBytes(), full.linkBytes() * share),
          String.format(Locale.ROOT, "%.1f s", cost.cpuSeconds())
              + formatFactor(cost.cpuSeconds(), full.cpuSeconds() * share));
    }
    return table
        + String.format(
            Locale.ROOT,
            "The hub used %.1f s of CPU in its agent and %.1f s in that agent's connections, and read %,d shipments.%n",
            phase.hubCpuSeconds().getOrDefault("agent", 0.0),
            phase.hubCpuSeconds().getOrDefault("backends", 0.0),
            phase.hubReadRowCount());
  }

  private static String formatBytes(long bytes, double proportionalBytes) {
    return Units.formatBytes(bytes) + formatFactor((double) bytes, proportionalBytes);
  }

  private static String formatFactor(double actual, double proportional) {
    return proportional > 0 ? String.format(Locale.ROOT, " (%.2fx)", actual / proportional) : "";
  }
}

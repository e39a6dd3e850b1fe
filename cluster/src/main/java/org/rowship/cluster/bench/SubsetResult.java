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
   * @param rowshipBytes the schema {@code rowship}, which has the log and the tombstones
   */
  public record Depot(
      String name, long shipmentCount, long scopedBytes, long sharedBytes, long rowshipBytes) {}

  /**
   * The cost of one phase.
   *
   * @param hubReadRowCount the shipments that the hub's server has read
   */
  public record Phase(
      String name, List<Cost> depots, ScenarioResult.Usage hubUsage, long hubReadRowCount) {
    String describeHub() {
      Map<String, Double> cpuSeconds = hubUsage.cpuSeconds();
      return String.format(
          Locale.ROOT,
          "In %.1f s, the hub used %.1f s of CPU in its agent, of which %.1f s to filter and send, and %.1f s in that agent's connections. It read %,d shipments.",
          hubUsage.seconds(),
          cpuSeconds.getOrDefault("agent", 0.0),
          cpuSeconds.getOrDefault("link_threads", 0.0),
          cpuSeconds.getOrDefault("backends", 0.0),
          hubReadRowCount);
    }
  }

  /**
   * {@code cpuSeconds} counts the depot's agent and that agent's connections, and {@code
   * backendCpuSeconds} only the latter, which apply the rows.
   */
  public record Cost(
      String name, double seconds, long linkBytes, double cpuSeconds, double backendCpuSeconds) {}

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
          String.format(Locale.ROOT, "%.1f%%", 100 * getRowShare(depot)),
          formatBytes(tableBytes, full.scopedBytes() * getRowShare(depot) + full.sharedBytes()),
          formatBytes(depot.rowshipBytes(), full.rowshipBytes() * getRowShare(depot)));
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
        new TextTable(
            phase.name().toUpperCase(Locale.ROOT), "ELAPSED", "LINK", "CPU", "OF IT IN SQL");
    Cost full = phase.depots().get(0);
    for (int index = 0; index < depots.size(); index++) {
      Cost cost = phase.depots().get(index);
      double share = getRowShare(depots.get(index));
      table.addRow(
          cost.name(),
          Units.formatSeconds(cost.seconds()),
          formatBytes(cost.linkBytes(), full.linkBytes() * share),
          formatCpuTime(cost.cpuSeconds(), full.cpuSeconds() * share),
          formatCpuTime(cost.backendCpuSeconds(), full.backendCpuSeconds() * share));
    }
    return table + phase.describeHub() + "\n";
  }

  private double getRowShare(Depot depot) {
    return (double) depot.shipmentCount() / (double) depots.get(0).shipmentCount();
  }

  private static String formatCpuTime(double seconds, double proportionalSeconds) {
    return String.format(Locale.ROOT, "%.1f s", seconds)
        + formatFactor(seconds, proportionalSeconds);
  }

  private static String formatBytes(long bytes, double proportionalBytes) {
    return Units.formatBytes(bytes) + formatFactor((double) bytes, proportionalBytes);
  }

  private static String formatFactor(double actual, double proportional) {
    return proportional > 0 ? String.format(Locale.ROOT, " (%.2fx)", actual / proportional) : "";
  }
}

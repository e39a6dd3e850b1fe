package org.rowship.cluster.bench;

import java.util.Map;
import java.util.TreeMap;

/**
 * One office's resource counters at one moment.
 *
 * @param cpuTicks by role (as in {@code office_cpu.sql}) and process ID
 */
record OfficeSample(long nanos, long walPosition, Map<String, Map<Integer, Long>> cpuTicks) {
  private static final double TICKS_PER_SECOND = 100;

  ScenarioResult.Usage computeUsageSince(OfficeSample start) {
    Map<String, Double> cpuSeconds = new TreeMap<>();
    cpuTicks.forEach(
        (role, ticksByPid) -> {
          Map<Integer, Long> startTicks = start.cpuTicks.getOrDefault(role, Map.of());
          long tickCount =
              ticksByPid.entrySet().stream()
                  .mapToLong(
                      entry -> entry.getValue() - startTicks.getOrDefault(entry.getKey(), 0L))
                  .sum();
          cpuSeconds.put(role, tickCount / TICKS_PER_SECOND);
        });
    return new ScenarioResult.Usage(
        (nanos - start.nanos) / 1e9, walPosition - start.walPosition, cpuSeconds);
  }
}

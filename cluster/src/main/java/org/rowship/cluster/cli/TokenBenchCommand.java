package org.rowship.cluster.cli;

import java.io.PrintStream;
import java.time.Duration;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.bench.BenchmarkResult;
import org.rowship.cluster.bench.FreightNetwork;
import org.rowship.cluster.bench.ScenarioOptions;
import org.rowship.cluster.bench.TokenBenchmark;
import org.rowship.cluster.bench.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rowship token bench}. */
@Command(
    name = "bench",
    description = {
      "Measures handoffs/s under skewed load, and the time of an uncontended handoff, on a local cluster.",
      "Fails if an increment of a protected counter is repeated or lost."
    },
    footer = "  rowship token bench --offices 7 --delay-ms 10 --json")
public final class TokenBenchCommand extends BenchmarkCommand {

  @Option(
      names = "--offices",
      paramLabel = "N",
      defaultValue = "7",
      description = "Default: ${DEFAULT-VALUE}.")
  private int officeCount;

  @Option(
      names = "--keys",
      paramLabel = "N",
      defaultValue = "100000",
      description = "Protected rows. Default: ${DEFAULT-VALUE}.")
  private int keyCount;

  @Option(
      names = "--clients",
      paramLabel = "N",
      defaultValue = "8",
      description = "Clients at each office. Default: ${DEFAULT-VALUE}.")
  private int clientCount;

  @Option(
      names = "--keys-per-call",
      paramLabel = "N",
      defaultValue = "1",
      description = "Default: ${DEFAULT-VALUE}.")
  private int keysPerCall;

  @Option(
      names = "--skew",
      paramLabel = "X",
      defaultValue = "2",
      description =
          "1 is uniform; with 2, a hundredth of the keys gets a tenth of the calls. Default: ${DEFAULT-VALUE}.")
  private double skew;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "20s",
      description = "Of the warm-up and of each measurement. Default: ${DEFAULT-VALUE}.")
  private Duration duration;

  @Override
  ScenarioOptions createOptions(int delayMs) {
    var unused = createLoad(); // Invalid options fail before the cluster starts.
    return ScenarioOptions.ofIdleNetwork(
        Workload.LIGHT, officeCount, ScenarioOptions.MIN_LIVE_ROW_COUNT, delayMs);
  }

  @Override
  BenchmarkResult runBenchmark(LocalCluster cluster, ScenarioOptions options, PrintStream log)
      throws Exception {
    return new TokenBenchmark(cluster, new FreightNetwork(options), createLoad()).run();
  }

  private TokenBenchmark.Options createLoad() {
    return new TokenBenchmark.Options(keyCount, clientCount, keysPerCall, skew, duration);
  }
}

package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.PrintStream;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.bench.BenchmarkResult;
import org.rowship.cluster.bench.LocalDeployment;
import org.rowship.cluster.bench.MergeBenchmark;
import org.rowship.cluster.bench.ScenarioOptions;
import org.rowship.cluster.bench.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rowship bench merge}. */
@Command(
    name = "merge",
    description =
        "Times a merge function on many conflicts between two offices. Fails if a row is not merged.",
    footer = "  rowship bench merge --conflicts 200000")
public final class MergeBenchCommand extends BenchmarkCommand {

  @Option(
      names = "--conflicts",
      paramLabel = "N",
      defaultValue = "200000",
      description = "Default: ${DEFAULT-VALUE}.")
  private int conflictCount;

  @Override
  ScenarioOptions createOptions(int delayMs) {
    checkArgument(conflictCount > 0, "--conflicts must be positive, but is %s", conflictCount);
    return ScenarioOptions.ofIdleNetwork(
        Workload.LIGHT, 2, ScenarioOptions.MIN_LIVE_ROW_COUNT, delayMs);
  }

  @Override
  BenchmarkResult runBenchmark(LocalCluster cluster, ScenarioOptions options, PrintStream log)
      throws Exception {
    return new MergeBenchmark(new LocalDeployment(cluster), conflictCount, options.timeout()).run();
  }
}

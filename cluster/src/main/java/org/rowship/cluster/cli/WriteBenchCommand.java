package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.PrintStream;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.bench.BenchmarkResult;
import org.rowship.cluster.bench.LocalDeployment;
import org.rowship.cluster.bench.ScenarioOptions;
import org.rowship.cluster.bench.Workload;
import org.rowship.cluster.bench.WriteBenchmark;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rowship bench writes}. */
@Command(
    name = "writes",
    description =
        "Times an application's writes to a replicated table and to a plain one. Fails if the copies differ.",
    footer = "  rowship bench writes --workload partitions --rows 200000")
public final class WriteBenchCommand extends BenchmarkCommand {

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description =
          "The table: light, heavy, wide, unique, foreign-key, partitions or audit. Default: ${DEFAULT-VALUE}.")
  private Workload workload = Workload.LIGHT;

  @Option(
      names = "--rows",
      paramLabel = "N",
      defaultValue = "100000",
      description = "The rows of each bulk statement. Default: ${DEFAULT-VALUE}.")
  private int rowCount;

  @Option(
      names = "--transactions",
      paramLabel = "N",
      defaultValue = "5000",
      description =
          "Single-row transactions of each kind, for each of 8 clients. Default: ${DEFAULT-VALUE}.")
  private int transactionCount;

  @Override
  ScenarioOptions createOptions(int delayMs) {
    checkArgument(workload.supportsScenario(), "--workload %s is not supported here", workload);
    checkArgument(
        transactionCount > 0, "--transactions must be positive, but is %s", transactionCount);
    return ScenarioOptions.ofIdleNetwork(workload, 2, rowCount, delayMs);
  }

  @Override
  BenchmarkResult runBenchmark(LocalCluster cluster, ScenarioOptions options, PrintStream log)
      throws Exception {
    return new WriteBenchmark(new LocalDeployment(cluster), options, transactionCount).run();
  }
}

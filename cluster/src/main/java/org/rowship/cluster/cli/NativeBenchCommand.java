package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.PrintStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.bench.BenchmarkResult;
import org.rowship.cluster.bench.LocalDeployment;
import org.rowship.cluster.bench.NativeComparison;
import org.rowship.cluster.bench.ScenarioOptions;
import org.rowship.cluster.bench.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rowship bench native}. */
@Command(
    name = "native",
    description = {
      "Times a catch-up between two offices, in turn with PostgreSQL's logical replication on the same servers.",
      "Fails if the copies differ."
    },
    footer = "  rowship bench native --workload audit --rows 1000000 --backlog-rows 500000")
public final class NativeBenchCommand extends BenchmarkCommand {

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      defaultValue = "heavy",
      description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private Workload workload;

  @Option(
      names = "--rows",
      paramLabel = "N",
      defaultValue = "1000000",
      description = "Seeded shipments. Default: ${DEFAULT-VALUE}.")
  private int rowCount;

  @Option(
      names = "--backlog-rows",
      paramLabel = "N",
      description = "Changes in each backlog. Default: half as many.")
  private @Nullable Integer backlogRowCount;

  @Option(
      names = "--transaction-rows",
      paramLabel = "N",
      defaultValue = "5",
      description = "Rows in each transaction. Default: ${DEFAULT-VALUE}.")
  private int transactionRowCount;

  @Option(
      names = "--runs",
      paramLabel = "N",
      defaultValue = "3",
      description = "Catch-ups of each system. Default: ${DEFAULT-VALUE}.")
  private int runCount;

  @Override
  ScenarioOptions createOptions(int delayMs) {
    checkArgument(runCount > 0, "--runs must be positive, but is %s", runCount);
    checkArgument(
        delayMs == 0,
        "--delay-ms must be 0, because native replication bypasses the simulated link");
    return ScenarioOptions.ofCatchUp(
        workload,
        rowCount,
        Objects.requireNonNullElse(backlogRowCount, rowCount / 2),
        transactionRowCount);
  }

  @Override
  BenchmarkResult runBenchmark(LocalCluster cluster, ScenarioOptions options, PrintStream log)
      throws Exception {
    return new NativeComparison(new LocalDeployment(cluster), options, log).run(runCount);
  }
}

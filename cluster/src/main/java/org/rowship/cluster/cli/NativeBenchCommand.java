package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.PrintStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.app.cli.JsonOption;
import org.rowship.cluster.bench.LocalDeployment;
import org.rowship.cluster.bench.NativeComparison;
import org.rowship.cluster.bench.ScenarioOptions;
import org.rowship.cluster.bench.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowship bench native}. */
@Command(
    name = "native",
    description = {
      "Times a catch-up between two offices, in turn with PostgreSQL's logical replication on the same servers.",
      "Fails if the copies differ."
    },
    footer = "  rowship bench native --workload audit --rows 1000000 --backlog-rows 500000")
public final class NativeBenchCommand implements Callable<Integer> {
  private static final int TRANSACTION_ROW_COUNT = 5;
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  @Mixin private TemporaryCluster temporary;
  @Mixin private JsonOption json;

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
      names = "--runs",
      paramLabel = "N",
      defaultValue = "3",
      description = "Catch-ups of each system. Default: ${DEFAULT-VALUE}.")
  private int runCount;

  @Override
  public Integer call() throws Exception {
    checkArgument(runCount > 0, "--runs must be positive, but is %s", runCount);
    ScenarioOptions options =
        new ScenarioOptions(
            workload,
            2,
            rowCount,
            0,
            Objects.requireNonNullElse(backlogRowCount, rowCount / 2),
            0,
            0,
            TRANSACTION_ROW_COUNT,
            temporary.getDelayMs(),
            0,
            TIMEOUT,
            TIMEOUT);
    checkArgument(
        options.delayMs() == 0,
        "--delay-ms must be 0, because native replication bypasses the simulated link");
    PrintStream log = json.getProgressStream();
    temporary.run(
        options,
        log,
        cluster -> {
          NativeComparison.Result result =
              new NativeComparison(new LocalDeployment(cluster), options, log).run(runCount);
          json.print(result, result::formatText);
        });
    return 0;
  }
}

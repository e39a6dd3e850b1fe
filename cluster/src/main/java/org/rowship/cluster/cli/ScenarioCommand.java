package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.app.cli.JsonOption;
import org.rowship.app.console.ConsoleSite;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.bench.Deployment;
import org.rowship.cluster.bench.LocalDeployment;
import org.rowship.cluster.bench.Scenario;
import org.rowship.cluster.bench.ScenarioOptions;
import org.rowship.cluster.bench.ScenarioResult;
import org.rowship.cluster.bench.Workload;
import org.rowship.cluster.postgres.ServerSettings;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.UnreleasedFeature;
import org.rowship.platform.task.TaskGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code demo} and {@code bench} share: the options and the scenario. */
abstract class ScenarioCommand implements Callable<Integer> {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final long GIB = 1L << 30;

  @Mixin private TemporaryCluster temporary;
  @Mixin private JsonOption json;

  @Option(
      names = "--offices",
      paramLabel = "N",
      description = "Default: 7; for bench, 40 with 24 cores, 30 GiB of memory and 30 GiB of disk.")
  private @Nullable Integer officeCount;

  @Option(
      names = "--rows",
      paramLabel = "N",
      defaultValue = "100000",
      description = "Seeded shipments. Default: ${DEFAULT-VALUE}.")
  private int rowCount;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Live edits/s of all offices. Default: 125 a core, up to 3000.")
  private int editsPerSecond = Math.min(3000, 125 * CORE_COUNT);

  @Option(
      names = "--backlog-rows",
      paramLabel = "N",
      description = "Shipments that the cut depot changes. Default: a fifth.")
  private @Nullable Integer backlogRowCount;

  @Option(
      names = "--missed-rows",
      paramLabel = "N",
      description = "Shipments that the others change. Default: as many.")
  private @Nullable Integer missedRowCount;

  @Option(
      names = "--miss-all",
      description =
          "The others change every shipment, as in an outage of days. The depot's backlog defaults to 0, and all of it conflicts.")
  private boolean missesAll;

  @Option(
      names = "--conflict-share",
      paramLabel = "X",
      defaultValue = "0.01",
      description = "The share of the backlog that both sides change. Default: ${DEFAULT-VALUE}.")
  private double conflictShare;

  @Option(
      names = "--transaction-rows",
      paramLabel = "N",
      defaultValue = "10",
      description = "Rows in each transaction of the backlogs. Default: ${DEFAULT-VALUE}.")
  private int transactionRowCount;

  @Option(
      names = "--mbit-s",
      paramLabel = "N",
      description = "Bandwidth of every link. Default: 0, for no limit.")
  private double bandwidthMbitS;

  @Option(
      names = "--live-duration",
      paramLabel = "DURATION",
      description = "Measured time before the cut. Default: 5s; for bench, 20s.")
  private @Nullable Duration liveDuration;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30m",
      description = "Limit on each wait for replication. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      defaultValue = "heavy",
      description =
          "heavy: rows of 280 bytes with three indexes, and a backlog of inserts, deletes and updates of an indexed column."
              + " light: narrower rows, and updates of unindexed columns. narrow: such rows, and updates of a third index. Or heavy with: wide, unique, foreign-key, partitions, audit."
              + " realistic: several tables with foreign keys and jsonb, repeated updates and busy rows; use it with --transaction-rows 2. Default: ${DEFAULT-VALUE}.")
  private Workload workload;

  @Option(
      names = "--runs",
      paramLabel = "N",
      defaultValue = "1",
      description = "Outages on the same offices. Default: ${DEFAULT-VALUE}.")
  private int runCount;

  /** Runs after the scenario, while the cluster is still up. */
  void inspectCluster(LocalCluster cluster, PrintStream log, Duration timeout) throws Exception {}

  @Override
  public Integer call() throws Exception {
    ScenarioOptions options = createOptions(chooseOfficeCount());
    PrintStream log = json.getProgressStream();
    temporary.run(
        options,
        log,
        cluster -> {
          log.println(
              "Web console: "
                  + ConsoleSite.createLoginUrl(
                      OfficeDirectory.open(cluster.getHead().getDirectory())));
          runScenarios(
              new LocalDeployment(cluster), options, () -> inspectCluster(cluster, log, timeout));
        });
    return 0;
  }

  /** Runs {@code inspection} after each run with a right result. */
  final void runScenarios(Deployment deployment, ScenarioOptions options, TaskGroup.Task inspection)
      throws Exception {
    PrintStream log = json.getProgressStream();
    for (int runIndex = 0; runIndex < runCount; runIndex++) {
      ScenarioResult result = new Scenario(deployment, options, log).run();
      if (result.problems().isEmpty()) {
        inspection.run();
      }
      log.println();
      json.print(result, result::formatText);
      result.checkCorrect();
    }
  }

  final ScenarioOptions createOptions(int defaultOfficeCount) {
    checkArgument(runCount > 0, "--runs must be positive, but is %s", runCount);
    checkArgument(
        workload.supportsScenario(), "--workload %s is only for 'rowship bench native'", workload);
    int backlogRows = Objects.requireNonNullElse(backlogRowCount, missesAll ? 0 : rowCount / 5);
    boolean isScoped = workload == Workload.SCOPED;
    if (isScoped) {
      UnreleasedFeature.SUBSETS.checkOption("--workload scoped");
    }
    checkArgument(
        !isScoped || missedRowCount == null,
        "--workload scoped takes --miss-all, not --missed-rows");
    return new ScenarioOptions(
        workload,
        Objects.requireNonNullElse(officeCount, defaultOfficeCount),
        rowCount,
        editsPerSecond,
        backlogRows,
        missesAll
            ? Math.max(0, rowCount - ScenarioOptions.MIN_LIVE_ROW_COUNT)
            : Objects.requireNonNullElse(missedRowCount, isScoped ? 0 : backlogRows),
        isScoped ? 0 : missesAll ? 1 : conflictShare,
        transactionRowCount,
        temporary.getDelayMs(),
        bandwidthMbitS,
        Objects.requireNonNullElse(liveDuration, getDefaultLiveDuration()),
        timeout);
  }

  Duration getDefaultLiveDuration() {
    return Duration.ofSeconds(20);
  }

  int chooseOfficeCount() throws IOException {
    boolean isLarge =
        CORE_COUNT >= 24
            && ServerSettings.getMemoryBytes() >= 30 * GIB
            && temporary.getUsableBytes() >= 30 * GIB;
    return isLarge ? 40 : 7;
  }
}

package org.rowship.cluster.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.concurrent.Callable;
import org.rowship.app.cli.JsonOption;
import org.rowship.cluster.bench.LocalDeployment;
import org.rowship.cluster.bench.MergeBenchmark;
import org.rowship.cluster.bench.ScenarioOptions;
import org.rowship.cluster.bench.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowship bench merge}. */
@Command(
    name = "merge",
    description =
        "Times a merge function on many conflicts between two offices. Fails if a row is not merged.",
    footer = "  rowship bench merge --conflicts 200000")
public final class MergeBenchCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final int SHIPMENT_COUNT = 1000;

  @Mixin private TemporaryCluster temporary;
  @Mixin private JsonOption json;

  @Option(
      names = "--conflicts",
      paramLabel = "N",
      defaultValue = "200000",
      description = "Default: ${DEFAULT-VALUE}.")
  private int conflictCount;

  @Override
  public Integer call() throws Exception {
    checkArgument(conflictCount > 0, "--conflicts must be positive, but is %s", conflictCount);
    temporary.run(
        new ScenarioOptions(
            Workload.LIGHT,
            2,
            SHIPMENT_COUNT,
            0,
            0,
            0,
            0,
            1,
            temporary.getDelayMs(),
            0,
            TIMEOUT,
            TIMEOUT),
        json.getProgressStream(),
        cluster -> {
          cluster.slowAllLinks(temporary.getDelayMs(), 0);
          MergeBenchmark.Result result =
              new MergeBenchmark(new LocalDeployment(cluster), conflictCount, TIMEOUT).run();
          json.print(result, result::formatText);
        });
    return 0;
  }
}

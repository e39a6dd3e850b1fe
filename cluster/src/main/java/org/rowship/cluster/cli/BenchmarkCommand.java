package org.rowship.cluster.cli;

import java.io.PrintStream;
import java.util.concurrent.Callable;
import org.rowship.app.cli.JsonOption;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.bench.BenchmarkResult;
import org.rowship.cluster.bench.ScenarioOptions;
import picocli.CommandLine.Mixin;

/** Runs one benchmark on a temporary cluster, and prints its result. */
abstract class BenchmarkCommand implements Callable<Integer> {
  @Mixin private TemporaryCluster temporary;
  @Mixin private JsonOption json;

  /** Validates the command's options, and describes the cluster. */
  abstract ScenarioOptions createOptions(int delayMs);

  abstract BenchmarkResult runBenchmark(
      LocalCluster cluster, ScenarioOptions options, PrintStream log) throws Exception;

  @Override
  public final Integer call() throws Exception {
    ScenarioOptions options = createOptions(temporary.getDelayMs());
    PrintStream log = json.getProgressStream();
    temporary.run(
        options,
        log,
        cluster -> {
          cluster.slowAllLinks(options.delayMs(), 0);
          BenchmarkResult result = runBenchmark(cluster, options, log);
          json.print(result, result::formatText);
        });
    return 0;
  }
}

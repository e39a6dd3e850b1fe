package org.rowship.cluster.bench;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeoutException;
import org.rowship.cluster.process.Polling;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;

/**
 * A cut depot delivers every parcel while the head office records each payment. Times the merges
 * after the heal.
 */
public record MergeBenchmark(LocalDeployment deployment, int conflictCount, Duration timeout) {
  /** {@code seconds} is from the heal until both offices have every merge. */
  public record Result(int conflictCount, double seconds, ScenarioResult.Latency liveDelay)
      implements BenchmarkResult {
    @Override
    public String formatText() {
      return String.format(
          Locale.ROOT,
          "Merged %,d conflicts in %.1f s. Live edits of the head office meanwhile: %s",
          conflictCount,
          seconds,
          liveDelay.formatText());
    }
  }

  public Result run() throws IOException, SQLException, InterruptedException, TimeoutException {
    BenchOffice depotOffice = deployment.getOffices().get(1);

    try (Connection head = deployment.getHead().connect();
        Connection depot = depotOffice.connect();
        TaskGroup tasks = new TaskGroup()) {
      Sql.update(head, "INSERT INTO parcel SELECT generate_series(1, ?)", conflictCount);
      deployment.cluster().waitUntilConverged(timeout);
      deployment.setLinkCut(depotOffice.name(), true);
      Sql.execute(depot, "UPDATE parcel SET delivered_at = clock_timestamp()");
      Sql.execute(head, "UPDATE parcel SET paid_at = clock_timestamp()");
      LatencyProbe probe = new LatencyProbe(0);
      long startNanos = System.nanoTime();
      deployment.setLinkCut(depotOffice.name(), false);
      // The probes follow the payments in the head office's channel, so they start after those.
      while (Sql.queryBoolean(depot, "SELECT paid_at IS NULL FROM parcel WHERE id = 1")) {
        checkState(
            System.nanoTime() - startNanos < timeout.toNanos(),
            "the depot lacks the payments after %s",
            timeout);
        Thread.sleep(50);
      }
      probe.start(deployment.getHead(), depotOffice, tasks);
      deployment.cluster().waitUntilConverged(timeout);
      long endNanos = System.nanoTime();
      probe.stopWriting();
      Polling.waitUntil("the probes", timeout, () -> probe.hasArrived(endNanos));
      int mergedCount =
          Sql.queryInt(
              depot, "SELECT count(*) FROM parcel WHERE num_nulls(delivered_at, paid_at) = 0");
      checkState(
          mergedCount == conflictCount,
          "the depot has %s merged parcels, expected %s",
          mergedCount,
          conflictCount);
      return new Result(
          conflictCount,
          (endNanos - startNanos) / 1e9,
          probe.summarizeInterval(startNanos, endNanos));
    }
  }
}

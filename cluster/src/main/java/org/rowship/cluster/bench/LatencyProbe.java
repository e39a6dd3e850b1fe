package org.rowship.cluster.bench;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;

/**
 * Times rows from their commit at one office until a reader sees them at another. Rows are written
 * on a fixed schedule that does not wait for arrivals, so a stall counts for each row that it
 * delays.
 */
final class LatencyProbe {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long POLL_INTERVAL_MS = 1;

  private final long idOffset;

  /** The times of the probe with ID {@code idOffset} + n are at index n - 1. */
  private final List<Long> commitNanos = new ArrayList<>();

  private final List<Long> visibleNanos = new ArrayList<>();
  private final CountDownLatch writerEnded = new CountDownLatch(1);
  private volatile boolean stopped;

  LatencyProbe(long idOffset) {
    this.idOffset = idOffset;
  }

  void start(BenchOffice source, BenchOffice target, TaskGroup tasks) {
    tasks.<AutoCloseable>register(() -> stopped = true);
    tasks.start("probe-writer", () -> writeProbes(source));
    tasks.start("probe-reader", () -> readProbes(target));
  }

  void stopWriting() throws InterruptedException {
    stopped = true;
    writerEnded.await();
  }

  /** Returns whether each probe that was committed before {@code endNanos} has arrived. */
  synchronized boolean hasArrived(long endNanos) {
    return visibleNanos.size() >= commitNanos.size()
        || commitNanos.get(visibleNanos.size()) >= endNanos;
  }

  /** Summarizes the probes that were committed in the interval and have arrived. */
  synchronized ScenarioResult.Latency summarizeInterval(long startNanos, long endNanos) {
    Histogram micros = new Histogram(3);
    for (int index = 0; index < Math.min(commitNanos.size(), visibleNanos.size()); index++) {
      long committed = commitNanos.get(index);
      if (committed >= startNanos && committed < endNanos) {
        micros.recordValue(Math.max(0, visibleNanos.get(index) - committed) / 1000);
      }
    }
    return ScenarioResult.Latency.of(micros);
  }

  private void writeProbes(BenchOffice source) throws SQLException, InterruptedException {
    try (Connection connection = source.connect()) {
      long startNanos = System.nanoTime();
      for (long id = 1; !stopped; id++) {
        TimeUnit.NANOSECONDS.sleep(startNanos + id * INTERVAL_NANOS - System.nanoTime());
        Sql.update(connection, "INSERT INTO probe (id) VALUES (?)", idOffset + id);
        recordCommit(System.nanoTime());
      }
    }
    writerEnded.countDown();
  }

  private void readProbes(BenchOffice target) throws SQLException, InterruptedException {
    try (Connection connection = target.connect()) {
      Sql.execute(connection, "SET enable_seqscan = off");
      while (true) {
        long lastId = Sql.queryLong(connection, "SELECT max(id) FROM probe");
        recordArrivals(lastId - idOffset, System.nanoTime());
        Thread.sleep(POLL_INTERVAL_MS);
      }
    }
  }

  private synchronized void recordCommit(long nanos) {
    commitNanos.add(nanos);
  }

  private synchronized void recordArrivals(long lastId, long nanos) {
    while (visibleNanos.size() < lastId) {
      visibleNanos.add(nanos);
    }
  }
}

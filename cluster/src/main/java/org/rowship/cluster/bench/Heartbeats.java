package org.rowship.cluster.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableTable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.rowship.cluster.process.Parallel;
import org.rowship.cluster.process.Polling;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;

/**
 * Each healthy office writes this process's clock to its row, and reads the rows of the others. By
 * commit order, a reader has all that the writer saved before the visible value.
 */
final class Heartbeats {
  static final Duration INTERVAL = Duration.ofMillis(100);
  private static final Duration FAILING_OFFICE_TIMEOUT = Duration.ofSeconds(2);

  private final List<BenchOffice> healthyOffices;
  private final BenchOffice failingOffice;

  /** The rows are readers, and the columns are writers. */
  private final ImmutableTable<BenchOffice, BenchOffice, StallSeries> series;

  private final StallSeries failingOfficeSeries = new StallSeries();
  private final Map<Integer, Long> lastNanosByOfficeId = new ConcurrentHashMap<>();
  private final CountDownLatch runningWriters;
  private final long startNanos = System.nanoTime();
  private volatile long failingOfficeProgressNanos = startNanos;
  private volatile boolean stopped;

  Heartbeats(List<BenchOffice> healthyOffices, BenchOffice failingOffice) {
    this.healthyOffices = healthyOffices;
    this.failingOffice = failingOffice;
    ImmutableTable.Builder<BenchOffice, BenchOffice, StallSeries> builder =
        ImmutableTable.builder();
    for (BenchOffice reader : healthyOffices) {
      healthyOffices.stream()
          .filter(writer -> !writer.equals(reader))
          .forEach(writer -> builder.put(reader, writer, new StallSeries()));
    }
    series = builder.buildOrThrow();
    runningWriters = new CountDownLatch(healthyOffices.size());
  }

  void start(TaskGroup tasks) {
    for (BenchOffice office : healthyOffices) {
      tasks.start("heartbeat-writer-" + office.name(), () -> writeHeartbeats(office));
      tasks.start("heartbeat-reader-" + office.name(), () -> readHeartbeats(office));
    }
    tasks.start("heartbeat-reader-" + failingOffice.name(), this::watchFailingOffice);
  }

  void stopWriting() throws InterruptedException {
    stopped = true;
    runningWriters.await();
  }

  /** Waits until {@code offices} have the last heartbeats of the stopped writers. */
  void waitUntilLastArrive(List<BenchOffice> offices, Duration timeout) throws IOException {
    Parallel.forEach(
        offices,
        office -> {
          try (Connection connection = office.connect()) {
            Polling.waitUntil(
                "the last edits at " + office.name(), timeout, () -> hasLastHeartbeats(connection));
          }
        });
  }

  Map<BenchOffice, StallSeries> getSeriesByWriter(BenchOffice reader) {
    return series.row(reader);
  }

  /** Returns whether each healthy office has all that the others saved before {@code nanos}. */
  boolean haveArrivedSince(long nanos) {
    return series.values().stream().allMatch(pair -> pair.hasStallSince(nanos));
  }

  boolean hasFailingOfficeProgressedSince(long nanos) {
    return failingOfficeProgressNanos >= nanos;
  }

  /** Returns the longest time in which the failing office showed no new heartbeat. */
  StallSeries.Stall findOutage(long fromNanos, long nowNanos) {
    StallSeries.Stall ended = failingOfficeSeries.findLongestStall(fromNanos, nowNanos);
    StallSeries.Stall open = new StallSeries.Stall(failingOfficeProgressNanos, nowNanos);
    return ended.computeSeconds() > open.computeSeconds() ? ended : open;
  }

  private boolean hasLastHeartbeats(Connection connection) throws IOException {
    try {
      return queryHeartbeats(connection).entrySet().containsAll(lastNanosByOfficeId.entrySet());
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private static Map<Integer, Long> queryHeartbeats(Connection connection) throws SQLException {
    Map<Integer, Long> nanosByOfficeId = new HashMap<>();
    Sql.forEachRow(
        connection,
        "SELECT office_id, client_nanos FROM heartbeat",
        row -> nanosByOfficeId.put(row.getInt(1), row.getLong(2)));
    return nanosByOfficeId;
  }

  private void writeHeartbeats(BenchOffice office) throws SQLException, InterruptedException {
    try (Connection connection = office.connect()) {
      // The last heartbeat follows all edits of the stopped writers.
      for (boolean isLast = false; !isLast; Thread.sleep(INTERVAL.toMillis())) {
        isLast = stopped;
        long nowNanos = System.nanoTime();
        lastNanosByOfficeId.put(office.id(), nowNanos);
        Sql.update(
            connection,
            "INSERT INTO heartbeat VALUES (?, ?) ON CONFLICT (office_id) DO UPDATE SET client_nanos = excluded.client_nanos",
            office.id(),
            nowNanos);
      }
    }
    runningWriters.countDown();
  }

  /** A stall lasts from the write of one heartbeat until the reader sees a later one. */
  private void readHeartbeats(BenchOffice office) throws SQLException, InterruptedException {
    try (Connection connection = office.connect()) {
      for (Map<Integer, Long> previous = Map.of(); ; Thread.sleep(INTERVAL.toMillis())) {
        Map<Integer, Long> current = queryHeartbeats(connection);
        long nowNanos = System.nanoTime();
        for (Map.Entry<BenchOffice, StallSeries> pair : series.row(office).entrySet()) {
          Long previousNanos = previous.get(pair.getKey().id());
          // The row can be left from an earlier run, whose clock had another origin.
          if (previousNanos != null
              && previousNanos >= startNanos
              && previousNanos < requireNonNull(current.get(pair.getKey().id()))) {
            pair.getValue().addStall(previousNanos, nowNanos);
          }
        }
        previous = current;
      }
    }
  }

  private void watchFailingOffice() throws InterruptedException {
    Map<Integer, Long> previous = Map.of();
    for (; ; Thread.sleep(INTERVAL.toMillis())) {
      try (Connection connection = failingOffice.connect()) {
        connection.setNetworkTimeout(Runnable::run, (int) FAILING_OFFICE_TIMEOUT.toMillis());
        for (; ; Thread.sleep(INTERVAL.toMillis())) {
          Map<Integer, Long> current = queryHeartbeats(connection);
          if (!current.equals(previous)) {
            long nowNanos = System.nanoTime();
            failingOfficeSeries.addStall(failingOfficeProgressNanos, nowNanos);
            failingOfficeProgressNanos = nowNanos;
          }
          previous = current;
        }
      } catch (SQLException e) {
        // The office is down, and the next connection shows when it has returned.
      }
    }
  }
}

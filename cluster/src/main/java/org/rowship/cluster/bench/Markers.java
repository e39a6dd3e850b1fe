package org.rowship.cluster.bench;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.rowship.cluster.process.Parallel;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;

/**
 * A row from each writing office. An office's changes are applied in commit order, so whoever has
 * all markers of a round has everything that was saved before it.
 */
record Markers(int round, int markerCount) {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  static Markers write(int round, List<BenchOffice> offices) throws IOException {
    Parallel.forEach(
        offices,
        office -> {
          try (Connection connection = office.connect()) {
            Sql.update(
                connection,
                "INSERT INTO marker (round, office_id) VALUES (?, ?)",
                round,
                office.id());
          }
        });
    return new Markers(round, offices.size());
  }

  /** Returns, by office name, a sample from the moment at which that office had all markers. */
  Map<String, OfficeSample> waitUntilApplied(
      List<OfficeMonitor> offices, Duration timeout, PrintStream log)
      throws IOException, InterruptedException {
    Map<String, OfficeSample> samples = new ConcurrentHashMap<>();
    CountDownLatch pending = new CountDownLatch(offices.size());
    try (TaskGroup tasks = new TaskGroup()) {
      for (OfficeMonitor office : offices) {
        tasks.start(
            "marker-reader",
            () -> {
              // A long wait needs less precision, and should not load the office.
              for (int pollCount = 0; office.countMarkers(round) < markerCount; pollCount++) {
                Thread.sleep(POLL_INTERVAL.toMillis() * Math.min(10, 1 + pollCount / 200));
              }
              samples.put(office.getName(), office.takeSample());
              pending.countDown();
            });
      }
      Stopwatch stopwatch = Stopwatch.createStarted();
      while (!pending.await(PROGRESS_INTERVAL.toSeconds(), TimeUnit.SECONDS)) {
        if (stopwatch.elapsed().compareTo(timeout) > 0) {
          throw new IOException(
              "after %s s these offices still lack saved edits or do not answer: %s"
                  .formatted(
                      timeout.toSeconds(),
                      offices.stream()
                          .map(OfficeMonitor::getName)
                          .filter(name -> !samples.containsKey(name))
                          .toList()));
        }
        log.println("  " + samples.size() + " of " + offices.size() + " offices are up to date");
      }
    }
    return samples;
  }
}

package org.rowship.cluster.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.rowship.platform.task.TaskGroup;

/** The applications of all offices. Depots edit shipments and customers; the head office, rates. */
final class LiveTraffic {
  private static final double EDITS_PER_CONNECTION_SECOND = 100;

  private final List<LiveWriter> writers = new ArrayList<>();
  private final CountDownLatch ended;

  /** The depot of rank r gets traffic in proportion to 1 / sqrt(r). The last is the busiest. */
  LiveTraffic(
      Deployment deployment,
      FreightNetwork network,
      ShipmentNumbers numbers,
      ScenarioOptions options,
      double rateTableShare) {
    record Share(int depotIndex, int index, int count, double editsPerSecond) {}
    List<String> depots = network.getDepotNames();
    double weightSum =
        IntStream.rangeClosed(1, depots.size()).mapToDouble(rank -> 1 / Math.sqrt(rank)).sum();
    double busiestRate = options.editsPerSecond() * (1 - rateTableShare) / weightSum;
    List<Share> shares = new ArrayList<>();
    for (int index = 0; index < depots.size(); index++) {
      double depotRate = busiestRate / Math.sqrt(depots.size() - index);
      int connectionCount = (int) Math.ceil(depotRate / EDITS_PER_CONNECTION_SECOND);
      for (int connection = 0; connection < connectionCount; connection++) {
        shares.add(new Share(index, connection, connectionCount, depotRate / connectionCount));
      }
    }
    int firstIndex = options.computeUpdatedRowCount();
    ShipmentSites sites = network.getSites();
    for (Share share : shares) {
      LiveWriter.Partition shipments =
          network.isScoped()
              ? new LiveWriter.Partition(
                  share.index(),
                  share.count(),
                  sites.getLiveRowCount(),
                  index -> sites.getLiveNumber(share.depotIndex(), index))
              : new LiveWriter.Partition(
                  writers.size(),
                  shares.size(),
                  numbers.getRemainingCount() - firstIndex,
                  index -> numbers.getRemainingNumber(firstIndex + index));
      writers.add(
          new LiveWriter(
              deployment.getOffice(depots.get(share.depotIndex())),
              share.editsPerSecond(),
              network,
              new LiveWriter.Partition(
                  writers.size(), shares.size(), network.getCustomerCount(), index -> index + 1),
              shipments));
    }
    if (options.editsPerSecond() * rateTableShare > 0) {
      writers.add(
          new LiveWriter(
              deployment.getHead(),
              options.editsPerSecond() * rateTableShare,
              network,
              new LiveWriter.Partition(0, 1, FreightNetwork.RATE_COUNT, index -> index + 1),
              null));
    }
    ended = new CountDownLatch(writers.size());
  }

  void start(TaskGroup tasks) {
    for (LiveWriter writer : writers) {
      tasks.<AutoCloseable>register(writer::stop);
      tasks.start(
          "writer-" + writer.getOfficeName(),
          () -> {
            writer.writeUntilStopped();
            ended.countDown();
          });
    }
  }

  /** Returns the effect of all saved edits. */
  Totals stop() throws InterruptedException {
    writers.forEach(LiveWriter::stop);
    ended.await();
    return writers.stream().map(LiveWriter::getTotals).reduce(new Totals(0, 0, 0, 0), Totals::add);
  }

  /**
   * Summarizes the durations of the edits that an office's applications started in the interval.
   */
  ScenarioResult.Latency summarizeCommits(String officeName, long startNanos, long endNanos) {
    Histogram micros = new Histogram(3);
    writers.stream()
        .filter(writer -> writer.getOfficeName().equals(officeName))
        .forEach(writer -> writer.addCommitMicros(micros, startNanos, endNanos));
    return ScenarioResult.Latency.of(micros);
  }

  long getEditCount() {
    return writers.stream().mapToLong(LiveWriter::getEditCount).sum();
  }

  long getEditCount(String officeName) {
    return writers.stream()
        .filter(writer -> writer.getOfficeName().equals(officeName))
        .mapToLong(LiveWriter::getEditCount)
        .sum();
  }
}

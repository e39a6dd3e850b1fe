package org.rowship.operations.status;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.rowship.core.topology.Office;
import org.rowship.operations.status.OfficeReport.Aged;
import org.rowship.operations.status.OfficeReport.Batch;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.PeerStatus;

/**
 * Keeps the last report of each office. An office pulls from each neighbor the reports of the
 * offices on that neighbor's side, so a refresh of the whole tree costs one message pair per link.
 */
final class ReportExchange {
  private static final Endpoint<PullRequest, Batch> PULL =
      new Endpoint<>("status/pull", PullRequest.class, Batch.class);
  private static final Duration RPC_TIMEOUT = Duration.ofSeconds(30);
  private static final long MIN_BACKGROUND_INTERVAL_MILLIS = 10_000;
  private static final int MAX_PATH_LENGTH = 8;

  /** The background traffic of a link is one report in this time, whatever the tree's size. */
  private static final long BACKGROUND_MILLIS_PER_REPORT = 1000;

  private final Replication replication;
  private final Rpc rpc;
  private final LocalReporter localReporter;
  private final LongSupplier monotonicMillis;
  private final Map<Integer, Entry> entriesByOffice = new HashMap<>();
  private final Map<Integer, Refresh> refreshesByNeighbor = new HashMap<>();
  private final Map<Integer, Long> nextPullMillisByNeighbor = new HashMap<>();
  private final Map<Integer, Long> firstUnansweredMillisByNeighbor = new ConcurrentHashMap<>();

  /** Measures this office. */
  interface LocalReporter {
    OfficeReport createReport(Map<Integer, Long> unansweredMillisByNeighbor);

    /** Repeats the measurements that are otherwise periodic. It blocks only briefly. */
    default void refreshMeasurements() throws InterruptedException {}
  }

  /** With {@code timeoutMillis} 0, the neighbor answers from its cache. */
  record PullRequest(long maxAgeMillis, long timeoutMillis) {}

  private record Entry(long measuredAtMillis, OfficeReport report) {}

  private record Refresh(long startedAtMillis, CountDownLatch done) {}

  ReportExchange(
      Replication replication, Rpc rpc, LocalReporter localReporter, LongSupplier monotonicMillis) {
    this.replication = replication;
    this.rpc = rpc;
    this.localReporter = localReporter;
    this.monotonicMillis = monotonicMillis;
    rpc.register(PULL, this::handlePull);
  }

  /** Starts the background pulls that are due. */
  synchronized void pullDueReports() {
    long now = monotonicMillis.getAsLong();
    for (PeerStatus peer : replication.getPeerStatuses()) {
      if (!peer.connected()) {
        refreshesByNeighbor.remove(peer.peerId());
        nextPullMillisByNeighbor.remove(peer.peerId());
        firstUnansweredMillisByNeighbor.remove(peer.peerId());
      } else if (now >= nextPullMillisByNeighbor.getOrDefault(peer.peerId(), now)) {
        startPull(peer.peerId(), new PullRequest(0, 0));
      }
    }
  }

  /** Refreshes the reports that are older than {@code maxAge}, as far as time allows. */
  void refreshReports(Duration maxAge, Duration timeout) throws InterruptedException {
    refreshExcept(Office.NONE, new PullRequest(maxAge.toMillis(), timeout.toMillis()));
  }

  /**
   * Returns the age that a report can reach on a path of several links when nobody refreshes it.
   */
  Duration getMaxBackgroundAge() {
    return Duration.ofMillis(
        MAX_PATH_LENGTH * getBackgroundIntervalMillis(replication.getTopology().offices().size()));
  }

  /** Returns the last report of each active office, with a current one of this office. */
  List<Aged> getReports() {
    Map<Integer, Long> unansweredMillis = new HashMap<>(firstUnansweredMillisByNeighbor);
    unansweredMillis.replaceAll((neighborId, millis) -> monotonicMillis.getAsLong() - millis);
    List<Aged> reports =
        new ArrayList<>(List.of(new Aged(0, localReporter.createReport(unansweredMillis))));
    synchronized (this) {
      long now = monotonicMillis.getAsLong();
      for (Office office : replication.getTopology().getActiveOffices()) {
        Entry entry = entriesByOffice.get(office.id());
        if (entry != null && office.id() != replication.getOfficeId()) {
          reports.add(new Aged(now - entry.measuredAtMillis(), entry.report()));
        }
      }
    }
    return reports;
  }

  synchronized void mergeReports(List<Aged> reports) {
    long now = monotonicMillis.getAsLong();
    for (Aged aged : reports) {
      entriesByOffice.merge(
          aged.report().officeId(),
          new Entry(now - aged.ageMillis(), aged.report()),
          (known, received) ->
              received.measuredAtMillis() >= known.measuredAtMillis() ? received : known);
    }
  }

  private Batch handlePull(int senderId, PullRequest request) throws InterruptedException {
    if (request.timeoutMillis() > 0) {
      refreshExcept(senderId, request);
    }
    return new Batch(
        getReports().stream()
            .filter(aged -> !isBehind(senderId, aged.report().officeId()))
            .toList());
  }

  private void refreshExcept(int senderId, PullRequest request) throws InterruptedException {
    List<Refresh> refreshes = startRefreshes(senderId, request);
    localReporter.refreshMeasurements();
    for (Refresh refresh : refreshes) {
      long deadline = refresh.startedAtMillis() + request.timeoutMillis();
      // After the deadline, the cached report is used, and a late response still replaces it.
      boolean unused =
          refresh.done().await(deadline - monotonicMillis.getAsLong(), TimeUnit.MILLISECONDS);
    }
  }

  /** Callers share a refresh in progress, so a slow link carries one at a time. */
  private synchronized List<Refresh> startRefreshes(int senderId, PullRequest request) {
    long now = monotonicMillis.getAsLong();
    PullRequest forwarded =
        new PullRequest(request.maxAgeMillis(), request.timeoutMillis() * 3 / 4);
    List<Refresh> refreshes = new ArrayList<>();
    for (PeerStatus peer : replication.getPeerStatuses()) {
      if (!peer.connected() || peer.peerId() == senderId) {
        continue;
      }
      Refresh refresh = refreshesByNeighbor.get(peer.peerId());
      if (refresh == null
          || (refresh.done().getCount() == 0
              && now - refresh.startedAtMillis() >= request.maxAgeMillis())) {
        refresh = new Refresh(now, startPull(peer.peerId(), forwarded));
        refreshesByNeighbor.put(peer.peerId(), refresh);
      }
      refreshes.add(refresh);
    }
    return refreshes;
  }

  private CountDownLatch startPull(int neighborId, PullRequest request) {
    long reportCount = replication.getRoute().getOfficeIdsBehind(neighborId).size();
    nextPullMillisByNeighbor.put(
        neighborId, monotonicMillis.getAsLong() + getBackgroundIntervalMillis(reportCount));
    firstUnansweredMillisByNeighbor.putIfAbsent(neighborId, monotonicMillis.getAsLong());
    CountDownLatch done = new CountDownLatch(1);
    var unused =
        rpc.callAsync(neighborId, PULL, request, RPC_TIMEOUT)
            .thenAcceptAsync(
                batch -> {
                  mergeReports(batch.reports());
                  firstUnansweredMillisByNeighbor.remove(neighborId);
                })
            .whenComplete((result, failure) -> done.countDown());
    return done;
  }

  private static long getBackgroundIntervalMillis(long reportCount) {
    return Math.max(MIN_BACKGROUND_INTERVAL_MILLIS, reportCount * BACKGROUND_MILLIS_PER_REPORT);
  }

  /** Returns whether the path from this office to {@code officeId} starts at the neighbor. */
  private boolean isBehind(int neighborId, int officeId) {
    return officeId != replication.getOfficeId()
        && replication.getRoute().getNextHopId(officeId) == neighborId;
  }
}

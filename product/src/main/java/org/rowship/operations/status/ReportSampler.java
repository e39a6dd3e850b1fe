package org.rowship.operations.status;

import com.google.common.base.CharMatcher;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.token.TokenCall;
import org.rowship.core.route.RouteStatus;
import org.rowship.core.shipping.LinkLoad;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.status.OfficeReport.Backlog;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.PeerStatus;
import org.rowship.storage.log.TransactionProgress;

/** Derives this office's rates and apply lag from periodic samples of its progress. */
final class ReportSampler {
  static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int RATE_SAMPLE_COUNT = 4;
  private static final int MAX_UNAPPLIED_SAMPLES = 64;
  private static final int MAX_TEXT_LENGTH = 700;

  private final Replication replication;
  private final Supplier<List<Integer>> suspendingIds;
  private final Supplier<List<TokenCall>> tokenCalls;
  private final LongSupplier monotonicMillis;
  private final Deque<Sample> recentSamples = new ArrayDeque<>();

  /** The samples whose logged version vector is not yet applied, oldest first. */
  private final Deque<Sample> unappliedSamples = new ArrayDeque<>();

  private final Map<Integer, LinkLoad> loadsByPeer = new HashMap<>();

  private record Sample(
      long millis,
      VersionVector logged,
      long applyRows,
      List<TransactionProgress> largeTransactions,
      List<PeerStatus> peers) {
    long countUnappliedRows() {
      return applyRows - sumDoneRows(largeTransactions);
    }
  }

  ReportSampler(
      Replication replication,
      Supplier<List<Integer>> suspendingIds,
      Supplier<List<TokenCall>> tokenCalls,
      LongSupplier monotonicMillis) {
    this.replication = replication;
    this.suspendingIds = suspendingIds;
    this.tokenCalls = tokenCalls;
    this.monotonicMillis = monotonicMillis;
  }

  synchronized void recordSample() {
    Sample sample = takeSample();
    recentSamples.addLast(sample);
    if (recentSamples.size() > RATE_SAMPLE_COUNT) {
      recentSamples.removeFirst();
    }
    for (PeerStatus peer : sample.peers()) {
      getLoad(peer)
          .addSample(
              new LinkLoad.Sample(
                  sample.millis(),
                  peer.saturated(),
                  peer.backlogRows(),
                  peer.sentRows(),
                  peer.sentBytes()));
    }
    if (sample.applyRows() > 0) {
      unappliedSamples.addLast(sample);
    }
    if (unappliedSamples.size() > MAX_UNAPPLIED_SAMPLES) {
      halveUnappliedSamples();
    }
  }

  synchronized OfficeReport createReport(
      @Nullable AntiEntropyStatus antiEntropy,
      @Nullable OfficeHealth health,
      Map<Integer, Long> unansweredMillisByPeer) {
    Sample current = takeSample();
    Sample earlier = recentSamples.isEmpty() ? current : recentSamples.getFirst();
    long elapsedMillis = Math.max(INTERVAL.toMillis(), current.millis() - earlier.millis());
    long applyLagMillis =
        unappliedSamples.isEmpty() ? 0 : current.millis() - unappliedSamples.getFirst().millis();
    long applyDrainRate =
        computeRate(earlier.countUnappliedRows() - current.countUnappliedRows(), elapsedMillis);
    List<OfficeReport.Link> links = new ArrayList<>();
    for (PeerStatus peer : current.peers()) {
      PeerStatus earlierPeer =
          earlier.peers().stream().filter(p -> p.peerId() == peer.peerId()).findAny().orElse(peer);
      links.add(
          createLink(
              peer,
              earlierPeer,
              elapsedMillis,
              unansweredMillisByPeer.getOrDefault(peer.peerId(), 0L)));
    }
    return new OfficeReport(
        replication.getOfficeId(),
        replication.hasRows(),
        suspendingIds.get(),
        tokenCalls.get(),
        new Backlog(
            current.applyRows(),
            0,
            applyLagMillis,
            applyDrainRate,
            sumDoneRows(current.largeTransactions())),
        replication.getBlockedChannels().stream()
            .map(
                channel ->
                    new OfficeReport.BlockedChannel(
                        channel.officeId(),
                        getAgeMillis(channel.blockedAt()),
                        shortenText(channel.cause())))
            .toList(),
        links,
        antiEntropy,
        current.largeTransactions(),
        health,
        getRouteStatus());
  }

  private LinkLoad getLoad(PeerStatus peer) {
    return loadsByPeer.computeIfAbsent(peer.peerId(), id -> new LinkLoad());
  }

  private RouteStatus getRouteStatus() {
    RouteStatus status = replication.getRouteStatus();
    return new RouteStatus(
        status.uplinkId(),
        status.rootId(),
        status.failbackInSeconds(),
        status.uplinkChangeCount(),
        status.candidates().stream()
            .map(
                candidate ->
                    new RouteStatus.Candidate(
                        candidate.officeId(),
                        candidate.state(),
                        candidate.lastError() == null ? null : shortenText(candidate.lastError())))
            .toList());
  }

  private Sample takeSample() {
    VersionVector logged = replication.getLoggedVersionVector();
    VersionVector applied = replication.getAppliedVersionVector();
    while (!unappliedSamples.isEmpty()
        && applied.containsAll(unappliedSamples.getFirst().logged())) {
      unappliedSamples.removeFirst();
    }
    return new Sample(
        monotonicMillis.getAsLong(),
        logged,
        logged.subtract(applied).getCount(),
        replication.getLargeTransactions(),
        replication.getPeerStatuses());
  }

  /** Keeps the oldest sample, so the lag of a blocked channel stays exact in bounded memory. */
  private void halveUnappliedSamples() {
    Iterator<Sample> samples = unappliedSamples.iterator();
    for (int index = 0; samples.hasNext(); index++) {
      samples.next();
      if (index % 2 == 1) {
        samples.remove();
      }
    }
  }

  private OfficeReport.Link createLink(
      PeerStatus peer, PeerStatus earlier, long elapsedMillis, long unansweredMillis) {
    long doneRows = sumDoneRows(peer.largeTransactions());
    long drainedRows =
        earlier.backlogRows()
            - sumDoneRows(earlier.largeTransactions())
            - peer.backlogRows()
            + doneRows;
    Instant oldest = peer.oldestUnshippedAt();
    return new OfficeReport.Link(
        peer.peerId(),
        peer.connected(),
        peer.lastContact() == null ? null : getAgeMillis(peer.lastContact()),
        peer.connected() || peer.lastError() == null ? null : shortenText(peer.lastError()),
        new Backlog(
            peer.backlogRows(),
            peer.backlogBytes(),
            oldest == null || peer.backlogRows() == 0 ? 0 : getAgeMillis(oldest),
            computeRate(drainedRows, elapsedMillis),
            doneRows),
        computeRate(
            Math.max(
                0,
                peer.sentRows()
                    + doneRows
                    - earlier.sentRows()
                    - sumDoneRows(earlier.largeTransactions())),
            elapsedMillis),
        computeRate(peer.sentBytes() - earlier.sentBytes(), elapsedMillis),
        peer.connected() ? getLoad(peer).findOverload() : null,
        createTransfer(peer, earlier.snapshotTransfer(), elapsedMillis),
        peer.largeTransactions(),
        unansweredMillis);
  }

  private OfficeStatus.@Nullable SnapshotTransfer createTransfer(
      PeerStatus peer, @Nullable TransferProgress earlier, long elapsedMillis) {
    TransferProgress now = peer.snapshotTransfer();
    if (now == null) {
      return null;
    }
    return new OfficeStatus.SnapshotTransfer(
        replication.getTopology().getName(peer.peerId()),
        now.totalBytes(),
        now.receivedBytes(),
        now.totalRows(),
        now.mergedRows(),
        earlier == null ? null : now.estimateSecondsLeft(earlier, elapsedMillis / 1000.0),
        now.phase().getLabel(),
        now.inPlaceReason(),
        now.waitingFor());
  }

  private static long computeRate(long delta, long elapsedMillis) {
    return Math.round(delta * 1000.0 / elapsedMillis);
  }

  private static long getAgeMillis(Instant instant) {
    return Math.max(0, Duration.between(instant, Instant.now()).toMillis());
  }

  private static long sumDoneRows(List<TransactionProgress> transactions) {
    return transactions.stream().mapToLong(TransactionProgress::doneRows).sum();
  }

  /**
   * Returns one line that keeps the cause at the start of {@code text} and the command at its end.
   */
  static String shortenText(String text) {
    int[] codePoints = CharMatcher.whitespace().collapseFrom(text, ' ').codePoints().toArray();
    int halfLength = MAX_TEXT_LENGTH / 2;
    return codePoints.length <= MAX_TEXT_LENGTH
        ? new String(codePoints, 0, codePoints.length)
        : new String(codePoints, 0, halfLength)
            + " ... "
            + new String(codePoints, codePoints.length - halfLength, halfLength);
  }
}

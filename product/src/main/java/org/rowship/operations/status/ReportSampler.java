package org.rowship.operations.status;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.token.TokenCall;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.status.OfficeReport.Backlog;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.PeerStatus;

/** Derives this office's rates and apply lag from periodic samples of its progress. */
final class ReportSampler {
  static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int RATE_SAMPLE_COUNT = 4;
  private static final int MAX_UNAPPLIED_SAMPLES = 64;
  private static final int MAX_ERROR_LENGTH = 500;

  private final Replication replication;
  private final Supplier<List<Integer>> suspendingIds;
  private final Supplier<List<TokenCall>> tokenCalls;
  private final LongSupplier monotonicMillis;
  private final Deque<Sample> recentSamples = new ArrayDeque<>();

  /** The samples whose logged version vector is not yet applied, oldest first. */
  private final Deque<Sample> unappliedSamples = new ArrayDeque<>();

  private record Sample(
      long millis, VersionVector logged, long applyRows, List<PeerStatus> peers) {}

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
    if (sample.applyRows() > 0) {
      unappliedSamples.addLast(sample);
    }
    if (unappliedSamples.size() > MAX_UNAPPLIED_SAMPLES) {
      halveUnappliedSamples();
    }
  }

  synchronized OfficeReport createReport(@Nullable AntiEntropyStatus antiEntropy) {
    Sample current = takeSample();
    Sample earlier = recentSamples.isEmpty() ? current : recentSamples.getFirst();
    long elapsedMillis = Math.max(INTERVAL.toMillis(), current.millis() - earlier.millis());
    long applyLagMillis =
        unappliedSamples.isEmpty() ? 0 : current.millis() - unappliedSamples.getFirst().millis();
    long applyDrainRate = computeRate(earlier.applyRows() - current.applyRows(), elapsedMillis);
    List<OfficeReport.Link> links = new ArrayList<>();
    for (PeerStatus peer : current.peers()) {
      PeerStatus earlierPeer =
          earlier.peers().stream().filter(p -> p.peerId() == peer.peerId()).findAny().orElse(peer);
      links.add(createLink(peer, earlierPeer, elapsedMillis));
    }
    return new OfficeReport(
        replication.getOfficeId(),
        replication.hasRows(),
        suspendingIds.get(),
        tokenCalls.get(),
        new Backlog(current.applyRows(), 0, applyLagMillis, applyDrainRate),
        replication.getBlockedChannels().stream()
            .map(
                channel ->
                    new OfficeReport.BlockedChannel(
                        channel.officeId(),
                        getAgeMillis(channel.blockedAt()),
                        truncateError(channel.cause())))
            .toList(),
        links,
        antiEntropy);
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

  private OfficeReport.Link createLink(PeerStatus peer, PeerStatus earlier, long elapsedMillis) {
    Instant oldest = peer.oldestUnshippedAt();
    return new OfficeReport.Link(
        peer.peerId(),
        peer.connected(),
        peer.lastContact() == null ? null : getAgeMillis(peer.lastContact()),
        peer.connected() || peer.lastError() == null ? null : truncateError(peer.lastError()),
        new Backlog(
            peer.backlogRows(),
            peer.backlogBytes(),
            oldest == null || peer.backlogRows() == 0 ? 0 : getAgeMillis(oldest),
            computeRate(earlier.backlogRows() - peer.backlogRows(), elapsedMillis)),
        computeRate(peer.sentRows() - earlier.sentRows(), elapsedMillis),
        computeRate(peer.sentBytes() - earlier.sentBytes(), elapsedMillis),
        createTransfer(peer, earlier.snapshotTransfer(), elapsedMillis));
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
        earlier == null ? null : now.estimateSecondsLeft(earlier, elapsedMillis / 1000.0));
  }

  private static long computeRate(long delta, long elapsedMillis) {
    return Math.round(delta * 1000.0 / elapsedMillis);
  }

  private static long getAgeMillis(Instant instant) {
    return Math.max(0, Duration.between(instant, Instant.now()).toMillis());
  }

  private static String truncateError(String error) {
    return Ascii.truncate(error, MAX_ERROR_LENGTH, "...");
  }
}

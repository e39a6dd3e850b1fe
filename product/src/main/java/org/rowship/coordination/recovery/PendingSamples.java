package org.rowship.coordination.recovery;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.SegmentLog;

/**
 * Forwards the neighbors' samples of changes that this office has yet to receive to the office that
 * made them. If that one was rolled back, it halts before its second history overtakes the first.
 */
final class PendingSamples {
  /** Samples from where the log of the peer with {@code peerOrigin} ends in {@code origins}. */
  private record RequestedSamples(long peerOrigin, Set<Long> origins, List<Sample> samples) {}

  private final SegmentLog log;
  private final Map<Integer, List<Sample>> samplesByPeerId = new ConcurrentHashMap<>();
  private final Map<Integer, VersionVector> claimsByPeerId = new ConcurrentHashMap<>();
  private final Map<Integer, RequestedSamples> requestedByPeerId = new ConcurrentHashMap<>();

  PendingSamples(SegmentLog log) {
    this.log = log;
  }

  /** Returns the samples of {@code officeId} that the sender of {@code hello} has forwarded. */
  static List<Sample> findForwardedSamples(Message.Hello hello, int officeId) {
    return hello.history().samples().stream()
        .filter(sample -> sample.id().getOfficeId() == officeId && sample.hasEditTime())
        .filter(sample -> !hello.logged().contains(sample.id()))
        .toList();
  }

  void recordHello(int peerId, Message.Hello hello) {
    claimsByPeerId.put(peerId, hello.logged());
    samplesByPeerId.put(
        peerId,
        hello.history().samples().stream()
            .filter(sample -> sample.hasEditTime() && sample.id().getOfficeId() != peerId)
            .toList());
  }

  /**
   * A peer that lacks own changes which another neighbor claims has gone back in time, and cannot
   * check that neighbor's newest samples. If both claim IDs that this office lacks, this requests
   * samples of those. Returns whether the peer has yet to get them in a hello.
   */
  boolean requestOlderSamples(int peerId, Message.Hello hello, RemoteSamples remote)
      throws InterruptedException, ExecutionException {
    VersionVector claimed =
        claimsByPeerId.entrySet().stream()
            .filter(entry -> entry.getKey() != peerId)
            .map(entry -> entry.getValue().filterOffice(peerId))
            .reduce(VersionVector.EMPTY, VersionVector::union);
    VersionVector candidates = claimed.intersect(hello.logged()).subtract(log.getLogged());
    Set<Long> origins = Set.copyOf(candidates.asMap().keySet());
    RequestedSamples previous = requestedByPeerId.get(peerId);
    if (candidates.isEmpty()
        || hello.logged().containsAll(claimed)
        || (previous != null
            && previous.peerOrigin() == hello.origin()
            && previous.origins().containsAll(origins))) {
      return false;
    }
    List<Sample> samples =
        remote.requestSamples(peerId, candidates).stream().filter(Sample::hasEditTime).toList();
    requestedByPeerId.put(peerId, new RequestedSamples(hello.origin(), origins, samples));
    return !samples.isEmpty();
  }

  List<Sample> listSamples(int officeId) {
    return Stream.concat(
            samplesByPeerId.values().stream(),
            requestedByPeerId.values().stream().map(RequestedSamples::samples))
        .flatMap(List::stream)
        .filter(sample -> sample.id().getOfficeId() == officeId)
        .filter(sample -> !log.getLogged().contains(sample.id()))
        .toList();
  }
}

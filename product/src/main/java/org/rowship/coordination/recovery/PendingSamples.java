package org.rowship.coordination.recovery;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.shipping.Message;
import org.rowship.storage.log.SegmentLog;

/**
 * Forwards the neighbors' samples of changes that this office has yet to receive to the office that
 * made them. If that one was rolled back, it halts before its second history overtakes the first.
 */
final class PendingSamples {
  private final SegmentLog log;
  private final Map<Integer, List<Sample>> samplesByPeerId = new ConcurrentHashMap<>();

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
    samplesByPeerId.put(
        peerId,
        hello.history().samples().stream()
            .filter(sample -> sample.hasEditTime() && sample.id().getOfficeId() != peerId)
            .toList());
  }

  List<Sample> listSamples(int officeId) {
    return samplesByPeerId.values().stream()
        .flatMap(List::stream)
        .filter(sample -> sample.id().getOfficeId() == officeId)
        .filter(sample -> !log.getLogged().contains(sample.id()))
        .toList();
  }
}

package org.rowship.ship;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.StateHeader;
import org.rowship.core.shipping.Message;

/** Appends the row data of one link's frames to the log. */
final class Receiver {
  private final LocalOffice local;
  private final int peerId;
  private final Map<Long, Integer> partCounts;
  private @Nullable StateHeader startedState;

  /** The state whose parts are arriving. */
  private @Nullable StateHeader state;

  private volatile boolean isClosed;

  Receiver(LocalOffice local, int peerId, Map<Long, Integer> partCounts) {
    this.local = local;
    this.peerId = peerId;
    this.partCounts = new HashMap<>(partCounts);
  }

  /** Queues the row data among {@code messages}, or none of it if any is out of order. */
  CompletableFuture<Void> appendFrame(List<Message> messages) {
    List<Message.Part> parts = new ArrayList<>();
    List<Segment> segments = new ArrayList<>();
    for (Message message : messages) {
      if (message instanceof Message.Part part) {
        checkPartCount(part.parcelId(), part.index());
        partCounts.put(part.parcelId(), part.index() + 1);
        parts.add(part);
      } else if (message instanceof Message.SegmentData data) {
        checkSegment(data.segment());
        segments.add(data.segment());
      } else if (message instanceof Message.StateStart start) {
        startedState = start.header();
        state = startedState;
      } else if (message instanceof Message.StateGrowth growth) {
        long parcelId = growth.header().parcel().id();
        if (startedState == null || startedState.parcel().id() != parcelId) {
          throw new LinkException("the state in parcel " + parcelId + " has not started");
        }
        state = growth.header().withSharedFields(startedState);
      }
    }
    CompletableFuture<Void> logged = local.writer().append(peerId, parts, segments);
    StateHeader header = state;
    if (header == null) {
      return logged;
    }
    int partCount = partCounts.getOrDefault(header.parcel().id(), 0);
    if (header.isComplete() && partCount >= header.parcel().partCount()) {
      state = null;
      partCounts.remove(header.parcel().id());
    }
    return logged.thenRun(
        () -> {
          if (!isClosed) {
            local.stateReceiver().recordParts(peerId, header, partCount);
          }
        });
  }

  void close() {
    isClosed = true;
    local.stateReceiver().recordClosedLink(peerId);
  }

  private void checkSegment(Segment segment) {
    if (!local.applied().hasRows()) {
      throw new LinkException("a segment arrived before the first copy of the rows");
    }
    if (segment.parcel() != null) {
      checkPartCount(segment.parcel().id(), segment.parcel().partCount());
      partCounts.remove(segment.parcel().id());
    }
  }

  private void checkPartCount(long parcelId, int expectedCount) {
    int count = partCounts.getOrDefault(parcelId, 0);
    if (count < expectedCount) {
      throw new LinkException(
          "parcel " + parcelId + " has " + count + " parts, expected " + expectedCount);
    }
  }
}

package org.rowship.replication.ship;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.VersionVector;

/** Appends the row data of one link's frames to the log. */
final class Receiver {
  private final LocalOffice local;
  private final int peerId;
  private final Map<Long, Integer> chunkCounts;
  private @Nullable SnapshotHeader startedSnapshot;

  /** The snapshot whose chunks are arriving. */
  private @Nullable SnapshotHeader arrivingSnapshot;

  private volatile boolean isClosed;

  Receiver(LocalOffice local, int peerId, Map<Long, Integer> chunkCounts) {
    this.local = local;
    this.peerId = peerId;
    this.chunkCounts = new HashMap<>(chunkCounts);
  }

  /** Queues the row data among {@code messages}, or none of it if any is out of order. */
  CompletableFuture<Void> appendFrame(List<Message> messages, @Nullable MarkerExchange markers) {
    List<Message.Chunk> chunks = new ArrayList<>();
    List<Segment> segments = new ArrayList<>();
    for (Message message : messages) {
      if (message instanceof Message.Chunk chunk) {
        checkChunkCount(chunk.payloadId(), chunk.index());
        chunkCounts.put(chunk.payloadId(), chunk.index() + 1);
        chunks.add(chunk);
      } else if (message instanceof Message.SegmentData data) {
        checkSegment(data.segment());
        segments.add(data.segment());
      } else if (message instanceof Message.SnapshotStart start) {
        startedSnapshot = start.header();
        arrivingSnapshot = startedSnapshot;
      } else if (message instanceof Message.SnapshotGrowth growth) {
        long payloadId = growth.header().chunkedPayload().id();
        if (startedSnapshot == null || startedSnapshot.chunkedPayload().id() != payloadId) {
          throw new LinkException("the snapshot in payload " + payloadId + " has not started");
        }
        arrivingSnapshot = growth.header().withSharedFields(startedSnapshot);
      }
    }
    SnapshotHeader header = arrivingSnapshot;
    Supplier<CompletableFuture<Void>> append =
        () -> local.writer().append(peerId, chunks, segments);
    CompletableFuture<Void> logged =
        markers == null
            ? append.get()
            : markers.admitFrame(() -> collectChanges(segments, header), append);
    if (header == null) {
      return logged;
    }
    int chunkCount = chunkCounts.getOrDefault(header.chunkedPayload().id(), 0);
    if (header.isComplete() && chunkCount >= header.chunkedPayload().chunkCount()) {
      arrivingSnapshot = null;
      chunkCounts.remove(header.chunkedPayload().id());
    }
    return logged.thenRun(
        () -> {
          if (!isClosed) {
            local.snapshotReceiver().recordChunks(peerId, header, chunkCount);
          }
        });
  }

  private static VersionVector collectChanges(
      List<Segment> segments, @Nullable SnapshotHeader header) {
    return segments.stream()
        .map(Segment::getVersionVector)
        .reduce(header == null ? VersionVector.EMPTY : header.covered(), VersionVector::union);
  }

  void close() {
    isClosed = true;
    local.snapshotReceiver().recordClosedLink(peerId);
  }

  private void checkSegment(Segment segment) {
    if (!local.applied().hasRows()) {
      throw new LinkException("a segment arrived before the first copy of the rows");
    }
    if (segment.chunkedPayload() != null) {
      checkChunkCount(segment.chunkedPayload().id(), segment.chunkedPayload().chunkCount());
      chunkCounts.remove(segment.chunkedPayload().id());
    }
  }

  private void checkChunkCount(long payloadId, int expectedCount) {
    int count = chunkCounts.getOrDefault(payloadId, 0);
    if (count < expectedCount) {
      throw new LinkException(
          "payload " + payloadId + " has " + count + " chunks, expected " + expectedCount);
    }
  }
}

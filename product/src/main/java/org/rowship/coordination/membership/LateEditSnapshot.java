package org.rowship.coordination.membership;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.Message;

/** Tracks the snapshot transfer that a {@link LateEditSession} has requested. */
final class LateEditSnapshot {
  private final Map<Long, Integer> chunkCounts = new HashMap<>();
  private boolean isRequested;
  private @Nullable SnapshotHeader header;

  /** Returns false while an earlier request is unfinished. */
  boolean tryRequest() {
    boolean wasRequested = isRequested;
    isRequested = true;
    return !wasRequested;
  }

  void recordChunkCount(long payloadId, int chunkCount) {
    chunkCounts.put(payloadId, chunkCount);
  }

  void recordHeader(Message.SnapshotMessage message) {
    if (message instanceof Message.SnapshotStart start && isRequested) {
      header = start.header();
    } else if (message instanceof Message.SnapshotGrowth growth && header != null) {
      header = growth.header().withSharedFields(header);
    }
  }

  /** Returns null until all chunks are stored, and then finishes the request. */
  @Nullable SnapshotHeader takeCompleteHeader() {
    SnapshotHeader last = header;
    if (last == null
        || !last.isComplete()
        || chunkCounts.getOrDefault(last.chunkedPayload().id(), 0)
            < last.chunkedPayload().chunkCount()) {
      return null;
    }
    header = null;
    isRequested = false;
    return last;
  }
}

package org.rowship.storage.log;

import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;

/**
 * A segment with its local stamp: the office that it came from, and its channel's position after
 * it.
 */
public record LogEntry(Segment segment, int sourceId, ChannelPosition end) {
  /** What an entry takes besides its payload, in the database and in memory. */
  private static final int OVERHEAD_BYTES = 200;

  /** A channel and its count, as variable-length numbers. */
  private static final int DEPENDENCY_ENTRY_BYTES = 5;

  private static final int DEPENDENCY_ENTRY_MEMORY_BYTES = 6;

  /** Estimates the size of {@code segment} in the database, which the log's size limit counts. */
  static long estimateStoredBytes(Segment segment) {
    return OVERHEAD_BYTES
        + segment.getPayloadBytes()
        + (long) DEPENDENCY_ENTRY_BYTES * segment.dependencyVector().getEntryCount();
  }

  int getMemoryBytes() {
    return OVERHEAD_BYTES
        + segment.block().length
        + segment.counters().getBoundCount() * Long.BYTES
        + segment.dependencyVector().getEntryCount() * DEPENDENCY_ENTRY_MEMORY_BYTES;
  }
}

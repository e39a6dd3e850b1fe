package org.rowship.storage.log;

import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;

/**
 * A segment with its local stamp: the office that it came from, and its channel's position after
 * it.
 */
public record LogEntry(Segment segment, int sourceId, ChannelPosition end) {
  /** What an entry takes besides its payload, in the database and in memory. */
  static final int OVERHEAD_BYTES = 200;

  int getMemoryBytes() {
    return OVERHEAD_BYTES
        + segment.block().length
        + segment.counters().getBoundCount() * Long.BYTES;
  }
}

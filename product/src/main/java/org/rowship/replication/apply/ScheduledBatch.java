package org.rowship.replication.apply;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.storage.log.LogEntry;

/**
 * Log entries that are applied in one transaction. It must commit after each earlier batch with
 * which it shares a channel, and roll back if that one does.
 */
public final class ScheduledBatch {
  /** A larger segment is streamed: it is read block by block, and its keys are not known ahead. */
  static final long MAX_IMAGE_BYTES = 2 << 20;

  private final List<LogEntry> entries;
  private final boolean isLive;
  private final LockPolicy lockPolicy;
  private final Map<Integer, ChannelPosition> channelEnds = new HashMap<>();

  ScheduledBatch(List<LogEntry> entries, boolean isLive, LockPolicy lockPolicy) {
    this.entries = entries;
    this.isLive = isLive;
    this.lockPolicy = lockPolicy;
    entries.forEach(entry -> channelEnds.put(entry.segment().getChannel(), entry.end()));
  }

  public List<LogEntry> getEntries() {
    return entries;
  }

  public boolean sharesChannel(ScheduledBatch other) {
    return !Collections.disjoint(channelEnds.keySet(), other.channelEnds.keySet());
  }

  boolean isLive() {
    return isLive;
  }

  LockPolicy getLockPolicy() {
    return lockPolicy;
  }

  Map<Integer, ChannelPosition> getChannelEnds() {
    return channelEnds;
  }

  boolean isStreamed() {
    return isStreamed(entries.get(0).segment());
  }

  static boolean isStreamed(Segment segment) {
    return segment.chunkedPayload() != null && segment.imageBytes() > MAX_IMAGE_BYTES;
  }
}

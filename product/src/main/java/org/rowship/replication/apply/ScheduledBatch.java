package org.rowship.replication.apply;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentStore;

/**
 * Log entries that are applied in one transaction. It must commit after each earlier batch with
 * which it shares a channel, and roll back if that one does.
 */
public final class ScheduledBatch {
  /** A larger segment is streamed: it is read block by block, and its keys are not known ahead. */
  static final long MAX_IMAGE_BYTES = 2 << 20;

  private final List<LogEntry> entries;
  private final boolean isLive;
  private final boolean isLookahead;
  private final LockPolicy lockPolicy;
  private final Map<Integer, ChannelPosition> channelEnds = new HashMap<>();

  ScheduledBatch(
      List<LogEntry> entries, boolean isLive, boolean isLookahead, LockPolicy lockPolicy) {
    this.entries = entries;
    this.isLive = isLive;
    this.isLookahead = isLookahead;
    this.lockPolicy = lockPolicy;
    entries.forEach(entry -> channelEnds.put(entry.segment().getChannel(), entry.end()));
  }

  public List<LogEntry> getEntries() {
    return entries;
  }

  public boolean sharesChannel(ScheduledBatch other) {
    return !Collections.disjoint(channelEnds.keySet(), other.channelEnds.keySet());
  }

  public VersionVector collectVersionVector() {
    VersionVector.Builder union = new VersionVector.Builder();
    entries.forEach(entry -> union.add(entry.segment().origin(), entry.segment().counters()));
    return union.build();
  }

  /** Returns each change once, in order, except those in {@code alreadyKnown}. */
  public List<Change> readChanges(SegmentStore store, VersionVector alreadyKnown)
      throws SQLException {
    List<Change> changes = new ArrayList<>();
    VersionVector.Builder known = alreadyKnown.toBuilder();
    for (LogEntry entry : entries) {
      Segment segment = entry.segment();
      List<Change> decoded = new ArrayList<>(segment.decodeBlock());
      if (segment.chunkedPayload() != null) {
        for (ChunkReader reader = new ChunkReader(store, segment.chunkedPayload());
            reader.hasNextBlock(); ) {
          decoded.addAll(reader.readBlock());
        }
      }
      CounterSet knownCounters = known.getCounters(segment.origin());
      decoded.removeIf(change -> knownCounters.contains(change.id().counter()));
      changes.addAll(decoded);
      known.add(segment.origin(), segment.counters());
    }
    return changes;
  }

  /** Returns the number of changes that it holds in memory together. */
  long getDecodedRowCount() {
    return isStreamed() ? 0 : entries.stream().mapToLong(entry -> entry.segment().rowCount()).sum();
  }

  boolean isLive() {
    return isLive;
  }

  /** See {@link ApplyChannel#isLookaheadNext}. */
  boolean isLookahead() {
    return isLookahead;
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

package org.rowship.replication.apply;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;

/** Tries the next segments of a blocked channel. */
public final class ChannelDryRun extends ApplyDryRun {
  /**
   * The dry run ends after the segment that reaches either limit, because it pauses all channels.
   */
  private static final int MAX_CHANGE_COUNT = 50_000;

  private static final int MAX_SEGMENT_COUNT = 1000;

  private final SegmentLog log;
  private final int channel;
  private final Mark mark;
  private final AppliedVersionVector applied;

  /** {@code mark} is at or before the channel's first unapplied segment. */
  public ChannelDryRun(SegmentLog log, int channel, Mark mark, AppliedVersionVector applied) {
    this.log = log;
    this.channel = channel;
    this.mark = mark;
    this.applied = applied;
  }

  @Override
  protected void tryAllChanges(ApplyTransaction transaction)
      throws SQLException, InterruptedException {
    ChannelCursor cursor = new ChannelCursor(log, channel, mark.getPosition(channel));
    long changeCount = 0;
    int segmentCount = 0;
    for (LogEntry entry;
        changeCount < MAX_CHANGE_COUNT
            && segmentCount < MAX_SEGMENT_COUNT
            && (entry = cursor.peek()) != null;
        cursor.advance()) {
      Set<RowKey> keys = trySegment(transaction, entry.segment());
      acceptKeys(keys);
      changeCount += keys.size();
      segmentCount += keys.isEmpty() ? 0 : 1;
    }
  }

  @Override
  protected boolean isApplied(ApplyTransaction transaction, ChangeId id) {
    return applied.get().contains(id)
        || (id.getOfficeId() == transaction.getOfficeId() && id.getOfficeId() != channel);
  }

  /** Returns the keys of the unapplied changes, up to about {@link #MAX_CHANGE_COUNT}. */
  private Set<RowKey> trySegment(ApplyTransaction transaction, Segment segment)
      throws SQLException, InterruptedException {
    Set<RowKey> keys = new HashSet<>();
    tryChanges(
        transaction,
        consumer -> {
          consumer.accept(filterBlock(transaction, segment.decodeBlock(), keys));
          if (segment.chunkedPayload() != null) {
            ChunkReader reader = new ChunkReader(log.getStore(), segment.chunkedPayload());
            while (reader.hasNextBlock()) {
              consumer.accept(filterBlock(transaction, reader.readBlock(), keys));
            }
          }
        });
    return keys;
  }

  private List<Change> filterBlock(
      ApplyTransaction transaction, List<Change> block, Set<RowKey> keys) throws SQLException {
    List<Change> changes =
        block.stream().filter(change -> !applied.get().contains(change.id())).toList();
    if (keys.size() < MAX_CHANGE_COUNT) {
      changes.forEach(change -> keys.add(change.key()));
    }
    return transaction.getCatalog().upgradeChanges(removeWriterViolations(transaction, changes));
  }
}

package org.rowship.replication.apply;

import java.sql.SQLException;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;

/**
 * The log entries of one channel that have deferred changes. The channel's mark stays before them,
 * so the log keeps them and a restart reads them again.
 */
final class PartialEntries {
  /** Only a probe for destroyed bases ends a wait without a commit. */
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(100);

  /** A poll reads all deferred changes, so this bounds its share of the scheduler's thread. */
  private static final long POLL_INTERVAL_NANOS_PER_ENTRY = 5000;

  private static final Duration REPORTED_DURATION = Duration.ofSeconds(45);

  private record Entry(
      ChannelPosition start, int sourceId, VersionVector deferred, long sinceNanos) {}

  private final int channel;
  private final ChangeDeferrer deferrer;
  private final NavigableMap<Long, Entry> entriesByEnd = new TreeMap<>();
  private long polledAtNanos;
  private VersionVector polledApplied = VersionVector.EMPTY;
  private boolean isPollPending;

  PartialEntries(int channel, ChangeDeferrer deferrer) {
    this.channel = channel;
    this.deferrer = deferrer;
  }

  /** Returns the cursor's next entry without its deferred changes. */
  @Nullable LogEntry peekEntry(ChannelCursor cursor, VersionVector applied, boolean isOverdue)
      throws SQLException {
    LogEntry entry = cursor.peek();
    if (entry == null) {
      return null;
    }
    Segment rest = deferrer.deferChanges(entry.segment(), applied, isOverdue);
    if (rest.rowCount() == entry.segment().rowCount()) {
      return entry;
    }
    VersionVector deferred = entry.segment().getVersionVector().subtract(rest.getVersionVector());
    entriesByEnd.put(
        entry.end().position(),
        new Entry(cursor.getPosition(), entry.sourceId(), deferred, polledAtNanos));
    return new LogEntry(rest, entry.sourceId(), entry.end());
  }

  /** Returns deferred changes that may start, once all that precedes them has committed. */
  @Nullable LogEntry findReadyEntry(
      ChannelPosition committed, VersionVector applied, long nowNanos) {
    isPollPending = false;
    if (entriesByEnd.isEmpty()) {
      polledAtNanos = nowNanos;
      return null;
    } else if (nowNanos - polledAtNanos < IDLE_POLL_INTERVAL.toNanos()) {
      if (applied.equals(polledApplied)) {
        return null;
      } else if (nowNanos - polledAtNanos < POLL_INTERVAL_NANOS_PER_ENTRY * entriesByEnd.size()) {
        isPollPending = true;
        return null;
      }
    }
    int sourceId = entriesByEnd.firstEntry().getValue().sourceId();
    entriesByEnd.values().removeIf(entry -> applied.containsAll(entry.deferred()));
    VersionVector.Builder uncommitted = new VersionVector.Builder();
    entriesByEnd
        .tailMap(committed.position(), false)
        .values()
        .forEach(entry -> uncommitted.add(entry.deferred()));
    Segment ready = deferrer.findReadyChanges(channel, uncommitted.build(), applied);
    if (ready != null) {
      // The scheduler may not take the entry, and asks again.
      return new LogEntry(ready, sourceId, committed);
    }
    polledAtNanos = nowNanos;
    polledApplied = applied;
    return null;
  }

  /**
   * Returns whether a commit may have ended a wait that {@link #findReadyEntry} has not examined.
   */
  boolean isPollPending() {
    return isPollPending;
  }

  ApplyScheduler.@Nullable Wait getReportedWait(long nowNanos) {
    long sinceNanos =
        entriesByEnd.isEmpty() ? nowNanos : entriesByEnd.firstEntry().getValue().sinceNanos();
    return nowNanos - sinceNanos < REPORTED_DURATION.toNanos()
        ? null
        : new ApplyScheduler.Wait(
            channel,
            sinceNanos,
            "a token transfer waits for its last holder's changes; the other changes continue");
  }

  ChannelPosition limitPosition(ChannelPosition committed) {
    return entriesByEnd.isEmpty() || entriesByEnd.firstKey() > committed.position()
        ? committed
        : entriesByEnd.firstEntry().getValue().start();
  }
}

package org.rowship.storage.log;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.LogCheckpoints;
import org.rowship.core.segment.Mark;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.Signal;

/**
 * The logged segments of all channels. The newest are also in memory, so live traffic reads no
 * table.
 */
public final class SegmentLog implements ChannelCursor.Source {
  private static final int TAIL_BYTES = 2 << 20;

  /** Entries that outlive a few young collections make each of them pause the agent for longer. */
  private static final int MAX_TAIL_COUNT = 2000;

  private static final int READ_BYTES = 128 << 10;
  private static final int MAX_READ_COUNT = 1000;

  private final SegmentStore store;
  private final List<Signal> signals = new CopyOnWriteArrayList<>();
  private final List<Signal> commitSignals = new CopyOnWriteArrayList<>();
  private final Map<Integer, NavigableMap<Long, LogEntry>> tailByChannel = new HashMap<>();
  private final Deque<LogEntry> tail = new ArrayDeque<>();

  /** For each channel, the position after which all entries are in memory. */
  private final Map<Integer, Long> tailStarts = new HashMap<>();

  private final LogCheckpoints checkpoints = new LogCheckpoints();
  private long tailBytes;
  private volatile Map<Integer, ChannelPosition> channelEnds;
  private volatile Map<Integer, ChannelPosition> roundEnds;
  private volatile VersionVector logged;
  private volatile VersionVector logStart;

  /**
   * Opens the log. Its version vector is {@code applied} plus the entries beyond {@code
   * applierMark}.
   */
  public SegmentLog(
      SegmentStore store, VersionVector applied, Mark applierMark, VersionVector logStart)
      throws SQLException {
    this.store = store;
    this.logStart = logStart;
    channelEnds = Map.copyOf(store.readChannelEnds());
    roundEnds = channelEnds;
    channelEnds.forEach((channel, end) -> tailStarts.put(channel, end.position()));
    VersionVector.Builder versionVector = applied.toBuilder();
    for (Map.Entry<Integer, ChannelPosition> channel : channelEnds.entrySet()) {
      long position = applierMark.getPosition(channel.getKey()).position();
      while (position < channel.getValue().position()) {
        for (LogEntry entry :
            store.readEntries(channel.getKey(), position, MAX_READ_COUNT, TAIL_BYTES)) {
          versionVector.add(entry.segment().origin(), entry.segment().counters());
          position = entry.end().position();
        }
      }
    }
    logged = versionVector.build();
  }

  public SegmentStore getStore() {
    return store;
  }

  @Override
  public Map<Integer, ChannelPosition> getChannelEnds() {
    return channelEnds;
  }

  /** Returns the channel ends after the last round of the {@link CommitTimer}. */
  public Map<Integer, ChannelPosition> getRoundEnds() {
    return roundEnds;
  }

  public VersionVector getLogged() {
    return logged;
  }

  /**
   * Advances {@code mark} over the entries that its version vector covers, without reading them.
   */
  public Mark skipKnownEntries(Mark mark) {
    return checkpoints.advanceMark(mark);
  }

  synchronized void addCheckpoint() {
    checkpoints.addCheckpoint(new Mark(channelEnds, logged));
  }

  /** A shipper must read the log start after the entries that it checks against it. */
  public VersionVector getLogStart() {
    return logStart;
  }

  /** Notifies {@code signal} after each round, and when the log start grows. */
  public void subscribe(Signal signal) {
    signals.add(signal);
  }

  /** Also notifies {@code signal} of the commits within a round. */
  public void subscribeToCommits(Signal signal) {
    commitSignals.add(signal);
  }

  public void unsubscribe(Signal signal) {
    commitSignals.remove(signal);
    signals.remove(signal);
  }

  /**
   * Adds changes that the log cannot replay, before their entries are deleted or later ones appear.
   */
  public void raiseLogStart(VersionVector addition) {
    synchronized (this) {
      logStart = logStart.union(addition);
      logged = logged.union(addition);
    }
    signals.forEach(Signal::notifyWaiter);
  }

  /** Makes committed entries visible to readers. */
  void publish(List<LogEntry> entries, VersionVector addition) {
    synchronized (this) {
      Map<Integer, ChannelPosition> ends = new HashMap<>(channelEnds);
      for (LogEntry entry : entries) {
        int channel = entry.segment().getChannel();
        tailByChannel
            .computeIfAbsent(channel, key -> new TreeMap<>())
            .put(entry.end().position(), entry);
        tail.add(entry);
        tailBytes += entry.getMemoryBytes();
        ends.put(channel, entry.end());
      }
      while (tailBytes > TAIL_BYTES || tail.size() > MAX_TAIL_COUNT) {
        LogEntry evicted = tail.remove();
        tailBytes -= evicted.getMemoryBytes();
        tailByChannel
            .getOrDefault(evicted.segment().getChannel(), new TreeMap<>())
            .pollFirstEntry();
        tailStarts.put(evicted.segment().getChannel(), evicted.end().position());
      }
      logged = logged.union(addition);
      channelEnds = ends;
    }
    commitSignals.forEach(Signal::notifyWaiter);
  }

  @SuppressWarnings("ReferenceEquality") // The channel ends are replaced at each commit.
  void endRound() {
    if (roundEnds != channelEnds) {
      roundEnds = channelEnds;
      signals.forEach(Signal::notifyWaiter);
    }
  }

  @Override
  public List<LogEntry> read(int channel, long afterPosition, int countHint) throws SQLException {
    synchronized (this) {
      if (afterPosition >= tailStarts.getOrDefault(channel, 0L)) {
        List<LogEntry> entries = new ArrayList<>();
        int byteCount = 0;
        for (LogEntry entry :
            tailByChannel
                .getOrDefault(channel, new TreeMap<>())
                .tailMap(afterPosition, false)
                .values()) {
          entries.add(entry);
          byteCount += entry.getMemoryBytes();
          if (byteCount > READ_BYTES) {
            break;
          }
        }
        return entries;
      }
    }
    long endPosition = channelEnds.getOrDefault(channel, ChannelPosition.START).position();
    List<LogEntry> entries =
        store.readEntries(channel, afterPosition, Math.min(MAX_READ_COUNT, countHint), READ_BYTES);
    entries.removeIf(entry -> entry.end().position() > endPosition);
    return entries;
  }
}

package org.rowship.storage.log;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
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
  private static final int MAX_READ_BYTES = 128 << 10;

  /** What the cursors of one link or of the applier may buffer, in all channels together. */
  private static final long SUBSCRIBER_BUFFER_BYTES = 6 << 20;

  /** The same for all subscribers. A decoded entry takes up to twice its stored size. */
  private static final long TOTAL_BUFFER_BYTES = Runtime.getRuntime().maxMemory() / 12;

  private static final int MIN_ENTRY_BYTES = 128;
  private static final int MAX_READ_COUNT = 1000;

  private final SegmentStore store;
  private final List<Signal> signals = new CopyOnWriteArrayList<>();
  private final List<Signal> commitSignals = new CopyOnWriteArrayList<>();
  private final LogTail tail;
  private final SharedEntries sharedEntries = new SharedEntries(this);
  private final LogCheckpoints checkpoints = new LogCheckpoints();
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
    tail = new LogTail(channelEnds);
    VersionVector.Builder versionVector = applied.toBuilder();
    for (Map.Entry<Integer, ChannelPosition> channel : channelEnds.entrySet()) {
      long position = applierMark.getPosition(channel.getKey()).position();
      while (position < channel.getValue().position()) {
        for (LogEntry entry :
            store.readEntries(channel.getKey(), position, MAX_READ_COUNT, LogTail.MAX_BYTES)) {
          versionVector.add(entry.segment().origin(), entry.segment().counters());
          position = entry.end().position();
        }
      }
    }
    logged = versionVector.build();
  }

  public SharedEntries getSharedEntries() {
    return sharedEntries;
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

  /**
   * Advances {@code start} over entries that have none of {@code ids}. A search for recent changes
   * then reads few entries, even if its peer has been away for long.
   */
  public Mark skipEntriesWithout(VersionVector ids, Mark start) {
    return skipKnownEntries(start.withVersionVector(getLogged().subtract(ids)));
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
      entries.forEach(entry -> ends.put(entry.segment().getChannel(), entry.end()));
      tail.addEntries(entries);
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
    List<LogEntry> cached = readCached(channel, afterPosition);
    if (cached != null) {
      return cached;
    }
    int maxBytes = getReadBytes();
    return readStored(
        channel, afterPosition, Math.min(countHint, 1 + maxBytes / MIN_ENTRY_BYTES), maxBytes);
  }

  /** Each subscriber has a cursor in each channel, which keeps what it has read. */
  private int getReadBytes() {
    long subscriberBytes =
        Math.min(SUBSCRIBER_BUFFER_BYTES, TOTAL_BUFFER_BYTES / Math.max(1, signals.size()));
    return (int) Math.min(MAX_READ_BYTES, 1 + subscriberBytes / Math.max(1, channelEnds.size()));
  }

  @Override
  public @Nullable List<LogEntry> readCached(int channel, long afterPosition) {
    long endPosition = channelEnds.getOrDefault(channel, ChannelPosition.START).position();
    return tail.readEntries(channel, afterPosition, endPosition, getReadBytes());
  }

  /** Like {@link SegmentStore#readEntries}, without the entries that are not yet published. */
  List<LogEntry> readStored(int channel, long afterPosition, int maxCount, int maxBytes)
      throws SQLException {
    long endPosition = channelEnds.getOrDefault(channel, ChannelPosition.START).position();
    List<LogEntry> entries = store.readEntries(channel, afterPosition, maxCount, maxBytes);
    entries.removeIf(entry -> entry.end().position() > endPosition);
    return entries;
  }
}

package org.rowship.storage.log;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.ChannelPosition;

/**
 * Reads the log's older entries once for all partial children and handshakes. A cursor gets them
 * one at a time, so the memory does not grow with the number of links and channels. It is
 * thread-safe.
 */
public final class SharedEntries implements ChannelCursor.Source {
  /** The most entries that one query reads. */
  public static final int MAX_READ_COUNT = 256;

  private static final int READ_BYTES = 64 << 10;

  /** It should hold one query's entries for each channel. */
  private static final long MAX_BYTES = Math.max(16 << 20, Runtime.getRuntime().maxMemory() / 16);

  private record Key(int channel, long afterPosition) {}

  private final SegmentLog log;
  private final Cache<Key, LogEntry> entries =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_BYTES)
          .<Key, LogEntry>weigher((key, entry) -> entry.getMemoryBytes())
          .build();

  /** By channel, about twice as many entries as its last query returned. */
  private final Map<Integer, Integer> readCounts = new HashMap<>();

  SharedEntries(SegmentLog log) {
    this.log = log;
  }

  @Override
  public Map<Integer, ChannelPosition> getChannelEnds() {
    return log.getChannelEnds();
  }

  @Override
  public List<LogEntry> read(int channel, long afterPosition, int countHint) throws SQLException {
    List<LogEntry> cached = readCached(channel, afterPosition);
    return cached == null ? loadEntries(channel, afterPosition) : cached;
  }

  @Override
  public @Nullable List<LogEntry> readCached(int channel, long afterPosition) {
    List<LogEntry> newest = log.readCached(channel, afterPosition);
    if (newest != null) {
      return newest;
    }
    LogEntry entry = entries.getIfPresent(new Key(channel, afterPosition));
    return entry == null ? null : List.of(entry);
  }

  private synchronized List<LogEntry> loadEntries(int channel, long afterPosition)
      throws SQLException {
    List<LogEntry> cached = readCached(channel, afterPosition);
    if (cached != null) {
      return cached;
    }
    List<LogEntry> stored =
        log.readStored(
            channel, afterPosition, readCounts.getOrDefault(channel, MAX_READ_COUNT), READ_BYTES);
    readCounts.put(channel, Math.min(MAX_READ_COUNT, 2 * stored.size() + 16));
    long position = afterPosition;
    for (LogEntry entry : stored) {
      entries.put(new Key(channel, position), entry);
      position = entry.end().position();
    }
    return stored.subList(0, Math.min(1, stored.size()));
  }
}

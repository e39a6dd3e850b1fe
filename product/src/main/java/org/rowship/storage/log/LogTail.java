package org.rowship.storage.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.ChannelPosition;

/**
 * The newest entries of each channel, in memory. The channel that uses the most loses its oldest
 * entries, so a backlog evicts no live channel's. One thread at a time adds entries. Readers take
 * no lock, because a hub's links would queue for it.
 */
final class LogTail {
  static final int MAX_BYTES = 2 << 20;

  /** Entries that outlive a few young collections make each of them pause the agent for longer. */
  static final int MAX_ENTRY_COUNT = 2000;

  /**
   * An agent with a large heap has many links, which would each need a query for each channel after
   * a pause. So it keeps this many entries for each channel, which is over a second of live
   * changes.
   */
  private static final int ENTRY_COUNT_PER_CHANNEL =
      Runtime.getRuntime().maxMemory() > 1 << 30 ? 40 : 0;

  /** Most of it is the dependency vector, in a network that has many channels. */
  private static final long LIVE_ENTRY_BYTES = 2 << 10;

  private static final class Channel {
    final NavigableMap<Long, LogEntry> entriesByPosition = new ConcurrentSkipListMap<>();

    /** The position after which all entries are in memory. */
    volatile long startPosition;

    long byteCount;
  }

  private final Map<Integer, Channel> channels = new ConcurrentHashMap<>();
  private long byteCount;
  private int entryCount;

  /** Starts without the entries up to {@code storedEnds}. */
  LogTail(Map<Integer, ChannelPosition> storedEnds) {
    storedEnds.forEach((id, end) -> getChannel(id).startPosition = end.position());
  }

  void addEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      Channel channel = getChannel(entry.segment().getChannel());
      channel.entriesByPosition.put(entry.end().position(), entry);
      channel.byteCount += entry.getMemoryBytes();
      byteCount += entry.getMemoryBytes();
      entryCount++;
    }
    long maxEntryCount = Math.max(MAX_ENTRY_COUNT, ENTRY_COUNT_PER_CHANNEL * channels.size());
    long maxBytes =
        Math.max(MAX_BYTES, LIVE_ENTRY_BYTES * ENTRY_COUNT_PER_CHANNEL * channels.size());
    evictEntries(() -> byteCount - maxBytes, channel -> channel.byteCount);
    evictEntries(() -> entryCount - maxEntryCount, channel -> channel.entriesByPosition.size());
  }

  /**
   * Returns the entries after {@code afterPosition} and up to {@code endPosition}, until they
   * exceed {@code maxBytes}, or null if the first one is not in memory.
   */
  @Nullable List<LogEntry> readEntries(
      int channelId, long afterPosition, long endPosition, int maxBytes) {
    Channel channel = getChannel(channelId);
    if (afterPosition < channel.startPosition) {
      return null;
    }
    List<LogEntry> entries = new ArrayList<>();
    int readBytes = 0;
    for (LogEntry entry : channel.entriesByPosition.tailMap(afterPosition, false).values()) {
      if (entry.end().position() > endPosition) {
        break;
      }
      entries.add(entry);
      readBytes += entry.getMemoryBytes();
      if (readBytes > maxBytes) {
        break;
      }
    }
    // An eviction raises the start before it removes an entry.
    return afterPosition < channel.startPosition ? null : entries;
  }

  private Channel getChannel(int id) {
    return channels.computeIfAbsent(id, key -> new Channel());
  }

  /** Takes up to half of the largest channel at a time, which saves a search for each entry. */
  private void evictEntries(LongSupplier excess, ToLongFunction<Channel> size) {
    while (excess.getAsLong() > 0) {
      Channel largest = Collections.max(channels.values(), Comparator.comparingLong(size));
      long halfSize = size.applyAsLong(largest) / 2;
      while (excess.getAsLong() > 0 && size.applyAsLong(largest) > halfSize) {
        LogEntry evicted = requireNonNull(largest.entriesByPosition.firstEntry()).getValue();
        largest.startPosition = evicted.end().position();
        largest.entriesByPosition.remove(evicted.end().position());
        largest.byteCount -= evicted.getMemoryBytes();
        byteCount -= evicted.getMemoryBytes();
        entryCount--;
      }
    }
  }
}

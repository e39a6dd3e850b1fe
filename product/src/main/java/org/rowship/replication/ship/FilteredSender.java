package org.rowship.replication.ship;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.PayloadFilter;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.SegmentFilter;
import org.rowship.core.shipping.Message;
import org.rowship.core.subset.PartialLinkPacing;
import org.rowship.core.subset.Subscription;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.TransactionProgress;

/**
 * Sends a partial office the changes that it holds, with the counters of all others. The {@link
 * Shipper} passes it each segment that the peer lacks.
 */
final class FilteredSender {
  /**
   * Counters without changes wait for the channel's next change or the next progress report, which
   * saves link bytes, and at most this long.
   */
  private static final long MAX_DELAY_NANOS = 1_500_000_000;

  /** Fewer changes are decoded sooner than a thread that waits for them is woken. */
  private static final int MIN_GATED_ROW_COUNT = 32;

  private final LocalOffice local;
  private final Subscription subscription;
  private final FrameWriter frames;
  private final PartialLinkPacing pacing;
  private final Peer peer;
  private final Consumer<Segment> segmentSender;
  private final Map<Long, Integer> sentChunkCounts;

  /** By channel, what its cursor has passed and the peer has not been sent. */
  private final Map<Integer, UnsentSegments> unsentByChannel = new HashMap<>();

  /** Those of {@link #unsentByChannel} that have changes. Most have only counters. */
  private final Set<Integer> channelsWithChanges = new TreeSet<>();

  /** No entry of {@link #unsentByChannel} is older. */
  private long oldestUnsentNanos;

  private final Map<Integer, PayloadTransfer> transfersByChannel = new HashMap<>();

  /** By channel, a change whose table a migration has yet to add at this office. */
  private final Map<Integer, Change> unscopedChanges = new HashMap<>();

  private long readChangeCount;
  private long heldChangeCount;

  private record UnsentSegments(
      SegmentFilter filter, ChannelCursor cursor, ChannelPosition start, long sinceNanos) {}

  /** The filtering of the log entry that ends at {@code end}. */
  private static final class PayloadTransfer {
    final ChannelPosition end;
    final PayloadFilter filter;
    ChunkReader.Position position = ChunkReader.Position.START;
    int chunkIndex;
    @Nullable Segment result;

    PayloadTransfer(ChannelPosition end, PayloadFilter filter) {
      this.end = end;
      this.filter = filter;
    }
  }

  FilteredSender(
      LocalOffice local,
      Message.Hello hello,
      FrameWriter frames,
      PartialLinkPacing pacing,
      Peer peer,
      Consumer<Segment> segmentSender) {
    this.local = local;
    this.frames = frames;
    this.pacing = pacing;
    this.peer = peer;
    this.segmentSender = segmentSender;
    subscription = hello.subscription();
    sentChunkCounts = hello.chunkCounts();
    oldestUnsentNanos = local.ticker().read();
  }

  /** Returns whether {@code channel} waits for a migration, without which it cannot be filtered. */
  boolean isWaiting(int channel) {
    Change change = unscopedChanges.get(channel);
    if (change != null && local.subsets().scopes.get().findScope(change) != null) {
      unscopedChanges.remove(channel);
    }
    return unscopedChanges.containsKey(channel);
  }

  OptionalDouble getHeldShare() {
    return readChangeCount == 0
        ? OptionalDouble.empty()
        : OptionalDouble.of((double) heldChangeCount / (double) readChangeCount);
  }

  /** Returns the position up to which the peer has been sent the channel of {@code cursor}. */
  ChannelPosition getSentPosition(ChannelCursor cursor) {
    UnsentSegments unsent = unsentByChannel.get(cursor.getChannel());
    return unsent == null ? cursor.getPosition() : unsent.start();
  }

  /** Returns whether {@link #sendNext} needs neither a query nor to decode a large block. */
  boolean isNextCached(ChannelCursor cursor) {
    LogEntry entry = cursor.peekCached();
    ChunkReader.Position position = entry == null ? null : findNextBlock(entry);
    return entry != null
        && (position == null
            || entry.segment().rowCount() < MIN_GATED_ROW_COUNT
            || local.subsets().indexes.hasBlock(entry, position));
  }

  /** Decodes the block that {@link #sendNext} will filter, for all links. */
  void loadNextBlock(ChannelCursor cursor) throws SQLException {
    LogEntry entry = requireNonNull(cursor.peek());
    ChunkReader.Position position = findNextBlock(entry);
    if (position != null) {
      local.subsets().indexes.readBlock(local.log().getStore(), entry, position);
    }
  }

  /** Returns null if all blocks of {@code entry} are filtered. */
  private ChunkReader.@Nullable Position findNextBlock(LogEntry entry) {
    ChunkedPayload payload = entry.segment().chunkedPayload();
    PayloadTransfer transfer = transfersByChannel.get(entry.segment().getChannel());
    if (payload == null || transfer == null || !transfer.end.equals(entry.end())) {
      return ChunkReader.Position.START;
    }
    return transfer.position.chunkIndex() == payload.chunkCount() ? null : transfer.position;
  }

  /**
   * Filters one block or sends one chunk of the next entry, and advances {@code cursor} at its end.
   */
  void sendNext(ChannelCursor cursor, boolean isObserved) throws SQLException {
    LogEntry entry = requireNonNull(cursor.peek());
    ChunkedPayload payload = entry.segment().chunkedPayload();
    if (payload != null) {
      sendUnsent(cursor.getChannel());
      continueTransfer(cursor, entry, payload);
      return;
    }
    ScopeIndexCache.Block block = readBlock(entry, ChunkReader.Position.START);
    if (block == null) {
      return;
    }
    UnsentSegments unsent = unsentByChannel.get(cursor.getChannel());
    SegmentFilter filter = unsent == null ? new SegmentFilter(subscription) : unsent.filter();
    // On a slow link, live changes wait behind all that one turn sends.
    long maxImageBytes = Math.min(BlockCodec.TARGET_BYTES, frames.getWindow().getLimitBytes());
    Segment earlier = filter.addSegment(entry.segment(), block.index(), isObserved, maxImageBytes);
    if (earlier != null) {
      segmentSender.accept(earlier);
    }
    if (unsent == null || earlier != null) {
      unsentByChannel.put(
          cursor.getChannel(),
          new UnsentSegments(filter, cursor, cursor.getPosition(), local.ticker().read()));
    }
    if (filter.getChangeCount() > 0) {
      channelsWithChanges.add(cursor.getChannel());
    } else if (earlier != null) {
      channelsWithChanges.remove(cursor.getChannel());
    }
    cursor.advance();
  }

  /**
   * Sends the changes of the live channels if their round is due, and all that has waited too long.
   *
   * @return the time until those changes are due, or {@link Long#MAX_VALUE} if none is left
   */
  long sendDueSegments(Predicate<ChannelCursor> isLive) {
    long nowNanos = local.ticker().read();
    if (nowNanos - oldestUnsentNanos >= MAX_DELAY_NANOS) {
      sendOverdueSegments(nowNanos);
    }
    List<Integer> roundChannels = new ArrayList<>();
    int changeCount = 0;
    boolean hasSharedChange = false;
    for (int channel : channelsWithChanges) {
      UnsentSegments unsent = requireNonNull(unsentByChannel.get(channel));
      if (isLive.test(unsent.cursor())) {
        roundChannels.add(channel);
        changeCount += unsent.filter().getChangeCount();
        hasSharedChange |= unsent.filter().hasSharedChanges();
      }
    }
    if (changeCount > 0) {
      long delayNanos = pacing.getRoundDelayNanos(changeCount, hasSharedChange, nowNanos);
      if (delayNanos > 0) {
        return delayNanos;
      }
      pacing.recordRound(nowNanos);
      roundChannels.forEach(this::sendUnsent);
    }
    return Long.MAX_VALUE;
  }

  private void sendOverdueSegments(long nowNanos) {
    oldestUnsentNanos = nowNanos;
    for (int channel : new TreeSet<>(unsentByChannel.keySet())) {
      long sinceNanos = requireNonNull(unsentByChannel.get(channel)).sinceNanos();
      if (nowNanos - sinceNanos >= MAX_DELAY_NANOS) {
        sendUnsent(channel);
      } else if (sinceNanos - oldestUnsentNanos < 0) {
        oldestUnsentNanos = sinceNanos;
      }
    }
  }

  /** Sends all unsent counters and changes. */
  void sendUnsentSegments() {
    new TreeSet<>(unsentByChannel.keySet()).forEach(this::sendUnsent);
  }

  private void sendUnsent(int channel) {
    UnsentSegments unsent = unsentByChannel.remove(channel);
    if (unsent != null) {
      channelsWithChanges.remove(channel);
      segmentSender.accept(requireNonNull(unsent.filter().takeSegment()));
    }
  }

  private void continueTransfer(ChannelCursor cursor, LogEntry entry, ChunkedPayload payload)
      throws SQLException {
    int channel = cursor.getChannel();
    PayloadTransfer transfer = transfersByChannel.get(channel);
    if (transfer == null || !transfer.end.equals(entry.end())) {
      transfer =
          new PayloadTransfer(
              entry.end(),
              new PayloadFilter(entry.segment(), subscription, local.subsets().chunkBytes));
      transfersByChannel.put(channel, transfer);
    }
    PayloadFilter filter = transfer.filter;
    byte[] chunk = filter.pollChunk();
    if (chunk != null) {
      int index = transfer.chunkIndex++;
      if (index >= sentChunkCounts.getOrDefault(filter.getPayloadId(), 0)) {
        frames.write(new Message.Chunk(filter.getPayloadId(), index, chunk));
      }
    } else if (transfer.result != null) {
      transfersByChannel.remove(channel);
      peer.largeTransactions.remove(channel);
      cursor.advance();
      segmentSender.accept(transfer.result);
    } else if (transfer.position.chunkIndex() == payload.chunkCount()) {
      transfer.result = filter.finishSegment();
    } else {
      ScopeIndexCache.Block block = readBlock(entry, transfer.position);
      if (block != null) {
        filter.addBlock(block.index());
        transfer.position = block.next();
        peer.largeTransactions.put(
            channel,
            new TransactionProgress(channel, entry.segment().rowCount(), filter.getReadRowCount()));
      }
    }
  }

  /** Returns null if the channel must wait. */
  private ScopeIndexCache.@Nullable Block readBlock(LogEntry entry, ChunkReader.Position position)
      throws SQLException {
    ScopeIndexCache.Block block =
        local.subsets().indexes.readBlock(local.log().getStore(), entry, position);
    Change unscoped = block.index().findUnscopedChange();
    if (unscoped == null) {
      readChangeCount += block.index().getChangeCount();
      heldChangeCount += block.index().countChanges(subscription);
      return block;
    }
    unscopedChanges.put(entry.segment().getChannel(), unscoped);
    return null;
  }
}

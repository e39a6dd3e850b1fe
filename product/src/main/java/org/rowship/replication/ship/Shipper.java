package org.rowship.replication.ship;

import com.google.common.base.Ticker;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.PeerVersionVector;
import org.rowship.core.subset.PartialLinkPacing;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.log.SharedEntries;
import org.rowship.storage.log.TransactionProgress;

/**
 * Sends one peer the segments that it lacks. A channel that is nearly current goes first and may
 * exceed the window a little. Channels with a backlog and a snapshot transfer take turns within it.
 */
final class Shipper {
  private static final long LIVE_CHANNEL_BYTES = 16 << 10;
  private static final int LIVE_EXTRA_WINDOW_BYTES = 128 << 10;
  private static final int MIN_CONCATENATED_COUNT = 4;

  /** A larger segment compresses nearly as well alone. */
  private static final int MAX_CONCATENATED_IMAGE_BYTES = 16 << 10;

  /** A batch of deltas typically takes a third of the link bytes of its compressed rows. */
  private static final int DELTA_SIZE_RATIO = 3;

  /** A partial link's turn ends after about one block. */
  private static final int FILTERED_TURN_ROW_COUNT = 1024;

  private final long origin;
  private final long peerOrigin;
  private final SentCounters sentCounters;
  private final SegmentLog log;
  private final SubsetContext subsets;
  private final Ticker ticker;
  private final FrameWriter frames;
  private final Peer peer;
  private final PeerVersionVector peerVersionVector;
  private final Mark resumePoint;
  private final BacklogTurns turns = new BacklogTurns();
  private final Map<Long, Integer> sentChunkCounts;
  private final TreeMap<Integer, ChannelCursor> cursors = new TreeMap<>();

  private final BlockSender blockSender;

  /** Set if the peer is a partial office. */
  private final @Nullable FilteredSender filteredSender;

  /** Limits the link only if either end is a partial office. */
  private final PartialLinkPacing pacing;

  private long roundDelayNanos = Long.MAX_VALUE;

  /** A partial office replays only its own channel, because it has the others filtered. */
  private final boolean isPartial;

  /**
   * Whether the current call of {@link #shipSegments} has met a segment that it may not send yet.
   */
  private boolean hasWaitingSegment;

  /** What will not be replayed besides the log start, because a snapshot transfer is faster. */
  private VersionVector withheld = VersionVector.EMPTY;

  private @Nullable VersionVector checkedLogStart;
  private Set<Integer> pausedChannels = Set.of();
  private @Nullable SnapshotHeader snapshot;

  /**
   * The chunked payload of the last snapshot that was announced, unless that snapshot is complete.
   */
  private @Nullable Long incompletePayloadId;

  /** Whether the peer may lead to an office with a replica trigger. */
  private boolean isObserved = true;

  private boolean hasSentSnapshot;
  private long deadlineNanos;

  /**
   * Whether the current call of {@link #shipSegments} has left work because its deadline passed.
   */
  private boolean isLate;

  /** The channel ends at which every channel was last found completely sent. */
  private Map<Integer, ChannelPosition> shippedEnds = Map.of();

  Shipper(
      LocalOffice local,
      FrameWriter frames,
      Peer peer,
      Mark resumePoint,
      Message.Hello hello,
      SentCounters sentCounters) {
    origin = local.origin();
    peerOrigin = hello.origin();
    this.sentCounters = sentCounters;
    log = local.log();
    subsets = local.subsets();
    ticker = local.ticker();
    this.frames = frames;
    this.peer = peer;
    this.resumePoint = resumePoint;
    peerVersionVector = new PeerVersionVector(resumePoint.versionVector());
    sentChunkCounts = new HashMap<>(hello.chunkCounts());
    blockSender = new BlockSender(local, frames, peer, peerOrigin, sentChunkCounts);
    peer.largeTransactions.clear();
    peer.sentSnapshot = VersionVector.EMPTY;
    isPartial = local.subsets().subscription.isPartial();
    pacing = new PartialLinkPacing(ticker.read());
    filteredSender =
        hello.subscription().isPartial()
            ? new FilteredSender(local, hello, frames, pacing, peer, this::sendSegment)
            : null;
  }

  void recordReceived(Segment segment) {
    peerVersionVector.add(segment);
  }

  void recordStated(VersionVector logged) {
    peerVersionVector.add(logged);
    if (!pausedChannels.isEmpty()) {
      checkedLogStart = null;
    }
  }

  void setObserved(boolean isObserved) {
    this.isObserved = isObserved;
  }

  void withholdChanges(VersionVector versionVector) {
    withheld = versionVector;
    checkedLogStart = null;
  }

  /** Returns what the peer lacks and can get from this office only by a snapshot transfer. */
  VersionVector getWithheld() {
    return getPausedChannels().isEmpty()
        ? VersionVector.EMPTY
        : log.getLogStart().union(withheld).subtract(peerVersionVector.toVersionVector());
  }

  /**
   * Returns those {@code counters} of this office's origin that the peer has not stated, and that
   * no link has sent.
   */
  CounterSet findUnsentCounters(CounterSet counters) {
    return counters.isEmpty()
        ? counters
        : counters
            .subtract(peerVersionVector.toVersionVector().getCounters(origin))
            .subtract(sentCounters.getCounters());
  }

  /** Returns the share of the changes that the peer holds, unless no change has shown it yet. */
  OptionalDouble getHeldShare() {
    return filteredSender == null ? OptionalDouble.of(1) : filteredSender.getHeldShare();
  }

  boolean hasSentSnapshot() {
    return hasSentSnapshot;
  }

  void startSnapshot(SnapshotHeader header) {
    hasSentSnapshot = true;
    peer.sentSnapshot = header.covered();
    sentCounters.addCounters(header.covered().getCounters(origin));
    boolean isGrowth =
        incompletePayloadId != null && incompletePayloadId == header.chunkedPayload().id();
    frames.write(
        isGrowth
            ? new Message.SnapshotGrowth(header.withoutSharedFields())
            : new Message.SnapshotStart(header));
    incompletePayloadId = header.isComplete() ? null : header.chunkedPayload().id();
    snapshot = header;
  }

  /** Returns the mark that holds once the peer has acknowledged all that is written. */
  Mark getMark() {
    Map<Integer, ChannelPosition> positions = new HashMap<>(resumePoint.positions());
    cursors.forEach(
        (channel, cursor) ->
            positions.put(
                channel,
                filteredSender == null
                    ? cursor.getPosition()
                    : filteredSender.getSentPosition(cursor)));
    return new Mark(positions, peerVersionVector.toVersionVector());
  }

  /**
   * Sends what the window allows. Without {@code replays}, that is only a snapshot transfer.
   *
   * @return whether it stopped because {@code deadlineNanos} passed
   */
  @SuppressWarnings("ReferenceEquality") // The channel ends are replaced at each commit.
  boolean shipSegments(boolean replays, boolean isChild, long deadlineNanos)
      throws SQLException, InterruptedException {
    this.deadlineNanos = deadlineNanos;
    isLate = false;
    hasWaitingSegment = false;
    List<ChannelCursor> backlogs = new ArrayList<>();
    Map<Integer, ChannelPosition> channelEnds = isChild ? log.getRoundEnds() : log.getChannelEnds();
    if (replays && channelEnds != shippedEnds) {
      addCursors(channelEnds.keySet());
      for (ChannelCursor cursor : cursors.values()) {
        while (hasUnsent(cursor)) {
          if (isStoredBacklog(cursor) || !mayExceedWindow(cursor)) {
            backlogs.add(cursor);
            break;
          }
          sendNext(cursor);
        }
      }
      if (!isLate && !hasWaitingSegment && backlogs.isEmpty() && pausedChannels.isEmpty()) {
        shippedEnds = channelEnds;
      }
    }
    sendFilteredSegments();
    frames.flush();
    if (canTakeTurn(backlogs)) {
      do {
        takeTurn(backlogs);
      } while (!checkDeadline() && canTakeTurn(backlogs));
      sendFilteredSegments();
      frames.flush();
    }
    if (isLate) {
      frames.getWindow().recordLateSender();
    }
    return isLate;
  }

  /** A channel never leaves the log's ends. */
  private void addCursors(Set<Integer> channels) {
    if (channels.size() > cursors.size()) {
      ChannelCursor.Source source = filteredSender == null ? log : log.getSharedEntries();
      for (int channel : channels) {
        cursors.computeIfAbsent(
            channel, id -> new ChannelCursor(source, id, resumePoint.getPosition(id)));
      }
    }
  }

  private boolean hasUnsent(ChannelCursor cursor) throws SQLException {
    if (cursor.isAtEnd()) {
      return false;
    } else if (isStoredBacklog(cursor)) {
      return !isPaused(cursor.getChannel()) && !checkWaiting(cursor.getChannel());
    }
    return peekUnsent(cursor) != null;
  }

  /** A partial link reads stored entries only in their turn, together with the other links. */
  private boolean isStoredBacklog(ChannelCursor cursor) {
    return filteredSender != null && cursor.peekCached() == null;
  }

  private boolean canTakeTurn(List<ChannelCursor> backlogs) {
    return hasRoomForTurn(backlogs) && (snapshot != null || !backlogs.isEmpty());
  }

  private boolean hasRoomBeyondPeerQueue(int extraBytes) {
    return frames.getWindow().hasRoom(frames.getWindow().getPeerQueueBytes() + extraBytes);
  }

  /** At a slow peer, live changes alone can fill the window, which a late channel must pass. */
  private boolean hasRoomForTurn(List<ChannelCursor> backlogs) {
    return frames.getWindow().hasRoomForBacklog()
        || (frames.getWindow().getPeerQueueBytes() > 0
            && hasRoomBeyondPeerQueue(0)
            && backlogs.stream().anyMatch(BacklogTurns::isShort));
  }

  private void sendFilteredSegments() {
    if (filteredSender != null) {
      roundDelayNanos = filteredSender.sendDueSegments(Shipper::isLive);
    }
  }

  /**
   * Returns how long the link may idle before {@link #shipSegments} has filtered changes to send.
   */
  long getRoundDelayNanos() {
    return roundDelayNanos;
  }

  boolean allowsReport() {
    return (!isPartial && filteredSender == null) || pacing.allowsReport(ticker.read());
  }

  /**
   * A partial child confirms its edits only once it has all counters that {@code progress} states.
   */
  void sendReport(Message.Progress progress) {
    pacing.recordReport(ticker.read());
    if (filteredSender != null) {
      filteredSender.sendUnsentSegments();
    }
    frames.write(progress);
  }

  /** Returns whether the deadline has passed, in which case the caller must stop. */
  private boolean checkDeadline() {
    isLate = ticker.read() - deadlineNanos > 0;
    return isLate;
  }

  private void takeTurn(List<ChannelCursor> backlogs) throws SQLException, InterruptedException {
    // The turns of partial links do not depend on the bytes that each sends, or they would diverge.
    ChannelCursor next =
        turns.chooseNext(
            backlogs,
            frames.getWindow().getSentBytes(),
            frames.isThinLink() && filteredSender == null);
    if (next != null) {
      boolean hasEntry =
          filteredSender == null
              ? sendNext(next)
              : takeFilteredTurn(next, backlogs, filteredSender);
      if (!hasEntry || !hasUnsent(next)) {
        backlogs.remove(next);
      }
    } else if (snapshot != null && !sendNextChunk(snapshot.chunkedPayload())) {
      if (snapshot.isComplete()) {
        sentChunkCounts.remove(snapshot.chunkedPayload().id());
      }
      snapshot = null;
    }
  }

  /**
   * Filters the entries of one query, so that the shared caches need not hold a query's entries for
   * each channel. Returns false if {@code cursor} had nothing to send.
   */
  private boolean takeFilteredTurn(
      ChannelCursor cursor, List<ChannelCursor> backlogs, FilteredSender sender)
      throws SQLException, InterruptedException {
    long backlogBytes =
        sender.isNextCached(cursor)
            ? 0
            : backlogs.stream().mapToLong(ChannelCursor::getPendingBytes).sum();
    if (backlogBytes > BacklogTurns.MAX_SHORT_BACKLOG_BYTES
        && subsets.backlogGate.enter(backlogBytes, () -> sender.isNextCached(cursor))) {
      try {
        if (peekUnsent(cursor) == null) {
          return false;
        }
        sender.loadNextBlock(cursor);
      } finally {
        subsets.backlogGate.leave();
      }
    }
    long endRowTotal = cursor.getPosition().rowTotal() + FILTERED_TURN_ROW_COUNT;
    for (int count = 0; count < SharedEntries.MAX_READ_COUNT; count++) {
      ChannelPosition start = cursor.getPosition();
      if (!sendNext(cursor)) {
        return false;
      } else if (cursor.getPosition().equals(start)
          || cursor.getPosition().rowTotal() >= endRowTotal
          || !hasRoomForTurn(backlogs)
          || !sender.isNextCached(cursor)) {
        break;
      }
    }
    return true;
  }

  private boolean mayExceedWindow(ChannelCursor cursor) {
    return cursor.getPendingBytes()
            <= LIVE_CHANNEL_BYTES * (frames.isThinLink() ? DELTA_SIZE_RATIO : 1)
        && hasRoomBeyondPeerQueue(LIVE_EXTRA_WINDOW_BYTES);
  }

  private static boolean isLive(ChannelCursor cursor) {
    return cursor.getPendingBytes() <= LIVE_CHANNEL_BYTES;
  }

  /**
   * Skips what the peer has, and returns the next segment unless its channel waits for a snapshot.
   * A snapshot can cover days of segments, so skipping also ends at the deadline.
   */
  private @Nullable Segment peekUnsent(ChannelCursor cursor) throws SQLException {
    for (LogEntry entry = cursor.peek();
        entry != null && !isPaused(cursor.getChannel());
        entry = cursor.peek()) {
      if (entry.segment().origin() == peerOrigin) {
        // A moved office can deliver the peer's changes before the peer itself has stated them.
        peerVersionVector.add(entry.segment());
      } else if (!peerVersionVector.covers(entry.segment())) {
        return checkWaiting(cursor.getChannel()) ? null : entry.segment();
      }
      cursor.advance();
      peer.largeTransactions.remove(cursor.getChannel());
      if (checkDeadline()) {
        break;
      }
    }
    return null;
  }

  /** Returns whether the segments of {@code channel} may not be sent yet, and records that. */
  private boolean checkWaiting(int channel) {
    boolean isWaiting =
        isPartial
            ? channel != ChangeId.getOfficeId(origin)
            : filteredSender != null && filteredSender.isWaiting(channel);
    hasWaitingSegment |= isWaiting;
    return isWaiting;
  }

  private boolean isPaused(int channel) {
    return getPausedChannels().contains(channel);
  }

  /** The peer's version vector only grows, so it can end a pause but not start one. */
  @SuppressWarnings("ReferenceEquality") // The log start is replaced whenever it grows.
  private Set<Integer> getPausedChannels() {
    VersionVector logStart = log.getLogStart();
    if (logStart != checkedLogStart) {
      pausedChannels = peerVersionVector.getChannelsBelowLogStart(logStart.union(withheld));
      peer.largeTransactions.keySet().removeAll(pausedChannels);
      checkedLogStart = logStart;
    }
    return pausedChannels;
  }

  /** Returns false if {@code cursor} had nothing to send. */
  private boolean sendNext(ChannelCursor cursor) throws SQLException {
    Segment next = peekUnsent(cursor);
    if (next == null) {
      return false;
    } else if (filteredSender != null) {
      filteredSender.sendNext(cursor, isObserved);
    } else {
      sendUnfiltered(cursor, next);
    }
    return true;
  }

  private void sendUnfiltered(ChannelCursor cursor, Segment next) throws SQLException {
    Segment first = next;
    ChunkedPayload payload = first.chunkedPayload();
    if (payload != null && blockSender.isAligned(cursor.getChannel(), payload)) {
      first = blockSender.sendNext(first);
      if (first == null) {
        return;
      }
    } else if (payload != null) {
      long sentRows =
          first.rowCount()
              * sentChunkCounts.getOrDefault(payload.id(), 0)
              / Math.max(1, payload.chunkCount());
      if (sendNextChunk(payload)) {
        peer.largeTransactions.put(
            cursor.getChannel(),
            new TransactionProgress(cursor.getChannel(), first.rowCount(), sentRows));
        return;
      }
      sentChunkCounts.remove(payload.id());
      peer.largeTransactions.remove(cursor.getChannel());
    }
    // Encoding again costs each relay CPU, which only a channel that waits for the link repays.
    if (isLive(cursor) || !isSmall(first)) {
      cursor.advance();
      sendSegment(first);
      return;
    }
    List<Segment> segments = takeSegments(cursor, first);
    (segments.size() < MIN_CONCATENATED_COUNT
            ? segments
            : Segment.concatenate(segments, isObserved))
        .forEach(this::sendSegment);
  }

  private static boolean isSmall(Segment segment) {
    return segment.chunkedPayload() == null && segment.imageBytes() <= MAX_CONCATENATED_IMAGE_BYTES;
  }

  private void sendSegment(Segment segment) {
    if (segment.origin() == origin) {
      sentCounters.addCounters(segment.counters());
    }
    frames.write(new Message.SegmentData(segment));
    peerVersionVector.add(segment);
    peer.sentRows.add(segment.rowCount());
  }

  /** Takes {@code first} and the small segments that follow it, which compress better as one. */
  private List<Segment> takeSegments(ChannelCursor cursor, Segment first) throws SQLException {
    List<Segment> segments = new ArrayList<>(List.of(first));
    cursor.advance();
    long imageBytes = first.imageBytes();

    // On a slow link, live changes wait behind all that one turn sends.
    long maxImageBytes =
        Math.min(
            BlockCodec.TARGET_BYTES,
            frames.getWindow().getLimitBytes() * (frames.isThinLink() ? DELTA_SIZE_RATIO : 1));

    for (Segment next = peekUnsent(cursor); next != null; next = peekUnsent(cursor)) {
      imageBytes += next.imageBytes();

      if (!isSmall(next) || next.origin() != first.origin() || imageBytes > maxImageBytes) {
        break;
      }
      segments.add(next);
      cursor.advance();
    }
    return segments;
  }

  /** Returns false if the peer has been sent all chunks. */
  private boolean sendNextChunk(ChunkedPayload chunkedPayload) throws SQLException {
    int index = sentChunkCounts.getOrDefault(chunkedPayload.id(), 0);
    if (index >= chunkedPayload.chunkCount()) {
      return false;
    }
    byte[] bytes =
        log.getStore().readChunk(chunkedPayload.id(), index).stream()
            .findFirst()
            .orElseThrow(
                () ->
                    new LinkException(
                        "chunk "
                            + index
                            + " of payload "
                            + chunkedPayload.id()
                            + " was deleted while it was being sent"));
    frames.write(new Message.Chunk(chunkedPayload.id(), index, bytes));
    sentChunkCounts.put(chunkedPayload.id(), index + 1);
    return true;
  }
}

package org.rowship.replication.ship;

import com.google.common.base.Ticker;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.log.TransactionProgress;

/**
 * Sends one peer the segments that it lacks. A channel that is nearly current goes first and may
 * exceed the window a little. Channels with a backlog and a snapshot transfer take turns within it.
 */
final class Shipper {
  private static final int LIVE_CHANNEL_BYTES = 16 << 10;
  private static final int LIVE_EXTRA_WINDOW_BYTES = 128 << 10;
  private static final int MIN_CONCATENATED_COUNT = 4;

  /** A larger segment compresses nearly as well alone. */
  private static final int MAX_CONCATENATED_IMAGE_BYTES = 16 << 10;

  /** The channel ID under which a snapshot transfer takes its turn. */
  private static final int SNAPSHOT_TURN = 0;

  private final long origin;
  private final long peerOrigin;
  private final SentCounters sentCounters;
  private final SegmentLog log;
  private final Ticker ticker;
  private final FrameWriter frames;
  private final Peer peer;
  private final PeerVersionVector peerVersionVector;
  private final Mark resumePoint;
  private final Map<Long, Integer> sentChunkCounts;
  private final TreeMap<Integer, ChannelCursor> cursors = new TreeMap<>();

  /** Set if the peer is a partial office. */
  private final @Nullable FilteredSender filteredSender;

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
  private int lastTurn;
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
    ticker = local.ticker();
    this.frames = frames;
    this.peer = peer;
    this.resumePoint = resumePoint;
    peerVersionVector = new PeerVersionVector(resumePoint.versionVector());
    sentChunkCounts = new HashMap<>(hello.chunkCounts());
    peer.largeTransactions.clear();
    peer.sentSnapshot = VersionVector.EMPTY;
    isPartial = local.subsets().subscription.isPartial();
    filteredSender =
        hello.subscription().isPartial()
            ? new FilteredSender(local, hello, frames, peer, this::sendSegment)
            : null;
  }

  void recordReceived(Segment segment) {
    peerVersionVector.add(segment);
  }

  void recordStated(VersionVector logged) {
    peerVersionVector.add(logged);
    checkedLogStart = null;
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
    return log.getLogStart().union(withheld).subtract(peerVersionVector.toVersionVector());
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
  boolean shipSegments(boolean replays, boolean isChild, long deadlineNanos) throws SQLException {
    this.deadlineNanos = deadlineNanos;
    isLate = false;
    hasWaitingSegment = false;
    List<ChannelCursor> backlogs = new ArrayList<>();
    Map<Integer, ChannelPosition> channelEnds = isChild ? log.getRoundEnds() : log.getChannelEnds();
    if (replays && channelEnds != shippedEnds) {
      channelEnds
          .keySet()
          .forEach(
              channel ->
                  cursors.computeIfAbsent(
                      channel, id -> new ChannelCursor(log, id, resumePoint.getPosition(id))));
      for (ChannelCursor cursor : cursors.values()) {
        while (peekUnsent(cursor) != null) {
          if (!isLive(cursor) || !frames.hasRoom(LIVE_EXTRA_WINDOW_BYTES)) {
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
    while (frames.getWindow().hasRoomForBacklog() && (snapshot != null || !backlogs.isEmpty())) {
      takeTurn(backlogs);
      if (checkDeadline()) {
        break;
      }
    }
    sendFilteredSegments();
    frames.flush();
    return isLate;
  }

  private void sendFilteredSegments() {
    if (filteredSender != null) {
      filteredSender.sendDueSegments(Shipper::isLive);
    }
  }

  /** Returns whether the deadline has passed, in which case the caller must stop. */
  private boolean checkDeadline() {
    isLate = ticker.read() - deadlineNanos > 0;
    return isLate;
  }

  private void takeTurn(List<ChannelCursor> backlogs) throws SQLException {
    ChannelCursor next =
        backlogs.stream().filter(cursor -> cursor.getChannel() > lastTurn).findFirst().orElse(null);
    lastTurn = next == null ? SNAPSHOT_TURN : next.getChannel();
    if (next != null) {
      sendNext(next);
      if (peekUnsent(next) == null) {
        backlogs.remove(next);
      }
    } else if (snapshot != null && !sendNextChunk(snapshot.chunkedPayload())) {
      if (snapshot.isComplete()) {
        sentChunkCounts.remove(snapshot.chunkedPayload().id());
      }
      snapshot = null;
    }
  }

  private static boolean isLive(ChannelCursor cursor) {
    return cursor.getChannelEnd().byteTotal() - cursor.getPosition().byteTotal()
        <= LIVE_CHANNEL_BYTES;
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
        boolean isWaiting = isWaiting(cursor.getChannel());
        hasWaitingSegment |= isWaiting;
        return isWaiting ? null : entry.segment();
      }
      cursor.advance();
      peer.largeTransactions.remove(cursor.getChannel());
      if (checkDeadline()) {
        break;
      }
    }
    return null;
  }

  private boolean isWaiting(int channel) {
    return isPartial
        ? channel != ChangeId.getOfficeId(origin)
        : filteredSender != null && filteredSender.isWaiting(channel);
  }

  @SuppressWarnings("ReferenceEquality") // The log start is replaced whenever it grows.
  private boolean isPaused(int channel) {
    VersionVector logStart = log.getLogStart();
    if (logStart != checkedLogStart) {
      pausedChannels = peerVersionVector.getChannelsBelowLogStart(logStart.union(withheld));
      peer.largeTransactions.keySet().removeAll(pausedChannels);
      checkedLogStart = logStart;
    }
    return pausedChannels.contains(channel);
  }

  private void sendNext(ChannelCursor cursor) throws SQLException {
    Segment first = peekUnsent(cursor);
    if (first == null) {
      return;
    } else if (filteredSender != null) {
      filteredSender.sendNext(cursor, isObserved);
      return;
    }
    ChunkedPayload payload = first.chunkedPayload();
    if (payload != null) {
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
    long maxImageBytes = Math.min(BlockCodec.TARGET_BYTES, frames.getWindow().getLimitBytes());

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

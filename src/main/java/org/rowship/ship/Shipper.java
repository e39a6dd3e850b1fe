package org.rowship.ship;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.LanePosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Parcel;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.StateHeader;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.PeerKnowledge;
import org.rowship.log.LaneCursor;
import org.rowship.log.LogEntry;
import org.rowship.log.SegmentLog;

/**
 * Sends one peer the segments that it lacks. A lane that is nearly current goes first and may
 * exceed the window a little. Lanes with a backlog and a state transfer take turns within it.
 */
final class Shipper {
  private static final int LIVE_LANE_BYTES = 16 << 10;
  private static final int LIVE_EXTRA_WINDOW_BYTES = 128 << 10;
  private static final int MIN_CONCATENATED_COUNT = 4;

  /** The lane ID under which a state transfer takes its turn. */
  private static final int STATE_TURN = 0;

  private final SegmentLog log;
  private final FrameWriter frames;
  private final Peer peer;
  private final PeerKnowledge peerKnowledge;
  private final Mark resumePoint;
  private final Map<Long, Integer> sentPartCounts;
  private final TreeMap<Integer, LaneCursor> cursors = new TreeMap<>();

  /** What will not be replayed besides the floor, because a state transfer is faster. */
  private Knowledge withheld = Knowledge.EMPTY;

  private @Nullable Knowledge checkedFloor;
  private Set<Integer> pausedLanes = Set.of();
  private @Nullable StateHeader state;

  /** The parcel of the last state that was announced, unless that state is complete. */
  private @Nullable Long incompleteParcelId;

  private int lastTurn;
  private long deadlineNanos;

  /** Whether the current call of {@link #ship} has left work because its deadline passed. */
  private boolean isLate;

  /** The lane ends at which every lane was last found completely sent. */
  private Map<Integer, LanePosition> shippedEnds = Map.of();

  Shipper(
      SegmentLog log,
      FrameWriter frames,
      Peer peer,
      Mark resumePoint,
      Map<Long, Integer> partCounts) {
    this.log = log;
    this.frames = frames;
    this.peer = peer;
    this.resumePoint = resumePoint;
    peerKnowledge = new PeerKnowledge(resumePoint.knowledge());
    sentPartCounts = new HashMap<>(partCounts);
  }

  void recordReceived(Segment segment) {
    peerKnowledge.add(segment);
  }

  void recordStated(Knowledge logged) {
    peerKnowledge.add(logged);
    checkedFloor = null;
  }

  void withhold(Knowledge knowledge) {
    withheld = knowledge;
    checkedFloor = null;
  }

  /** Returns what the peer lacks and can get from this office only by a state transfer. */
  Knowledge getWithheld() {
    return log.getFloor().union(withheld).subtract(peerKnowledge.toKnowledge());
  }

  void startState(StateHeader header) {
    boolean isGrowth = incompleteParcelId != null && incompleteParcelId == header.parcel().id();
    frames.write(
        isGrowth
            ? new Message.StateGrowth(header.withoutSharedFields())
            : new Message.StateStart(header));
    incompleteParcelId = header.isComplete() ? null : header.parcel().id();
    state = header;
  }

  /** Returns the mark that holds once the peer has acknowledged all that is written. */
  Mark getMark() {
    Map<Integer, LanePosition> positions = new HashMap<>(resumePoint.positions());
    cursors.forEach((lane, cursor) -> positions.put(lane, cursor.getPosition()));
    return new Mark(positions, peerKnowledge.toKnowledge());
  }

  /**
   * Sends what the window allows. Without {@code replays}, that is only a state transfer.
   *
   * @return whether it stopped because {@code deadlineNanos} passed
   */
  @SuppressWarnings("ReferenceEquality") // The lane ends are replaced at each commit.
  boolean ship(boolean replays, long deadlineNanos) throws SQLException {
    this.deadlineNanos = deadlineNanos;
    isLate = false;
    List<LaneCursor> backlogs = new ArrayList<>();
    Map<Integer, LanePosition> laneEnds = log.getLaneEnds();
    if (replays && laneEnds != shippedEnds) {
      laneEnds
          .keySet()
          .forEach(
              lane ->
                  cursors.computeIfAbsent(
                      lane, id -> new LaneCursor(log, id, resumePoint.getPosition(id))));
      for (LaneCursor cursor : cursors.values()) {
        while (peekUnsent(cursor) != null) {
          if (!isLive(cursor) || !frames.hasRoom(LIVE_EXTRA_WINDOW_BYTES)) {
            backlogs.add(cursor);
            break;
          }
          sendNext(cursor);
        }
      }
      if (!isLate && backlogs.isEmpty() && pausedLanes.isEmpty()) {
        shippedEnds = laneEnds;
      }
    }
    frames.flush();
    while (frames.getWindow().hasRoomForBacklog() && (state != null || !backlogs.isEmpty())) {
      takeTurn(backlogs);
      if (checkDeadline()) {
        break;
      }
    }
    frames.flush();
    return isLate;
  }

  /** Returns whether the deadline has passed, in which case the caller must stop. */
  private boolean checkDeadline() {
    isLate = System.nanoTime() - deadlineNanos > 0;
    return isLate;
  }

  private void takeTurn(List<LaneCursor> backlogs) throws SQLException {
    LaneCursor next =
        backlogs.stream().filter(cursor -> cursor.getLane() > lastTurn).findFirst().orElse(null);
    lastTurn = next == null ? STATE_TURN : next.getLane();
    if (next != null) {
      sendNext(next);
      if (peekUnsent(next) == null) {
        backlogs.remove(next);
      }
    } else if (state != null && !sendNextPart(state.parcel())) {
      if (state.isComplete()) {
        sentPartCounts.remove(state.parcel().id());
      }
      state = null;
    }
  }

  private static boolean isLive(LaneCursor cursor) {
    return cursor.getLaneEnd().byteTotal() - cursor.getPosition().byteTotal() <= LIVE_LANE_BYTES;
  }

  /**
   * Skips what the peer has, and returns the next segment unless its lane waits for a state. A
   * state can cover days of segments, so skipping also ends at the deadline.
   */
  private @Nullable Segment peekUnsent(LaneCursor cursor) throws SQLException {
    for (LogEntry entry = cursor.peek();
        entry != null && !isPaused(cursor.getLane());
        entry = cursor.peek()) {
      if (!peerKnowledge.covers(entry.segment())) {
        return entry.segment();
      }
      cursor.advance();
      if (checkDeadline()) {
        break;
      }
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality") // The floor is replaced whenever it grows.
  private boolean isPaused(int lane) {
    Knowledge floor = log.getFloor();
    if (floor != checkedFloor) {
      pausedLanes = peerKnowledge.getLanesBelowFloor(floor.union(withheld));
      checkedFloor = floor;
    }
    return pausedLanes.contains(lane);
  }

  private void sendNext(LaneCursor cursor) throws SQLException {
    Segment first = peekUnsent(cursor);
    if (first == null || (first.parcel() != null && sendNextPart(first.parcel()))) {
      return;
    }
    if (first.parcel() != null) {
      sentPartCounts.remove(first.parcel().id());
    }
    // Encoding again costs each relay CPU, which only a lane that waits for the link repays.
    if (isLive(cursor)) {
      cursor.advance();
      sendSegment(first);
      return;
    }
    List<Segment> segments = takeSegments(cursor, first);
    (segments.size() < MIN_CONCATENATED_COUNT ? segments : Segment.concatenate(segments))
        .forEach(this::sendSegment);
  }

  private void sendSegment(Segment segment) {
    frames.write(new Message.SegmentData(segment));
    peerKnowledge.add(segment);
    peer.sentRows.add(segment.rowCount());
  }

  /** Takes {@code first} and the small segments that follow it, which compress better as one. */
  private List<Segment> takeSegments(LaneCursor cursor, Segment first) throws SQLException {
    List<Segment> segments = new ArrayList<>(List.of(first));
    cursor.advance();
    long imageBytes = first.imageBytes();

    // On a slow link, live changes wait behind all that one turn sends.
    long maxImageBytes = Math.min(BlockCodec.TARGET_BYTES, frames.getWindow().getLimitBytes());

    for (Segment next = peekUnsent(cursor);
        first.parcel() == null && next != null;
        next = peekUnsent(cursor)) {
      imageBytes += next.imageBytes();

      if (next.parcel() != null || next.origin() != first.origin() || imageBytes > maxImageBytes) {
        break;
      }
      segments.add(next);
      cursor.advance();
    }
    return segments;
  }

  /** Returns false if the peer has been sent all parts. */
  private boolean sendNextPart(Parcel parcel) throws SQLException {
    int index = sentPartCounts.getOrDefault(parcel.id(), 0);
    if (index >= parcel.partCount()) {
      return false;
    }
    byte[] bytes =
        log.getStore().readPart(parcel.id(), index).stream()
            .findFirst()
            .orElseThrow(
                () ->
                    new LinkException(
                        "part "
                            + index
                            + " of parcel "
                            + parcel.id()
                            + " was deleted while it was being sent"));
    frames.write(new Message.Part(parcel.id(), index, bytes));
    sentPartCounts.put(parcel.id(), index + 1);
    return true;
  }
}

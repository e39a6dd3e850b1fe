package org.rowship.log;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.LanePosition;

/** One reader's position in one lane. It is not thread-safe. */
public final class LaneCursor {
  private final SegmentLog log;
  private final int lane;
  private final Deque<LogEntry> buffer = new ArrayDeque<>();
  private LanePosition position;
  private int countHint = 64;

  public LaneCursor(SegmentLog log, int lane, LanePosition position) {
    this.log = log;
    this.lane = lane;
    this.position = position;
  }

  public int getLane() {
    return lane;
  }

  /** Returns the end of the last entry that was consumed. */
  public LanePosition getPosition() {
    return position;
  }

  public LanePosition getLaneEnd() {
    return log.getLaneEnds().getOrDefault(lane, LanePosition.START);
  }

  /** Returns the next entry without consuming it, or null at the end of the lane. */
  public @Nullable LogEntry peek() throws SQLException {
    if (buffer.isEmpty() && position.position() < getLaneEnd().position()) {
      List<LogEntry> entries = log.read(lane, position.position(), countHint);
      countHint = entries.size() * 4 + 16;
      buffer.addAll(entries);
    }
    return buffer.peek();
  }

  /** Consumes the entry that {@link #peek()} returned. */
  public void advance() {
    position = buffer.remove().end();
  }

  public void seek(LanePosition newPosition) {
    position = newPosition;
    buffer.clear();
  }
}

package org.rowship.log;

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
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.LanePosition;
import org.rowship.core.segment.Mark;
import org.rowship.task.Signal;

/**
 * The logged segments of all lanes. The newest are also in memory, so live traffic reads no table.
 */
public final class SegmentLog {
  private static final int TAIL_BYTES = 4 << 20;

  /** Entries that outlive a few young collections make each of them pause the agent for longer. */
  private static final int MAX_TAIL_COUNT = 2000;

  private static final int READ_BYTES = 128 << 10;
  private static final int MAX_READ_COUNT = 1000;

  private final SegmentStore store;
  private final List<Signal> signals = new CopyOnWriteArrayList<>();
  private final Map<Integer, NavigableMap<Long, LogEntry>> tailByLane = new HashMap<>();
  private final Deque<LogEntry> tail = new ArrayDeque<>();

  /** For each lane, the position after which all entries are in memory. */
  private final Map<Integer, Long> tailStarts = new HashMap<>();

  private long tailBytes;
  private volatile Map<Integer, LanePosition> laneEnds;
  private volatile Knowledge logged;
  private volatile Knowledge floor;

  /**
   * Opens the log. Its knowledge is {@code applied} plus the entries beyond {@code applierMark}.
   */
  public SegmentLog(SegmentStore store, Knowledge applied, Mark applierMark, Knowledge floor)
      throws SQLException {
    this.store = store;
    this.floor = floor;
    laneEnds = Map.copyOf(store.readLaneEnds());
    laneEnds.forEach((lane, end) -> tailStarts.put(lane, end.position()));
    Knowledge.Builder knowledge = applied.toBuilder();
    for (Map.Entry<Integer, LanePosition> lane : laneEnds.entrySet()) {
      long position = applierMark.getPosition(lane.getKey()).position();
      while (position < lane.getValue().position()) {
        for (LogEntry entry :
            store.readEntries(lane.getKey(), position, MAX_READ_COUNT, TAIL_BYTES)) {
          knowledge.add(entry.segment().origin(), entry.segment().counters());
          position = entry.end().position();
        }
      }
    }
    logged = knowledge.build();
  }

  public SegmentStore getStore() {
    return store;
  }

  public Map<Integer, LanePosition> getLaneEnds() {
    return laneEnds;
  }

  public Knowledge getLogged() {
    return logged;
  }

  /** A shipper must read the floor after the entries that it checks against it. */
  public Knowledge getFloor() {
    return floor;
  }

  /** Notifies {@code signal} whenever the log changes. */
  public void subscribe(Signal signal) {
    signals.add(signal);
  }

  public void unsubscribe(Signal signal) {
    signals.remove(signal);
  }

  /**
   * Adds knowledge that the log cannot replay, before its entries are deleted or later ones appear.
   */
  public void raiseFloor(Knowledge addition) {
    synchronized (this) {
      floor = floor.union(addition);
      logged = logged.union(addition);
    }
    signals.forEach(Signal::notifyWaiter);
  }

  /** Makes committed entries visible to readers. */
  void publish(List<LogEntry> entries, Knowledge addition) {
    synchronized (this) {
      Map<Integer, LanePosition> ends = new HashMap<>(laneEnds);
      for (LogEntry entry : entries) {
        int lane = entry.segment().getLane();
        tailByLane.computeIfAbsent(lane, key -> new TreeMap<>()).put(entry.end().position(), entry);
        tail.add(entry);
        tailBytes += entry.getMemoryBytes();
        ends.put(lane, entry.end());
      }
      while (tailBytes > TAIL_BYTES || tail.size() > MAX_TAIL_COUNT) {
        LogEntry evicted = tail.remove();
        tailBytes -= evicted.getMemoryBytes();
        tailByLane.getOrDefault(evicted.segment().getLane(), new TreeMap<>()).pollFirstEntry();
        tailStarts.put(evicted.segment().getLane(), evicted.end().position());
      }
      logged = logged.union(addition);
      laneEnds = ends;
    }
    signals.forEach(Signal::notifyWaiter);
  }

  /** Returns the next published entries of a lane. {@code countHint} sizes a database read. */
  List<LogEntry> read(int lane, long afterPosition, int countHint) throws SQLException {
    synchronized (this) {
      if (afterPosition >= tailStarts.getOrDefault(lane, 0L)) {
        List<LogEntry> entries = new ArrayList<>();
        int byteCount = 0;
        for (LogEntry entry :
            tailByLane.getOrDefault(lane, new TreeMap<>()).tailMap(afterPosition, false).values()) {
          entries.add(entry);
          byteCount += entry.getMemoryBytes();
          if (byteCount > READ_BYTES) {
            break;
          }
        }
        return entries;
      }
    }
    long endPosition = laneEnds.getOrDefault(lane, LanePosition.START).position();
    List<LogEntry> entries =
        store.readEntries(lane, afterPosition, Math.min(MAX_READ_COUNT, countHint), READ_BYTES);
    entries.removeIf(entry -> entry.end().position() > endPosition);
    return entries;
  }
}

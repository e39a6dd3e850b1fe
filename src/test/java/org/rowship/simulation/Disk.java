package org.rowship.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;

/** The durable state of one office. */
final class Disk {
  final Map<RowKey, Row> rows = new HashMap<>();

  /** The committed transactions that are not sealed, in commit order. */
  final List<List<Change>> outbox = new ArrayList<>();

  /** The segments of each lane by position. */
  final Map<Integer, TreeMap<Long, Segment>> lanes = new TreeMap<>();

  /** The mark of each peer. */
  final Map<Integer, Mark> marks = new HashMap<>();

  final Map<Integer, Long> appliedPositions = new HashMap<>();
  Knowledge applied = Knowledge.EMPTY;
  Knowledge logged = Knowledge.EMPTY;
  Knowledge floor = Knowledge.EMPTY;
  long position;
  long lastCounter;
  boolean hasRows;

  /** For the checkers only: the changes whose effect is in the rows, and the last local commit. */
  final Set<ChangeId> visibleIds = new HashSet<>();

  List<Change> lastTransaction = List.of();

  Disk copy() {
    Disk copy = new Disk();
    copy.rows.putAll(rows);
    copy.outbox.addAll(outbox);
    lanes.forEach((lane, segments) -> copy.lanes.put(lane, new TreeMap<>(segments)));
    copy.marks.putAll(marks);
    copy.appliedPositions.putAll(appliedPositions);
    copy.applied = applied;
    copy.logged = logged;
    copy.floor = floor;
    copy.position = position;
    copy.lastCounter = lastCounter;
    copy.hasRows = hasRows;
    copy.visibleIds.addAll(visibleIds);
    copy.lastTransaction = lastTransaction;
    return copy;
  }

  void appendSegment(Segment segment) {
    if (!segment.isCoveredBy(logged)) {
      lanes.computeIfAbsent(segment.getLane(), lane -> new TreeMap<>()).put(++position, segment);
      logged = logged.union(segment.getKnowledge());
    }
  }

  void raiseFloor(Knowledge addition) {
    floor = floor.union(addition);
    logged = logged.union(addition);
  }

  /** Deletes the applied segments, but only those that each of {@code peerIds} has. */
  void deleteSegments(List<Integer> peerIds) {
    lanes.forEach(
        (lane, segments) -> {
          long limit = appliedPositions.getOrDefault(lane, 0L);
          for (int peerId : peerIds) {
            limit =
                Math.min(
                    limit, marks.getOrDefault(peerId, Mark.START).getPosition(lane).position());
          }
          Map<Long, Segment> deleted = segments.headMap(limit, true);
          deleted.values().forEach(segment -> raiseFloor(segment.getKnowledge()));
          deleted.clear();
        });
  }

  /** Returns the changes that are visible or in the log. */
  Set<ChangeId> collectHeldIds() {
    Set<ChangeId> ids = new HashSet<>(visibleIds);
    lanes
        .values()
        .forEach(
            lane ->
                lane.values()
                    .forEach(
                        segment -> segment.decodeBlock().forEach(change -> ids.add(change.id()))));
    return ids;
  }
}

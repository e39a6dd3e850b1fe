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
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** The durable state of one office. */
final class Disk {
  final Map<RowKey, Row> rows = new HashMap<>();

  /** The committed transactions that are not captured, in commit order. */
  final List<List<Change>> outbox = new ArrayList<>();

  /** The segments of each channel by position. */
  final Map<Integer, TreeMap<Long, Segment>> channels = new TreeMap<>();

  /** The mark of each peer. */
  final Map<Integer, Mark> marks = new HashMap<>();

  final Map<Integer, Long> appliedPositions = new HashMap<>();
  VersionVector applied = VersionVector.EMPTY;
  VersionVector logged = VersionVector.EMPTY;
  VersionVector logStart = VersionVector.EMPTY;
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
    channels.forEach((channel, segments) -> copy.channels.put(channel, new TreeMap<>(segments)));
    copy.marks.putAll(marks);
    copy.appliedPositions.putAll(appliedPositions);
    copy.applied = applied;
    copy.logged = logged;
    copy.logStart = logStart;
    copy.position = position;
    copy.lastCounter = lastCounter;
    copy.hasRows = hasRows;
    copy.visibleIds.addAll(visibleIds);
    copy.lastTransaction = lastTransaction;
    return copy;
  }

  void appendSegment(Segment segment) {
    if (!segment.isCoveredBy(logged)) {
      channels
          .computeIfAbsent(segment.getChannel(), channel -> new TreeMap<>())
          .put(++position, segment);
      logged = logged.union(segment.getVersionVector());
    }
  }

  void raiseLogStart(VersionVector addition) {
    logStart = logStart.union(addition);
    logged = logged.union(addition);
  }

  /** Deletes the applied segments, but only those that each of {@code peerIds} has. */
  void deleteSegments(List<Integer> peerIds) {
    channels.forEach(
        (channel, segments) -> {
          long limit = appliedPositions.getOrDefault(channel, 0L);
          for (int peerId : peerIds) {
            limit =
                Math.min(
                    limit, marks.getOrDefault(peerId, Mark.START).getPosition(channel).position());
          }
          Map<Long, Segment> deleted = segments.headMap(limit, true);
          deleted.values().forEach(segment -> raiseLogStart(segment.getVersionVector()));
          deleted.clear();
        });
  }

  /** Returns the changes that are visible or in the log. */
  Set<ChangeId> collectHeldIds() {
    Set<ChangeId> ids = new HashSet<>(visibleIds);
    channels
        .values()
        .forEach(
            channel ->
                channel
                    .values()
                    .forEach(
                        segment -> segment.decodeBlock().forEach(change -> ids.add(change.id()))));
    return ids;
  }
}

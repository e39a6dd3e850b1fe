package org.rowship.simulation;

import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.rowship.coordination.recovery.OwnHistory;
import org.rowship.coordination.recovery.SampleArchive;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.snapshot.TransferContext;
import org.rowship.storage.log.LogEntry;

/** Models the deletion of segments. */
record Retention(Server server, TransferContext context, FakeHistoryStore historyStore) {
  /** Stores the marks, and deletes the applied segments that each of {@code peerIds} has. */
  void deleteSegments(List<Integer> peerIds) throws SQLException {
    storeMarks();
    List<Integer> readerIds = new ArrayList<>(peerIds);
    readerIds.add(context.officeId());
    for (int channel : new TreeSet<>(context.log().getChannelEnds().keySet())) {
      deleteEntries(channel, Collections.min(getPositions(readerIds, channel)));
    }
  }

  private void deleteEntries(int channel, long endPosition) throws SQLException {
    List<LogEntry> entries =
        server.getDisk().entries.headMap(endPosition, true).values().stream()
            .filter(entry -> entry.segment().getChannel() == channel)
            .toList();
    List<Long> peerPositions =
        getPositions(
            context.route().get().getConfiguredTree().getNeighborIds(context.officeId()), channel);
    new SampleArchive(context.officeId(), context.log())
        .archiveSamples(historyStore, channel, endPosition, peerPositions);
    boolean isUnacknowledged =
        channel == context.officeId()
            && peerPositions.stream().anyMatch(position -> position < endPosition);
    for (LogEntry entry : entries) {
      if (isUnacknowledged) {
        historyStore.addOwnChanges(OwnHistory.DISCARDED, entry.segment().getVersionVector());
      }
      deleteEntry(entry, entry.end().equals(context.log().getChannelEnds().get(channel)));
    }
  }

  private List<Long> getPositions(List<Integer> readerIds, int channel) {
    return readerIds.stream()
        .map(id -> context.marks().get(id).getPosition(channel).position())
        .toList();
  }

  void storeMarks() {
    Map<Integer, Mark> marks =
        Map.copyOf(
            Maps.transformValues(context.marks().copyMarks(), mark -> Mark.decode(mark.encode())));
    server.database.commitAsynchronously(disk -> disk.marks.putAll(marks));
  }

  /** The last entry of a channel stays for its totals, with an empty segment. */
  private void deleteEntry(LogEntry entry, boolean isLast) {
    Segment segment = entry.segment();
    VersionVector addition =
        server.environment.hasFault(Fault.IGNORE_LOG_START)
            ? VersionVector.EMPTY
            : segment.getVersionVector();
    LogEntry cleared =
        new LogEntry(
            Segment.ofChanges(segment.origin(), CounterSet.EMPTY, List.of()),
            entry.sourceId(),
            entry.end());
    context.log().raiseLogStart(addition);
    server.database.commitAsynchronously(
        disk -> {
          disk.logStart = disk.logStart.union(addition);
          disk.entries.compute(entry.end().position(), (position, old) -> isLast ? cleared : null);
          if (segment.chunkedPayload() != null) {
            disk.chunks.remove(segment.chunkedPayload().id());
          }
        });
  }
}

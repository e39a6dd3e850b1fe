package org.rowship.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.topology.Office;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.snapshot.TransferContext;
import org.rowship.storage.log.LogEntry;

/** Models the deletion of segments. */
record Retention(Server server, TransferContext context) {
  /** Stores the marks, and deletes the applied segments that each of {@code peerIds} has. */
  void deleteSegments(List<Integer> peerIds) {
    storeMarks();
    List<Integer> readerIds = new ArrayList<>(peerIds);
    readerIds.add(context.officeId());
    for (LogEntry entry : List.copyOf(server.getDisk().entries.values())) {
      int channel = entry.segment().getChannel();
      if (readerIds.stream()
          .allMatch(
              id ->
                  context.marks().get(id).getPosition(channel).position()
                      >= entry.end().position())) {
        deleteEntry(entry, entry.end().equals(context.log().getChannelEnds().get(channel)));
      }
    }
  }

  void storeMarks() {
    Map<Integer, Mark> marks = new TreeMap<>();
    for (Office office : context.topology().get().offices()) {
      marks.put(office.id(), Mark.decode(context.marks().get(office.id()).encode()));
    }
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

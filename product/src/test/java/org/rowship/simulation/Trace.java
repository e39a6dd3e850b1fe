package org.rowship.simulation;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.storage.log.LogAppender;
import org.rowship.storage.log.LogEntry;

/** What happened in one run: the rare events that it reached, and a hash of all frames. */
final class Trace {
  /** A path that random schedules must keep reaching. */
  enum Event {
    INVISIBLE_COMMIT_DECODED,
    UNFLUSHED_WRITE_LOST,
    OWN_CHANGE_LOST,
    PARALLEL_BATCHES_IN_CHANNEL,
    BATCH_ROLLED_BACK,
    SNAPSHOT_MERGED,
    SNAPSHOT_ABANDONED,
    FIRST_COPY_RELAYED,
    PAYLOAD_RESUMED,
    PAYLOAD_BLOCK_SENT,
    STORED_BASE_READ,
    WHOLE_ROW_REQUESTED,
    WRONG_BASE_DETECTED,
    OFFICE_MOVED,
    HANDSHAKE_REPEATED,
    CHANGES_DISPUTED,
    OFFICE_HALTED,
    LOSER_MERGED
  }

  final Set<Event> events = EnumSet.noneOf(Event.class);
  private final Map<List<Long>, byte[]> chunksById = new HashMap<>();
  long frameCount;
  boolean hasRecoveredRows;
  long frameHash;

  void recordEvent(Event event) {
    events.add(event);
  }

  /** A neighbor resumes by a payload's ID, so each office must log the same chunks under it. */
  void checkPayloads(Disk disk) {
    for (LogEntry entry : disk.chunks.isEmpty() ? List.<LogEntry>of() : disk.entries.values()) {
      ChunkedPayload payload = entry.segment().chunkedPayload();
      if (payload != null && disk.chunks.containsKey(payload.id())) {
        for (LogAppender.SourcedChunk stored : disk.chunks.get(payload.id()).values()) {
          byte[] bytes = stored.chunk().bytes();
          byte[] first =
              chunksById.putIfAbsent(List.of(payload.id(), (long) stored.chunk().index()), bytes);
          if (first != null && !Arrays.equals(first, bytes)) {
            throw new AssertionError("payload " + payload.id() + " was logged with two contents");
          }
        }
      }
    }
  }

  void recordFrame(byte[] frame) {
    frameCount++;
    frameHash = 31 * frameHash + Arrays.hashCode(frame);
  }
}

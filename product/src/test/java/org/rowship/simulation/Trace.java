package org.rowship.simulation;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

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
    OFFICE_MOVED,
    HANDSHAKE_REPEATED,
    OFFICE_HALTED,
    LOSER_MERGED
  }

  final Set<Event> events = EnumSet.noneOf(Event.class);
  long frameCount;
  boolean hasRecoveredRows;
  long frameHash;

  void recordEvent(Event event) {
    events.add(event);
  }

  void recordFrame(byte[] frame) {
    frameCount++;
    frameHash = 31 * frameHash + Arrays.hashCode(frame);
  }
}

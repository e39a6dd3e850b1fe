package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.rowship.core.change.Change;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Witness;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.log.SegmentStore;

/** Takes witnesses from a neighbor's segments, and checks a neighbor's against this office's. */
final class Witnesses {
  private Witnesses() {}

  /** Chooses a high counter, since a low one can have been drawn before the histories diverged. */
  static Witness createWitness(SegmentStore store, Segment segment) throws SQLException {
    return readFirstBlock(store, segment).stream()
        .max(Comparator.comparing(Change::id))
        .map(change -> new Witness(change.id(), change.stamp().editedAtMicros()))
        .orElseGet(
            () ->
                new Witness(
                    new ChangeId(segment.origin(), segment.counters().getMax()),
                    Witness.CLOSED_GAP));
  }

  /** Returns a witness among those counters of {@code segment} that are in {@code candidates}. */
  static Optional<Witness> findWitness(SegmentStore store, Segment segment, CounterSet candidates)
      throws SQLException {
    CounterSet shared = segment.counters().subtract(segment.counters().subtract(candidates));
    if (shared.isEmpty()) {
      return Optional.empty();
    }
    ChangeId id = new ChangeId(segment.origin(), shared.getMax());
    return Optional.of(new Witness(id, findEditTime(store, segment, id)));
  }

  private static List<Change> readFirstBlock(SegmentStore store, Segment segment)
      throws SQLException {
    return segment.chunkedPayload() == null
        ? segment.decodeBlock()
        : new ChunkReader(store, segment.chunkedPayload()).readBlock();
  }

  /**
   * Returns whether the log has another change under the ID of a witness. What {@code mark} covers
   * was shipped from this history or checked before, so only the entries beyond it are read.
   */
  static boolean isContradicted(SegmentLog log, int channel, Mark mark, List<Witness> witnesses)
      throws SQLException {
    List<Witness> unchecked = new ArrayList<>(witnesses);
    unchecked.removeIf(
        witness ->
            mark.versionVector().contains(witness.id())
                || !log.getLogged().contains(witness.id())
                || log.getLogStart().contains(witness.id()));
    ChannelCursor cursor = new ChannelCursor(log, channel, mark.getPosition(channel));
    for (LogEntry entry;
        !unchecked.isEmpty() && (entry = cursor.peek()) != null;
        cursor.advance()) {
      Segment segment = entry.segment();
      for (Witness witness : List.copyOf(unchecked)) {
        if (segment.origin() == witness.id().origin()
            && segment.counters().contains(witness.id().counter())) {
          if (findEditTime(log.getStore(), segment, witness.id()) != witness.editedAtMicros()) {
            return true;
          }
          unchecked.remove(witness);
        }
      }
    }
    return false;
  }

  private static long findEditTime(SegmentStore store, Segment segment, ChangeId id)
      throws SQLException {
    long editTime = findEditTime(segment.decodeBlock(), id);
    if (segment.chunkedPayload() != null) {
      ChunkReader reader = new ChunkReader(store, segment.chunkedPayload());
      while (editTime == Witness.CLOSED_GAP && reader.hasNextBlock()) {
        editTime = findEditTime(reader.readBlock(), id);
      }
    }
    return editTime;
  }

  private static long findEditTime(List<Change> changes, ChangeId id) {
    return changes.stream()
        .filter(change -> change.id().equals(id))
        .mapToLong(change -> change.stamp().editedAtMicros())
        .findFirst()
        .orElse(Witness.CLOSED_GAP);
  }
}

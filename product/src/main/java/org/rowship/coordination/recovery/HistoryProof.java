package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;

/**
 * Checks a neighbor's samples against this office's history. A history is a sequence, so a matching
 * sample proves the changes before it.
 */
final class HistoryProof {
  private final int officeId;
  private final SegmentLog log;
  private final VersionVector claimed;
  private final VersionVector hidden;
  private final Set<ChangeId> matchedIds = new HashSet<>();
  private final List<Segment> written = new ArrayList<>();
  private VersionVector preceding = VersionVector.EMPTY;
  private boolean isContradicted;

  /**
   * @param claimed this office's changes in the neighbor's hello
   * @param hidden IDs whose gaps in this office's log are no evidence
   */
  HistoryProof(int officeId, SegmentLog log, VersionVector claimed, VersionVector hidden) {
    this.officeId = officeId;
    this.log = log;
    this.claimed = claimed;
    this.hidden = hidden;
  }

  /**
   * What {@code mark} covers was shipped from this history or checked before, so only the entries
   * beyond it are read. {@code archived} has this office's samples from before its log, oldest
   * first, and {@code requested} the IDs that are known to be unproven.
   */
  void checkSamples(List<Sample> samples, List<Sample> archived, Mark mark, VersionVector requested)
      throws SQLException {
    Map<ChangeId, Sample> unchecked = new HashMap<>();
    samples.forEach(sample -> unchecked.put(sample.id(), sample));
    unchecked.keySet().removeIf(mark.versionVector()::contains);
    VersionVector.Builder passed = new VersionVector.Builder();
    for (Sample own : archived) {
      // The archive lacks the counters between its samples, and most blocks of a large transaction.
      long origin = own.id().origin();
      CounterSet deleted = log.getLogStart().getCounters(origin);
      passed.add(HistorySamples.getProvenRange(own.id()));
      passed.add(origin, deleted.subtract(deleted.subtract(CounterBlocks.BLOCK_COUNTERS)));
      Sample sample = unchecked.remove(own.id());
      if (sample != null) {
        compareEditTime(sample, own.editedAtMicros(), passed);
      }
    }
    passed.add(log.getLogStart().filterOffice(officeId));
    VersionVector remaining =
        log.getLogged()
            .intersect(claimed)
            .subtract(mark.versionVector())
            .subtract(log.getLogStart());
    ChannelCursor cursor = new ChannelCursor(log, officeId, mark.getPosition(officeId));
    for (LogEntry entry;
        !remaining.isEmpty() && (entry = cursor.peek()) != null;
        cursor.advance()) {
      Segment segment = entry.segment();
      if (segment.isCoveredBy(log.getLogStart())) {
        // The log keeps a deleted entry in memory, but not its chunks.
        continue;
      }
      VersionVector changes = segment.getVersionVector();
      remaining = remaining.subtract(changes);
      passed.add(changes);
      if (entry.sourceId() == officeId && segment.rowCount() > 0) {
        written.add(Segment.ofChanges(segment.origin(), segment.counters(), List.of()));
      }
      for (Sample sample : List.copyOf(unchecked.values())) {
        if (changes.contains(sample.id())) {
          unchecked.remove(sample.id());
          long editTime = HistorySamples.findEditTime(log.getStore(), segment, sample.id());
          // After a recovery, this office has got one history back, and its neighbor has the other.
          if (editTime == sample.editedAtMicros()
              || entry.sourceId() == officeId
              || !requested.contains(sample.id())) {
            compareEditTime(sample, editTime, passed);
          }
        }
      }
    }
  }

  boolean isContradicted() {
    return isContradicted;
  }

  boolean hasMatchIn(VersionVector changes) {
    return matchedIds.stream().anyMatch(changes::contains);
  }

  /** Returns the changes beyond the mark that this database has made, rather than received. */
  VersionVector getWrittenChanges() {
    VersionVector.Builder changes = new VersionVector.Builder();
    written.forEach(segment -> changes.add(segment.origin(), segment.counters()));
    return changes.build();
  }

  /**
   * An incarnation that went back in time may have one sample, from a transaction that was open in
   * a memory snapshot and committed late. So only lower counters of the same range precede it. A
   * transaction starts with single counters, so those prove its blocks if it committed before a
   * match.
   */
  VersionVector getProvenChanges() {
    VersionVector lost = claimed.subtract(log.getLogged());
    VersionVector.Builder proven =
        preceding
            .filterOrigins(
                origin ->
                    lost.getCounters(origin).isEmpty() || !hasMatchIn(claimed.filterOrigin(origin)))
            .toBuilder();
    matchedIds.forEach(id -> proven.add(HistorySamples.getProvenRange(id)));
    for (Segment segment : written) {
      CounterSet singleCounters = segment.counters().subtract(CounterBlocks.BLOCK_COUNTERS);
      if (!singleCounters.isEmpty()
          && segment.isCoveredBy(preceding)
          && !hasMatchIn(segment.getVersionVector())
          && proven.getCounters(segment.origin()).containsAll(singleCounters)) {
        proven.add(segment.getVersionVector());
      }
    }
    return proven.build();
  }

  private void compareEditTime(Sample sample, long ownEditTime, VersionVector.Builder passed) {
    if (ownEditTime != sample.editedAtMicros()) {
      isContradicted |= ownEditTime != Sample.CLOSED_GAP || !hidden.contains(sample.id());
    } else if (sample.hasEditTime()) {
      // Two histories can close the same gap, so only a change is a match.
      matchedIds.add(sample.id());
      preceding = passed.build();
    }
  }
}

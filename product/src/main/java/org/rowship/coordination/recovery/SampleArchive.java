package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.List;
import java.util.NavigableMap;
import org.rowship.core.shipping.History.Sample;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;

/** Keeps samples of deleted segments, so that a link that broke long ago can still be checked. */
public record SampleArchive(int officeId, SegmentLog log) {
  /** More segments than are in flight when a link breaks. */
  private static final int OWN_SAMPLE_COUNT = 4096;

  /**
   * Must precede the deletion of {@code channel} up to {@code endPosition}, in its transaction.
   *
   * @param peerPositions what each neighbor has acknowledged in that channel
   */
  public void archiveSamples(
      HistoryStore store, int channel, long endPosition, List<Long> peerPositions)
      throws SQLException {
    if (channel != officeId) {
      archiveNewestSamples(store, channel, endPosition);
      return;
    }
    store.deleteSamples(
        officeId, Long.MIN_VALUE, peerPositions.stream().reduce(endPosition, Math::min));
    for (long position : peerPositions) {
      if (position < endPosition) {
        archiveUnacknowledgedSamples(store, position, endPosition);
      }
    }
  }

  private void archiveNewestSamples(HistoryStore store, int channel, long endPosition)
      throws SQLException {
    List<Long> positions =
        store.readPositions(channel, Long.MAX_VALUE, SampleSelector.SAMPLE_COUNT).stream()
            .filter(position -> position <= endPosition)
            .toList();
    if (positions.isEmpty()) {
      return;
    }
    for (long position : positions) {
      archiveEntry(store, log.getStore().readEntries(channel, position - 1, 1, 1).get(0));
    }
    List<Long> archived = List.copyOf(store.readArchive(channel).descendingKeySet());
    if (archived.size() > SampleSelector.SAMPLE_COUNT) {
      store.deleteSamples(channel, 0, archived.get(SampleSelector.SAMPLE_COUNT));
    }
  }

  /** The segments are read one at a time, because together they can fill the heap. */
  private void archiveUnacknowledgedSamples(HistoryStore store, long peerPosition, long endPosition)
      throws SQLException {
    NavigableMap<Long, Sample> archived = store.readArchive(officeId).tailMap(peerPosition, false);
    long position = peerPosition;
    for (int count = archived.size(); count < OWN_SAMPLE_COUNT; count++) {
      List<LogEntry> next = log.getStore().readEntries(officeId, position, 1, 1);
      if (next.isEmpty() || next.get(0).end().position() > endPosition) {
        return;
      }
      archiveEntry(store, next.get(0));
      position = next.get(0).end().position();
    }
  }

  private void archiveEntry(HistoryStore store, LogEntry entry) throws SQLException {
    Sample sample = HistorySamples.createSample(log, entry.segment());
    if (sample != null) {
      store.insertSample(entry.end().position(), sample);
    }
  }
}

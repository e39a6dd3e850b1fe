package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;

/**
 * Compares the changes that this office relays to a neighbor with that neighbor's samples. After a
 * restore or a move, this office can have accepted the second history of a rolled-back office, of
 * which the neighbor has the first.
 */
record RelayedHistory(HistoryContext context) {
  /**
   * Returns the part of {@code shared} whose origins have another change here under a sample's ID.
   *
   * @param shared the relayed IDs that both offices claim, and that the neighbor has not
   *     acknowledged
   */
  VersionVector findContradictedChanges(VersionVector shared, List<Sample> peerSamples, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    List<Sample> samples =
        peerSamples.stream().filter(sample -> shared.contains(sample.id())).toList();
    VersionVector ids = HistorySamples.collectIds(samples);
    VersionVector unlogged = ids.intersect(context.log().getLogStart());
    List<Sample> localSamples = new ArrayList<>();
    for (int channel : ids.countByOffice().keySet()) {
      localSamples.addAll(
          readLoggedSamples(channel, ids.filterOffice(channel).subtract(unlogged), mark));
      localSamples.addAll(context.readArchivedSamples(channel));
    }
    if (!unlogged.isEmpty()) {
      localSamples.addAll(new RemoteSamples(context).requestSenderSamples(unlogged));
      // Segments that retention has deleted during an ordinary outage are not worth a scan.
      if (hasSnapshotSample(shared)) {
        localSamples.addAll(context.stores().call(store -> store.findStoredSamples(unlogged)));
      }
    }
    return shared.filterOrigins(
        HistorySamples.findContradictedOrigins(samples, localSamples)::contains);
  }

  private boolean hasSnapshotSample(VersionVector changes) throws SQLException {
    for (int channel : changes.countByOffice().keySet()) {
      if (context.stores().call(store -> store.readArchive(channel)).headMap(0L).values().stream()
          .anyMatch(sample -> changes.contains(sample.id()))) {
        return true;
      }
    }
    return false;
  }

  List<Sample> readLoggedSamples(int channel, VersionVector ids, Mark mark) throws SQLException {
    List<Sample> samples = new ArrayList<>();
    SegmentLog log = context.log();
    VersionVector remaining = ids;
    ChannelCursor cursor = new ChannelCursor(log, channel, mark.getPosition(channel));
    for (LogEntry entry; !remaining.isEmpty() && (entry = cursor.peek()) != null; ) {
      Segment segment = entry.segment();
      List<Sample> found =
          HistorySamples.findSamples(
              log.getStore(), segment, remaining.getCounters(segment.origin()));
      samples.addAll(found);
      remaining = remaining.subtract(HistorySamples.collectIds(found));
      if (found.isEmpty()) {
        cursor.advance();
      }
    }
    return samples;
  }
}

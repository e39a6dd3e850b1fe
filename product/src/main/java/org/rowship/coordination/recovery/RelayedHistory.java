package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;

/**
 * Compares the changes that this office relays to a neighbor with that neighbor's samples. After a
 * restore or a move, this office can have accepted the second history of a rolled-back office, of
 * which the neighbor has the first.
 */
record RelayedHistory(SegmentLog log, ConnectionPool pool, SampleSelector selector) {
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
    VersionVector unlogged = ids.intersect(log.getLogStart());
    List<Sample> localSamples = new ArrayList<>();
    for (int channel : ids.countByOffice().keySet()) {
      localSamples.addAll(
          readLoggedSamples(channel, ids.filterOffice(channel).subtract(unlogged), mark));
      localSamples.addAll(pool.call(connection -> SampleArchive.readSamples(connection, channel)));
    }
    if (!unlogged.isEmpty()) {
      localSamples.addAll(selector.getRemoteSamples().requestSenderSamples(unlogged));
      // Segments that retention has deleted during an ordinary outage are not worth a scan.
      if (pool.call(SampleArchive::readSnapshotIds).stream().anyMatch(shared::contains)) {
        localSamples.addAll(
            pool.call(connection -> HistorySamples.findStoredSamples(connection, unlogged)));
      }
    }
    return shared.filterOrigins(
        HistorySamples.findContradictedOrigins(samples, localSamples)::contains);
  }

  List<Sample> readLoggedSamples(int channel, VersionVector ids, Mark mark) throws SQLException {
    List<Sample> samples = new ArrayList<>();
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

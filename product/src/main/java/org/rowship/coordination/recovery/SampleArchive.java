package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.LogRetention;
import org.rowship.storage.log.SegmentStore;

/** Keeps samples of deleted segments, so that a link that broke long ago can still be checked. */
public record SampleArchive(int officeId, SegmentStore store) implements LogRetention.Listener {
  /** More segments than are in flight when a link breaks. */
  private static final int OWN_SAMPLE_COUNT = 4096;

  private static final String NEWEST_SEGMENTS =
      """
      SELECT lane, position FROM (SELECT lane, position FROM rowship.segment WHERE lane = ? ORDER BY position DESC LIMIT ?) s WHERE position <= ?
      """;

  private static final String UNACKNOWLEDGED_SEGMENTS =
      """
      SELECT lane, position FROM rowship.segment WHERE lane = %1$s AND position > %2$s AND position <= ? ORDER BY position
      LIMIT greatest(0, ? - (SELECT count(*) FROM rowship.history_sample WHERE lane = %1$s AND position > %2$s))
      """;

  static List<Sample> readSamples(Connection connection, int channel) throws SQLException {
    return Sql.query(
        connection,
        "SELECT origin, counter, edited_at_micros FROM rowship.history_sample WHERE lane = ? ORDER BY position",
        row -> new Sample(new ChangeId(row.getLong(1), row.getLong(2)), row.getLong(3)),
        channel);
  }

  /** Returns the IDs of the samples that come from snapshots. */
  static List<ChangeId> readSnapshotIds(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        "SELECT origin, counter FROM rowship.history_sample WHERE position < 0",
        row -> new ChangeId(row.getLong(1), row.getLong(2)));
  }

  @Override
  public void beforeDiscard(
      Connection connection, int channel, long endPosition, List<Long> peerPositions)
      throws SQLException {
    if (channel != officeId) {
      if (archiveSegments(
          connection, NEWEST_SEGMENTS, channel, SampleSelector.SAMPLE_COUNT, endPosition)) {
        Sql.update(
            connection,
            "DELETE FROM rowship.history_sample WHERE (lane, position) IN (SELECT lane, position FROM rowship.history_sample WHERE lane = ? AND position >= 0 ORDER BY position DESC OFFSET ?)",
            channel,
            SampleSelector.SAMPLE_COUNT);
      }
      return;
    }
    Sql.update(
        connection,
        "DELETE FROM rowship.history_sample WHERE lane = ? AND position <= ?",
        officeId,
        peerPositions.stream().reduce(endPosition, Math::min));
    for (long position : peerPositions) {
      if (position < endPosition) {
        archiveSegments(
            connection,
            UNACKNOWLEDGED_SEGMENTS.formatted(officeId, position),
            endPosition,
            OWN_SAMPLE_COUNT);
      }
    }
  }

  @Override
  public void onUnacknowledgedDiscard(Connection connection, VersionVector ownChanges)
      throws SQLException {
    OwnHistory.DISCARDED.addChanges(connection, ownChanges);
  }

  /** Returns whether {@code query} has found a segment. */
  private boolean archiveSegments(Connection connection, String query, Object... parameters)
      throws SQLException {
    // The segments are read one at a time, because together they can fill the heap.
    List<Map.Entry<Integer, Long>> entries =
        Sql.query(connection, query, row -> Map.entry(row.getInt(1), row.getLong(2)), parameters);
    for (Map.Entry<Integer, Long> entry : entries) {
      Segment segment =
          store.readEntries(entry.getKey(), entry.getValue() - 1, 1, 1).get(0).segment();
      if (!segment.counters().isEmpty()) {
        Sample sample = HistorySamples.createSample(store, segment);
        Sql.update(
            connection,
            "INSERT INTO rowship.history_sample VALUES (?, ?, ?, ?, ?) ON CONFLICT DO NOTHING",
            entry.getValue(),
            sample.id().origin(),
            sample.id().counter(),
            sample.editedAtMicros(),
            sample.id().getOfficeId());
      }
    }
    return !entries.isEmpty();
  }
}

package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.rowship.core.codec.Decoder;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Witness;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.LogRetention;
import org.rowship.storage.log.SegmentStore;

/** Keeps witnesses of deleted segments, so that a link that broke long ago can still be checked. */
public record WitnessArchive(int officeId, SegmentStore store) implements LogRetention.Listener {
  /** More segments than are in flight when a link breaks. */
  private static final int OWN_WITNESS_COUNT = 4096;

  private static final String NEWEST_SEGMENTS =
      """
      SELECT position, encoded FROM (SELECT * FROM rowship.segment WHERE lane = ? ORDER BY position DESC LIMIT ?) s WHERE position <= ?
      """;

  private static final String UNACKNOWLEDGED_SEGMENTS =
      """
      SELECT position, encoded FROM rowship.segment WHERE lane = %1$s AND position > %2$s AND position <= ? ORDER BY position
      LIMIT greatest(0, ? - (SELECT count(*) FROM rowship.witness WHERE lane = %1$s AND position > %2$s))
      """;

  static List<Witness> readWitnesses(Connection connection, int channel) throws SQLException {
    return Sql.query(
        connection,
        "SELECT origin, counter, edited_at_micros FROM rowship.witness WHERE lane = ? ORDER BY position",
        row -> new Witness(new ChangeId(row.getLong(1), row.getLong(2)), row.getLong(3)),
        channel);
  }

  @Override
  public void beforeDiscard(
      Connection connection, int channel, long endPosition, List<Long> peerPositions)
      throws SQLException {
    if (channel != officeId) {
      if (archiveSegments(
          connection, NEWEST_SEGMENTS, channel, WitnessSelector.WITNESS_COUNT, endPosition)) {
        Sql.update(
            connection,
            "DELETE FROM rowship.witness WHERE (lane, position) IN (SELECT lane, position FROM rowship.witness WHERE lane = ? ORDER BY position DESC OFFSET ?)",
            channel,
            WitnessSelector.WITNESS_COUNT);
      }
      return;
    }
    Sql.update(
        connection,
        "DELETE FROM rowship.witness WHERE lane = ? AND position <= ?",
        officeId,
        peerPositions.stream().reduce(endPosition, Math::min));
    for (long position : peerPositions) {
      if (position < endPosition) {
        archiveSegments(
            connection,
            UNACKNOWLEDGED_SEGMENTS.formatted(officeId, position),
            endPosition,
            OWN_WITNESS_COUNT);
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
    List<Map.Entry<Long, Segment>> entries =
        Sql.query(
            connection,
            query,
            row -> Map.entry(row.getLong(1), Segment.decode(new Decoder(row.getBytes(2)))),
            parameters);
    for (Map.Entry<Long, Segment> entry : entries) {
      if (!entry.getValue().counters().isEmpty()) {
        Witness witness = Witnesses.createWitness(store, entry.getValue());
        Sql.update(
            connection,
            "INSERT INTO rowship.witness VALUES (?, ?, ?, ?, ?) ON CONFLICT DO NOTHING",
            entry.getKey(),
            witness.id().origin(),
            witness.id().counter(),
            witness.editedAtMicros(),
            witness.id().getOfficeId());
      }
    }
    return !entries.isEmpty();
  }
}

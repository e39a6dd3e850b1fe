package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.platform.database.Sql;

/** The table {@code rowship.outgoing_state}. */
public record OutgoingSnapshots(Connection connection) implements SnapshotStore {
  public static final int EXPORT_RETENTION_DAYS = 30;

  @Override
  public Map<Integer, SnapshotHeader> readHeaders() throws SQLException {
    Map<Integer, SnapshotHeader> headers = new HashMap<>();
    Sql.forEachRow(
        connection,
        "SELECT peer_id, header FROM rowship.outgoing_state",
        row -> headers.put(row.getInt(1), SnapshotHeader.decode(new Decoder(row.getBytes(2)))));
    return headers;
  }

  @Override
  public void assignSnapshot(int officeId, SnapshotHeader header) throws SQLException {
    long payloadId = header.chunkedPayload().id();
    deleteWhere("peer_id = " + officeId + " AND parcel_id <> " + payloadId);
    Sql.update(
        connection,
        "INSERT INTO rowship.outgoing_state VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
        officeId,
        payloadId,
        header.encode(new Encoder()).toByteArray());
  }

  @Override
  public void deleteEntry(int officeId) throws SQLException {
    deleteWhere("peer_id = " + officeId);
  }

  /** Deletes the exported first copies that are older than {@link #EXPORT_RETENTION_DAYS}. */
  public void deleteExpiredExports() throws SQLException {
    for (int entryId :
        Sql.queryInts(
            connection,
            "SELECT peer_id FROM rowship.outgoing_state JOIN rowship.part USING (parcel_id) WHERE peer_id < 0 AND part_index = 0 AND stored_at < now() - make_interval(days => ?)",
            EXPORT_RETENTION_DAYS)) {
      deleteEntry(entryId);
    }
  }

  private void deleteWhere(String condition) throws SQLException {
    Sql.execute(
        connection,
        """
        WITH deleted AS (DELETE FROM rowship.outgoing_state WHERE %s RETURNING peer_id, parcel_id)
        DELETE FROM rowship.part WHERE parcel_id = (SELECT parcel_id FROM deleted d WHERE NOT EXISTS (
          SELECT FROM rowship.outgoing_state s WHERE s.parcel_id = d.parcel_id AND s.peer_id <> d.peer_id))
        """
            .formatted(condition));
  }
}

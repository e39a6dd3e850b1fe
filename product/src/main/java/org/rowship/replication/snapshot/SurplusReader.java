package org.rowship.replication.snapshot;

import java.sql.SQLException;
import org.rowship.core.change.RowKey;
import org.rowship.core.segment.RecoveredChanges;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.log.ChunkReader;

/**
 * Reads what the snapshot of a partial office with a surplus adds to this office's version vector.
 */
final class SurplusReader {
  private SurplusReader() {}

  /** {@code header} is complete, and its chunks are in the log. */
  static VersionVector readAddition(
      SnapshotContext context, SnapshotHeader header, RecoveredChanges recovered)
      throws SQLException {
    for (ChunkReader reader = new ChunkReader(context.log().getStore(), header.chunkedPayload());
        reader.hasNextBlock(); ) {
      recovered.recordBlock(reader.readBlock());
    }
    context
        .pool()
        .run(
            connection -> {
              Catalog catalog = context.catalogs().refresh(connection);
              Sql.forEachRow(
                  connection,
                  "SELECT origin, counter, table_id, key FROM rowship.missing_base",
                  row ->
                      recovered.recordMissingBase(
                          new ChangeId(row.getLong(1), row.getLong(2)),
                          new RowKey(row.getInt(3), row.getBytes(4)),
                          catalog.getTable(row.getInt(3)).scope()));
            });
    return recovered.getAddition();
  }
}

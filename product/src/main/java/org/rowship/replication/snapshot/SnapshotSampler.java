package org.rowship.replication.snapshot;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.segment.SnapshotEstimate;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.CopyReader;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.RowCopy;
import org.rowship.storage.store.StoredChanges;

/** Estimates a state from random pages of the sender's tables. */
final class SnapshotSampler {
  private static final int SAMPLE_ROW_COUNT = 400;

  /** A row of this size is not TOASTed, and several share a page. */
  private static final int MAX_SAMPLE_ROW_BYTES = 1000;

  private SnapshotSampler() {}

  static SnapshotEstimate estimateSnapshot(
      Connection connection, Catalog catalog, VersionVector since) throws SQLException {
    String isUnknown = StoredChanges.getUnknownCondition(since, "t._origin", "t._origin_counter");
    Map<SchemaVersion, PageSample> pageSamples = new LinkedHashMap<>();
    long rowCount = 0;
    for (Table table : catalog.getTables()) {
      rowCount +=
          PageSample.create(connection, new TombstoneTable(table.schemaVersion()).getName())
              .estimateRowCount(
                  connection, StoredChanges.getUnknownCondition(since, "t.origin", "t.counter"));
      PageSample pages = PageSample.create(connection, table.name());
      pageSamples.put(table.schemaVersion(), pages);
      rowCount += pages.estimateRowCount(connection, isUnknown);
    }
    long weight = rowCount / SAMPLE_ROW_COUNT;
    List<Change> sample = new ArrayList<>();
    if (!since.isEmpty() && rowCount >= SnapshotReceiver.LARGE_SNAPSHOT_ROW_COUNT) {
      for (Map.Entry<SchemaVersion, PageSample> entry : pageSamples.entrySet()) {
        CopyReader rows =
            new CopyReader(
                connection,
                "SELECT %s FROM %s WHERE %s AND CASE WHEN random() < %s THEN pg_column_size(t.*) <= %s END"
                    .formatted(
                        RowCopy.getSelectList(entry.getKey()),
                        entry.getValue().toSql(),
                        isUnknown,
                        1 / (entry.getValue().getFraction() * (double) weight),
                        MAX_SAMPLE_ROW_BYTES));
        for (ByteBuffer row = rows.readRow(); row != null; row = rows.readRow()) {
          Change change = RowCopy.decodeRow(entry.getKey(), row);
          // The wire format of a value can be much larger than its stored form.
          if (change.getByteCount() <= 2 * MAX_SAMPLE_ROW_BYTES) {
            sample.add(change);
          }
        }
      }
    }
    return new SnapshotEstimate(rowCount, weight, sample);
  }
}

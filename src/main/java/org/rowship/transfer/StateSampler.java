package org.rowship.transfer;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rowship.catalog.Catalog;
import org.rowship.catalog.Shape;
import org.rowship.catalog.Table;
import org.rowship.core.change.Change;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.StateEstimate;
import org.rowship.database.CopyReader;
import org.rowship.store.RowCopy;
import org.rowship.store.StoredChanges;

/** Estimates a state from random pages of the sender's tables. */
final class StateSampler {
  private static final int SAMPLE_ROW_COUNT = 400;

  /** A row of this size is not TOASTed, and several share a page. */
  private static final int MAX_SAMPLE_ROW_BYTES = 1000;

  private StateSampler() {}

  static StateEstimate estimateState(Connection connection, Catalog catalog, Knowledge since)
      throws SQLException {
    String isUnknown = StoredChanges.getUnknownCondition(since, "t._origin", "t._origin_counter");
    Map<Shape, PageSample> pageSamples = new LinkedHashMap<>();
    long rowCount =
        PageSample.create(connection, "rowship.tombstone")
            .estimateRowCount(
                connection,
                "t.placeholder_counter IS NULL AND "
                    + StoredChanges.getUnknownCondition(since, "t.origin", "t.counter"));
    for (Table table : catalog.getTables()) {
      PageSample pages = PageSample.create(connection, table.name());
      pageSamples.put(table.shape(), pages);
      rowCount += pages.estimateRowCount(connection, isUnknown);
    }
    long weight = rowCount / SAMPLE_ROW_COUNT;
    List<Change> sample = new ArrayList<>();
    if (!since.isEmpty() && rowCount >= StateReceiver.LARGE_STATE_ROW_COUNT) {
      for (Map.Entry<Shape, PageSample> entry : pageSamples.entrySet()) {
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
    return new StateEstimate(rowCount, weight, sample);
  }
}

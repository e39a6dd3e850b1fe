package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.platform.database.Sql;

/**
 * Bounds the memory of reads whose result size is unknown. Most rows are small, so a caller first
 * reads with a limit, and uses the {@link RowPartitioner} only if the limit is exceeded.
 */
public final class ReadLimit {
  private final boolean isLimited;
  private long remainingBytes;

  private ReadLimit(boolean isLimited, long maxBytes) {
    this.isLimited = isLimited;
    remainingBytes = maxBytes;
  }

  public static ReadLimit createUnlimited() {
    return new ReadLimit(false, Long.MAX_VALUE);
  }

  /** Allows as much as one group of the partitioner. A single key cannot be partitioned. */
  public static ReadLimit createForKeys(int keyCount) {
    return keyCount == 1
        ? createUnlimited()
        : new ReadLimit(
            true,
            RowPartitioner.MAX_GROUP_BYTES + (long) keyCount * RowPartitioner.MIN_COUNTED_BYTES);
  }

  public boolean isExceeded() {
    return remainingBytes < 0;
  }

  /** Returns SQL that is null in place of a large record, which the server then does not build. */
  String guardRecord(String record, String size) {
    return isLimited
        ? "CASE WHEN %s < %s THEN %s END".formatted(size, RowPartitioner.MIN_COUNTED_BYTES, record)
        : record;
  }

  /** Returns the rows before the limit. The first column is from {@link #guardRecord}. */
  <T> List<T> query(
      Connection connection, String sql, Sql.RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    List<T> rows = new ArrayList<>();
    if (!isExceeded()) {
      Sql.forEachRow(
          connection,
          sql,
          row -> {
            byte[] record = row.getBytes(1);
            remainingBytes = record == null ? -1 : remainingBytes - record.length;
            if (!isExceeded()) {
              rows.add(mapper.map(row));
            }
          },
          parameters);
    }
    return rows;
  }
}

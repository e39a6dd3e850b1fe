package org.rowship.storage.store;

import com.google.common.primitives.Ints;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;

/**
 * Limits the record that a query returns for each key of one group. The server enforces it, and
 * returns the size in place of a larger record, so a row that grows meanwhile cannot exceed it.
 */
final class ReadLimit {
  private final Map<RowKey, Integer> bytesByKey;
  private final long spareBytesPerKey;
  private final Map<RowKey, Integer> exceededBytesByKey = new HashMap<>();

  /** {@code bytesByKey} has the sizes that earlier queries have found. */
  ReadLimit(List<Change> group, Map<RowKey, Integer> bytesByKey) {
    this.bytesByKey = bytesByKey;
    long groupBytes = group.stream().mapToLong(key -> getBytes(bytesByKey, key)).sum();
    spareBytesPerKey = Math.max(0, RowPartitioner.MAX_GROUP_BYTES - groupBytes) / group.size();
  }

  static long getBytes(Map<RowKey, Integer> bytesByKey, Change key) {
    return bytesByKey.getOrDefault(key.key(), RowPartitioner.MIN_KEY_BYTES);
  }

  /** Returns the size of each record that was too large, and so is missing from a result. */
  Map<RowKey, Integer> getExceededSizes() {
    return exceededBytesByKey;
  }

  /**
   * Runs {@code SELECT record FROM relation, source}, where {@code relation} has {@code keys} and
   * {@code record} is one of {@link StoredChanges}.
   */
  List<Change> readRecords(
      Connection connection,
      List<Change> keys,
      String record,
      ChangeRelation relation,
      String source)
      throws SQLException {
    relation.withNumber(
        "max_bytes", WireType.INT8, key -> getBytes(bytesByKey, key) + spareBytesPerKey);
    List<Change> changes = new ArrayList<>();
    Sql.forEachRow(
        connection,
        """
        SELECT CASE WHEN length(record) <= max_bytes THEN record ELSE int4send(length(record)) END, n
        FROM (SELECT %s AS record, u.n, u.max_bytes FROM %s, %s OFFSET 0) r
        """
            .formatted(record, relation.toSql(), source),
        row -> {
          byte[] image = row.getBytes(1);
          if (image.length == Integer.BYTES) {
            exceededBytesByKey.merge(
                keys.get(row.getInt(2)).key(), Ints.fromByteArray(image), Math::max);
          } else {
            changes.add(StoredChanges.decodeRecord(image));
          }
        },
        relation.getParameters());
    return changes;
  }
}

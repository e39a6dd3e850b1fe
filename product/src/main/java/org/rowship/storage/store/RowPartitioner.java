package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * Splits keys into groups whose stored rows and losers fit in memory together. The size of a change
 * says nothing about that: a small delete can meet a large row.
 */
public final class RowPartitioner {
  static final int MAX_GROUP_BYTES = 2 << 20;

  /** Smaller values are not counted, because callers limit the number of keys. */
  static final int MIN_COUNTED_BYTES = 1024;

  private static final String LOSERS_SIZE =
      "coalesce((SELECT sum(length(e.row_values)) FROM rowship.conflict_entry e WHERE e.table_id = u.table_id AND e.key = u.key AND e.is_head), 0)";

  private RowPartitioner() {}

  /**
   * Takes changes of the table of {@code schemaVersion} with distinct keys, and keeps their order.
   */
  public static List<List<Change>> partitionChanges(
      Connection connection, SchemaVersion schemaVersion, List<Change> changes)
      throws SQLException {
    return partitionBySize(changes, readSizes(connection, schemaVersion, changes, LOSERS_SIZE));
  }

  /** Like {@link #partitionChanges}, for a caller that reads no values of losers. */
  public static List<List<Change>> partitionByRowSize(
      Connection connection, SchemaVersion schemaVersion, List<Change> changes)
      throws SQLException {
    return partitionBySize(changes, readSizes(connection, schemaVersion, changes, "0"));
  }

  private static List<List<Change>> partitionBySize(List<Change> changes, long[] sizes) {
    List<List<Change>> groups = new ArrayList<>();
    int start = 0;
    long groupBytes = 0;
    for (int index = 0; index < sizes.length; index++) {
      groupBytes += sizes[index];
      if (groupBytes >= MAX_GROUP_BYTES || index == sizes.length - 1) {
        groups.add(changes.subList(start, index + 1));
        start = index + 1;
        groupBytes = 0;
      }
    }
    return groups;
  }

  private static long[] readSizes(
      Connection connection, SchemaVersion schemaVersion, List<Change> changes, String losersSize)
      throws SQLException {
    long[] sizes = new long[changes.size()];
    if (changes.size() <= 1) {
      return sizes;
    }
    ChangeRelation relation = ChangeRelation.ofKeys(schemaVersion, changes).withRowKey();
    Sql.forEachRow(
        connection,
        """
        SELECT n, size FROM (SELECT u.n, coalesce((SELECT %s FROM %s t WHERE %s), 0) + %s AS size
        FROM %s OFFSET 0) s WHERE size >= %s
        """
            .formatted(
                getRowSize(schemaVersion),
                schemaVersion.tableName(),
                new RowStore(connection, schemaVersion).getKeyMatch(),
                losersSize,
                relation.toSql(),
                MIN_COUNTED_BYTES),
        row -> sizes[row.getInt(1)] = row.getLong(2),
        relation.getParameters());
    return sizes;
  }

  /** Returns SQL for the size of the text and bytea values of the row {@code t}. */
  static String getRowSize(SchemaVersion schemaVersion) {
    return schemaVersion.valueColumns().stream()
        .filter(column -> column.wireType() == WireType.TEXT || column.wireType() == WireType.BYTEA)
        .map(column -> " + " + getSizeExpression(column))
        .collect(Collectors.joining("", "0", ""));
  }

  /** The length of a text or bytea value is in its header, so the value is not read. */
  private static String getSizeExpression(Column column) {
    String value = "t." + column.getQuotedName();
    return "coalesce(octet_length("
        + (column.wireType() == WireType.TEXT ? column.toText(value) : value)
        + "), 0)::int8";
  }
}

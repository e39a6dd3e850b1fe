package org.rowship.storage.store;

import com.google.common.collect.ObjectArrays;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowImage;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;

/** Writes {@code rowship.discarded_entry}. */
public final class DiscardedEntries {
  /** Starts the {@code table_name} of an entry that is a copy of a migration. */
  public static final String COPY_PREFIX = "migration:";

  /** The index of {@code table_name} among the non-key columns in name order. */
  private static final int TABLE_NAME_INDEX = 4;

  /** The view {@code rowship.discarded_value} explains the additions to {@code row_key}. */
  private static final String STORED_KEY =
      "row_key || jsonb_strip_nulls(jsonb_build_object('_origin', nullif(origin >> 48, rowship.get_office_id())))";

  private static final String INSERT =
      """
      INSERT INTO rowship.discarded_entry (version, table_id, table_name, row_key, row_values, edited_at)
      SELECT ?, ?, ?, %s || marker, part, edited_at
      FROM (%s) entry (row_key, row_values, edited_at, origin), rowship.split_discarded_values(row_values)
      """;

  /** Only the preceding value counts, so that a value which returns gets its new edit time. */
  private static final String SELECT_CHANGED =
      """
      SELECT row_key, row_values, edited_at, origin FROM (
        SELECT *, %s AS stored_key, lag(row_values) OVER (PARTITION BY row_key, origin ORDER BY edited_at) AS preceding_values
        FROM (%s OFFSET 0) edit (row_key, row_values, edited_at, origin)) edit
      WHERE row_values IS DISTINCT FROM coalesce(preceding_values, (SELECT e.row_values FROM rowship.discarded_entry e
        WHERE e.version = %s AND e.table_id = %s AND jsonb_hash_extended(e.row_key, 0) = jsonb_hash_extended(stored_key, 0)
          AND e.row_key = stored_key AND e.edited_at <= edit.edited_at ORDER BY e.edited_at DESC LIMIT 1))
      """;

  private DiscardedEntries() {}

  /** Returns the migration in Base64 if the entry with the values {@code image} is a copy. */
  public static @Nullable String findMigrationCopy(byte[] image) {
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    for (int index = 0; index < TABLE_NAME_INDEX; index++) {
      offset = RowImage.getNextOffset(image, offset);
    }
    String text =
        new String(
            image,
            offset + RowImage.COLUMN_HEADER_BYTES,
            RowImage.getLength(image, offset),
            StandardCharsets.UTF_8);
    return text.startsWith(COPY_PREFIX) ? text.substring(COPY_PREFIX.length()) : null;
  }

  /** {@code query} selects each entry's key, values, edit time and origin. */
  public static void insertEntries(
      Connection connection, int version, SchemaVersion table, String query, Object... parameters)
      throws SQLException {
    Sql.update(
        connection,
        INSERT.formatted(STORED_KEY, query),
        ObjectArrays.concat(
            new Object[] {version, table.tableId(), table.tableName()}, parameters, Object.class));
  }

  /**
   * Like {@link #insertEntries}, without the edits that repeat the preceding values of their row.
   */
  static void insertChangedEntries(
      Connection connection, int version, SchemaVersion table, String query, Object... parameters)
      throws SQLException {
    insertEntries(
        connection,
        version,
        table,
        SELECT_CHANGED.formatted(STORED_KEY, query, version, table.tableId()),
        parameters);
  }
}

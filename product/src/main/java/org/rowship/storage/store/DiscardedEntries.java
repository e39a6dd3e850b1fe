package org.rowship.storage.store;

import com.google.common.collect.ObjectArrays;
import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;

/** Writes {@code rowship.discarded_entry}. */
public final class DiscardedEntries {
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

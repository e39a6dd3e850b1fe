package org.rowship.storage.store;

import com.google.common.collect.ObjectArrays;
import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;

/** Writes {@code rowship.discarded_entry}. */
public final class DiscardedEntries {
  /** The view {@code rowship.discarded_value} explains the additions to {@code row_key}. */
  private static final String INSERT =
      """
      INSERT INTO rowship.discarded_entry (version, table_id, table_name, row_key, row_values, edited_at)
      SELECT ?, ?, ?, row_key || marker || jsonb_strip_nulls(jsonb_build_object('_origin', nullif(origin >> 48, rowship.get_office_id()))),
        part, edited_at
      FROM (%s) entry (row_key, row_values, edited_at, origin), rowship.split_discarded_values(row_values)
      """;

  private DiscardedEntries() {}

  /** {@code query} selects each entry's key, values, edit time and origin. */
  public static void insertEntries(
      Connection connection, int version, SchemaVersion table, String query, Object... parameters)
      throws SQLException {
    Sql.update(
        connection,
        INSERT.formatted(query),
        ObjectArrays.concat(
            new Object[] {version, table.tableId(), table.tableName()}, parameters, Object.class));
  }
}

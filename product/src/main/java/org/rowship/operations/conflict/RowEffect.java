package org.rowship.operations.conflict;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;

/**
 * What a resolution does to one row.
 *
 * @param action {@code insert}, {@code update} or {@code delete}
 * @param columns those whose values change, in text form
 */
public record RowEffect(String table, String rowKey, String action, List<Column> columns) {
  private static final String QUERY = Sql.readScript("row_effects.sql");

  /** A value is null for SQL NULL, and if the row does not exist. */
  public record Column(String name, @Nullable String before, @Nullable String after) {}

  /** {@code connection} is in the transaction that has resolved the conflict. */
  static List<RowEffect> readEffects(Connection connection, long conflictId) throws SQLException {
    return Sql.query(
        connection, QUERY, row -> Json.decode(row.getBytes(1), RowEffect.class), conflictId);
  }
}

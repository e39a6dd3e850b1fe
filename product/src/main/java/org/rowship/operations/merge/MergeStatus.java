package org.rowship.operations.merge;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;

/**
 * What keeps the head office from merging conflicts.
 *
 * @param failedCount the open conflicts that a merge function did not merge
 * @param firstError the cause for one of those
 * @param suspended whether there is a merge function, and the office has not caught up since its
 *     database started
 */
public record MergeStatus(long failedCount, @Nullable String firstError, boolean suspended) {
  private static final String FAILURES =
      """
      SELECT count(*), min(merge_error) FROM rowship.conflict_entry e WHERE is_head AND merge_error IS NOT NULL
        AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id)
      """;

  public static MergeStatus read(Connection connection) throws SQLException {
    boolean suspended =
        isSuspended(connection) && !MergeFunction.readFunctions(connection).isEmpty();
    return Sql.queryOne(
        connection, FAILURES, row -> new MergeStatus(row.getLong(1), row.getString(2), suspended));
  }

  static boolean isSuspended(Connection connection) throws SQLException {
    return !Sql.queryBoolean(connection, "SELECT rowship.are_tokens_resumed()");
  }
}

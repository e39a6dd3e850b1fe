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
 * @param unexaminedCount the conflicts that the merger has still to examine
 * @param waitingSeconds the age of the oldest of those
 */
public record MergeStatus(
    long failedCount,
    @Nullable String firstError,
    boolean suspended,
    long unexaminedCount,
    long waitingSeconds) {
  private static final String COUNTS =
      """
      SELECT * FROM
        (SELECT count(*), left(min(merge_error), 500) FROM rowship.conflict_entry e WHERE is_head AND merge_error IS NOT NULL
          AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id)) failed,
        (SELECT count(*), extract(epoch FROM now() - min(detected_at))::bigint FROM rowship.conflict_entry
          WHERE is_head AND is_reported AND NOT is_examined) unexamined
      """;

  public static MergeStatus read(Connection connection) throws SQLException {
    boolean mustWait =
        !hasPassedBarrier(connection) && !MergeFunction.readFunctions(connection).isEmpty();
    boolean isBehind = mustWait && !isCaughtUp(connection);
    return Sql.queryOne(
        connection,
        COUNTS,
        row ->
            new MergeStatus(
                row.getLong(1),
                row.getString(2),
                isBehind || (mustWait && row.getLong(3) > 0),
                row.getLong(3),
                row.getLong(4)));
  }

  static boolean hasPassedBarrier(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection, "SELECT origin = rowship.get_origin() FROM rowship.merge_barrier");
  }

  static boolean isCaughtUp(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM rowship.token_resumption WHERE origin = rowship.get_origin() AND pending_ids = '{}' AND is_caught_up)");
  }
}

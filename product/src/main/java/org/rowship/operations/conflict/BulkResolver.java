package org.rowship.operations.conflict;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.conflict.ConflictResolver.Keep;
import org.rowship.platform.database.Sql;

/** Resolves the conflicts that match a filter, a batch at a time and without a preview. */
public final class BulkResolver {
  private static final String UNEDITED_WINNERS =
      "SELECT conflict_id, winning_change FROM rowship.conflict c WHERE conflict_id = ANY (?) AND NOT edited_again";

  private static final String IS_ONLY_LOSER_OF_TWO_ROWS =
      """
      rowship.find_tombstone_stamp(conflict_id) IS NULL AND EXISTS (
        SELECT FROM rowship.conflict_entry e WHERE e.conflict_id = c.conflict_id AND e.is_head AND e.row_values IS NOT NULL
          AND NOT EXISTS (
            SELECT FROM rowship.conflict_entry o WHERE (o.table_id, o.key) = (e.table_id, e.key) AND o.is_head AND o.conflict_id <> e.conflict_id
              AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = o.conflict_id) OFFSET 0) OFFSET 0)
      """;

  private final Connection connection;
  private final ConflictResolver resolver;

  /** The losers that a batch keeps. */
  public enum Scope {
    ALL,
    /** Those that replace only the edit to which they lost, and remove no further row. */
    UNEDITED,
    /** Of those, the ones that replace the values of one row, and have no other loser. */
    UNEDITED_UPDATES
  }

  /** {@code nextCursor} is null if no matching conflict follows. */
  public record IdPage(List<String> conflictIds, @Nullable String nextCursor) {}

  /** {@code skippedCount} conflicts are unchanged, and need an individual review. */
  public record Batch(
      ConflictResolver.Result result, long skippedCount, @Nullable String nextCursor) {}

  public BulkResolver(Connection connection) {
    this(connection, new ConflictResolver(connection));
  }

  public BulkResolver(Connection connection, ConflictResolver resolver) {
    this.connection = connection;
    this.resolver = resolver;
  }

  /** Returns the IDs of one batch of the conflicts after {@code afterId}. */
  public IdPage findIds(Conflict.Filter filter, @Nullable Long afterId) throws SQLException {
    int size = ConflictResolver.BATCH_SIZE;
    List<String> ids =
        new ConflictReader(connection)
            .findIds(filter, afterId, size + 1).stream().map(String::valueOf).toList();
    return ids.size() > size
        ? new IdPage(ids.subList(0, size), ids.get(size - 1))
        : new IdPage(ids, null);
  }

  public Batch resolveBatch(Conflict.Filter filter, @Nullable Long afterId, Keep keep, Scope scope)
      throws SQLException {
    IdPage page = findIds(filter, afterId);
    List<Long> ids = page.conflictIds().stream().map(Long::valueOf).toList();
    ConflictResolver.Result result =
        keep == Keep.WINNER || scope == Scope.ALL
            ? resolver.resolveIds(ids, keep)
            : resolver.replaceWinners(readReplaceableWinners(ids, scope));
    return new Batch(
        result, ids.size() - result.resolvedCount() - result.failedCount(), page.nextCursor());
  }

  private Map<Long, String> readReplaceableWinners(List<Long> ids, Scope scope)
      throws SQLException {
    Map<Long, String> winningChangesById = new HashMap<>();
    Sql.forEachRow(
        connection,
        UNEDITED_WINNERS + (scope == Scope.UNEDITED ? "" : " AND " + IS_ONLY_LOSER_OF_TWO_ROWS),
        row -> winningChangesById.put(row.getLong(1), row.getString(2)),
        (Object) Longs.toArray(ids));
    return winningChangesById;
  }
}

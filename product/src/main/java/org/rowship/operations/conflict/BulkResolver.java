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

/** Resolves conflicts without a preview, so a loser replaces only the edit that it lost to. */
public final class BulkResolver {
  /**
   * A winner with the loser's version has no ancestor that outranks the loser. One with a higher
   * version may have been saved after its office had the loser, and only that incarnation can tell:
   * a restored office logs its conflicts again.
   */
  private static final String REPLACEABLE_WINNERS =
      """
      SELECT e.conflict_id, rowship.get_change_id(stamped_row)
      FROM rowship.conflict_entry e JOIN rowship.replicated_table t USING (table_id),
        rowship.get_stamped_row(t.relation, e.row_key) stamped_row,
        jsonb_to_record(stamped_row) w (_origin bigint, _version bigint, _token_epoch bigint)
      WHERE e.conflict_id = ANY (?) AND e.is_head AND e.row_values IS NOT NULL AND coalesce(w._token_epoch, 0) = e.token_epoch
        AND (w._version = e.version OR w._origin = rowship.get_origin()
          AND e.detection_server_start = pg_postmaster_start_time() AND rowship.is_row_older(t.relation, e.row_key, e.detection_xmin))
        AND NOT EXISTS (
          SELECT FROM rowship.conflict_entry o WHERE (o.table_id, o.key) = (e.table_id, e.key) AND o.is_head AND o.conflict_id <> e.conflict_id
            AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = o.conflict_id) OFFSET 0)
      """;

  private final Connection connection;

  /** {@code nextCursor} is null if no matching conflict follows. */
  public record IdPage(List<String> conflictIds, @Nullable String nextCursor) {}

  /** {@code skippedCount} conflicts are unchanged, and need an individual review. */
  public record Batch(
      ConflictResolver.Result result, long skippedCount, @Nullable String nextCursor) {}

  public BulkResolver(Connection connection) {
    this.connection = connection;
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

  public Batch resolveBatch(Conflict.Filter filter, @Nullable Long afterId, Keep keep)
      throws SQLException {
    IdPage page = findIds(filter, afterId);
    List<Long> ids = page.conflictIds().stream().map(Long::valueOf).toList();
    ConflictResolver resolver = new ConflictResolver(connection);
    ConflictResolver.Result result =
        keep == Keep.WINNER
            ? resolver.resolveIds(ids, keep)
            : resolver.replaceWinners(readReplaceableWinners(ids));
    return new Batch(
        result, ids.size() - result.resolvedCount() - result.failedCount(), page.nextCursor());
  }

  private Map<Long, String> readReplaceableWinners(List<Long> ids) throws SQLException {
    Map<Long, String> winningChangesById = new HashMap<>();
    Sql.forEachRow(
        connection,
        REPLACEABLE_WINNERS,
        row -> winningChangesById.put(row.getLong(1), row.getString(2)),
        (Object) Longs.toArray(ids));
    return winningChangesById;
  }
}

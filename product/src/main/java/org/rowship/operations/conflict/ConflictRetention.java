package org.rowship.operations.conflict;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.SetAsideMarkers;

/**
 * Deletes conflicts some time after they were resolved. The resolution stays, so a conflict that a
 * snapshot transfer brings back is still resolved, and is deleted again.
 */
public final class ConflictRetention {
  /**
   * A head stays if its row is protected, because a snapshot transfer relies on a winner's version
   * being the row's highest. The expired resolutions drive the join, so the log is never scanned.
   *
   * <p>Superseded losers differ between offices, so no resolution at another office names them.
   * They expire with their row's last head. A withdrawn duplicate, which has the time epoch, takes
   * none along.
   */
  private static final String DELETE =
      """
      WITH expired AS NOT MATERIALIZED (
        SELECT * FROM rowship.resolution WHERE resolved_at < now() - (SELECT resolved_conflict_age FROM rowship.retention)),
      deleted AS (
        DELETE FROM rowship.conflict_entry WHERE ctid = ANY (ARRAY(
          SELECT e.ctid FROM expired r, LATERAL (
            SELECT ctid FROM rowship.conflict_entry
            WHERE conflict_id = r.conflict_id AND (NOT is_head OR (is_reported AND token_holder = 0))
            FOR UPDATE SKIP LOCKED) e
          LIMIT 100000))
        RETURNING conflict_id, table_id, key, is_head)
      DELETE FROM rowship.conflict_entry WHERE ctid = ANY (ARRAY(
        SELECT s.ctid FROM deleted d, LATERAL (
          SELECT ctid FROM rowship.conflict_entry s WHERE (s.table_id, s.key) = (d.table_id, d.key) AND NOT s.is_head
            AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = s.conflict_id OFFSET 0)
            AND EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = d.conflict_id AND r.resolved_at <> 'epoch' OFFSET 0)
            AND NOT EXISTS (SELECT FROM rowship.conflict_entry h WHERE (h.table_id, h.key) = (d.table_id, d.key) AND h.is_head
              AND NOT EXISTS (SELECT FROM expired r WHERE r.conflict_id = h.conflict_id OFFSET 0) OFFSET 0)
          FOR UPDATE SKIP LOCKED) s
        WHERE d.is_head))
      """;

  /** Only the stamp of a protected row's head must stay. Comparisons omit resolved losers. */
  private static final String CLEAR_PROTECTED_VALUES =
      """
      UPDATE rowship.conflict_entry SET row_values = NULL, losing_row = '{}', exact_values = NULL, merge_error = NULL WHERE ctid = ANY (ARRAY(
        SELECT e.ctid FROM rowship.resolution r, LATERAL (
          SELECT ctid FROM rowship.conflict_entry
          WHERE conflict_id = r.conflict_id AND is_head AND is_reported AND token_holder <> 0 AND row_values IS NOT NULL
          FOR UPDATE SKIP LOCKED) e
        WHERE r.resolved_at < now() - (SELECT resolved_conflict_age FROM rowship.retention) LIMIT 100000))
      """;

  /** An open violation describes the rows as they are, so it stays until they change. */
  private static final String DELETE_VIOLATIONS =
      """
      DELETE FROM rowship.violation v USING rowship.resolution r
      WHERE r.conflict_id = v.conflict_id AND NOT v.is_head
        AND r.resolved_at < now() - (SELECT resolved_conflict_age FROM rowship.retention)
      """;

  /**
   * The head office deletes for all. Of concurrent resolutions, the one that is in the table stays
   * on record. A set-aside marker stays while its conflict is open.
   */
  private static final String DELETE_REPLACED_ROWS =
      """
      WITH deleted AS (
        DELETE FROM rowship.replaced_row WHERE conflict_id = ANY (ARRAY(
          SELECT conflict_id FROM rowship.replaced_row p
          WHERE EXISTS (SELECT FROM rowship.office WHERE id = rowship.get_office_id() AND parent_id = 0)
          GROUP BY conflict_id HAVING max(resolved_at) < now() - (SELECT resolved_conflict_age FROM rowship.retention)
            AND (min(row_index) > %s OR NOT EXISTS (SELECT FROM rowship.conflict_entry e WHERE e.conflict_id = p.conflict_id AND e.is_head
              AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id OFFSET 0) OFFSET 0))
          LIMIT 100000))
        RETURNING conflict_id, resolver_origin, row_index, keep, resolved_by, result_epoch, result_version, result_edited_at)
      UPDATE rowship.resolution r SET keep = d.keep, resolved_by = d.resolved_by
      FROM (SELECT DISTINCT ON (conflict_id) * FROM deleted WHERE row_index = 0 AND result_epoch >= 0
        ORDER BY conflict_id, result_epoch DESC, result_version DESC, result_edited_at DESC, resolver_origin DESC) d
      WHERE r.conflict_id = d.conflict_id AND r.keep <> d.keep
      """
          .formatted(SetAsideMarkers.ROW_INDEX);

  private ConflictRetention() {}

  public static void deleteResolvedConflicts(Connection connection) throws SQLException {
    Sql.update(connection, DELETE);
    Sql.update(connection, CLEAR_PROTECTED_VALUES);
    Sql.update(connection, DELETE_VIOLATIONS);
    Sql.update(connection, DELETE_REPLACED_ROWS);
  }
}

package org.rowship.operations.conflict;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/**
 * Deletes conflicts some time after they were resolved. The resolution stays, so a conflict that a
 * snapshot transfer brings back is still resolved, and is deleted again.
 */
public final class ConflictRetention {
  /**
   * A head stays if its row is protected, because a snapshot transfer relies on a winner's version
   * being the row's highest. The expired resolutions drive the join, so the log is never scanned.
   */
  private static final String DELETE =
      """
      DELETE FROM rowship.conflict_entry WHERE ctid = ANY (ARRAY(
        SELECT e.ctid FROM rowship.resolution r, LATERAL (
          SELECT ctid FROM rowship.conflict_entry
          WHERE conflict_id = r.conflict_id AND (NOT is_head OR (is_reported AND token_holder = 0))
          FOR UPDATE SKIP LOCKED) e
        WHERE r.resolved_at < now() - (SELECT resolved_conflict_age FROM rowship.retention)
        LIMIT 100000))
      """;

  /** An open violation describes the rows as they are, so it stays until they change. */
  private static final String DELETE_VIOLATIONS =
      """
      DELETE FROM rowship.violation v USING rowship.resolution r
      WHERE r.conflict_id = v.conflict_id AND NOT v.is_head
        AND r.resolved_at < now() - (SELECT resolved_conflict_age FROM rowship.retention)
      """;

  private ConflictRetention() {}

  public static void deleteResolvedConflicts(Connection connection) throws SQLException {
    Sql.update(connection, DELETE);
    Sql.update(connection, DELETE_VIOLATIONS);
  }
}

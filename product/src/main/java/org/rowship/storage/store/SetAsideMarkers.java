package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;

/**
 * Tells every office which losers were set aside. A marker is a row of {@code rowship.replaced_row}
 * with a {@code row_index} that no view and no earlier format reads.
 */
public final class SetAsideMarkers {
  public static final int ROW_INDEX = Integer.MIN_VALUE;

  private SetAsideMarkers() {}

  /** Returns the SQL condition that the conflict with the ID {@code conflictIdSql} has a marker. */
  public static String getCondition(String conflictIdSql) {
    return "EXISTS (SELECT FROM rowship.replaced_row m WHERE m.conflict_id = %s AND m.row_index = %s OFFSET 0)"
        .formatted(conflictIdSql, ROW_INDEX);
  }

  /**
   * Returns the SQL condition that the losing delete {@code e} has only set another loser aside, at
   * an office without an earlier version of the row. It is no application's edit.
   */
  public static String getRemovalCondition() {
    return """
        EXISTS (SELECT FROM rowship.conflict_entry s WHERE (s.table_id, s.key) = (e.table_id, e.key) AND s.is_head
          AND s.edited_at = e.edited_at - interval '1 microsecond' AND %s OFFSET 0)"""
        .formatted(getCondition("s.conflict_id"));
  }

  /** Marks {@code rejected} by an ordinary write, which an office without its first copy omits. */
  public static void insertMarkers(Connection connection, List<Change> rejected)
      throws SQLException {
    ChangeRelation relation =
        new ChangeRelation(rejected)
            .withRowKey()
            .withNumber(
                "conflict_id",
                WireType.INT8,
                change -> ConflictStore.computeConflictId(change.key(), change.id()));
    Sql.update(
        connection,
        """
        INSERT INTO rowship.replaced_row (
          conflict_id, resolver_origin, row_index, table_id, result_epoch, result_version, result_edited_at, resolved_by, keep)
        SELECT DISTINCT u.conflict_id, rowship.get_origin(), %s, u.table_id, 0, 0, now(), 'rowship', 'winner' FROM %s
        WHERE (SELECT has_rows FROM rowship.local_state) AND NOT EXISTS (
          SELECT FROM rowship.stored_replaced_row m WHERE m.conflict_id = u.conflict_id AND m.row_index = %1$s OFFSET 0)
        """
            .formatted(ROW_INDEX, relation.toSql()),
        relation.getParameters());
  }
}

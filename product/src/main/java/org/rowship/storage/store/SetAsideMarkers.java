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

  /** The index between them is that of {@code rowship.get_acceptance_index}. */
  private static final int REPLACEMENT_ROW_INDEX = ROW_INDEX + 2;

  /** A replacement has no change ID when it is marked, so its key and its time identify it. */
  private static final String REPLACEMENT_ID =
      "('x' || left(md5(%1$s.key || timestamptz_send(%1$s.edited_at)), 16))::bit(64)::bigint";

  private SetAsideMarkers() {}

  /**
   * Returns the SQL condition that the loser {@code e} is a replacement which only repeats what the
   * rejected change had overwritten. It is no application's edit.
   */
  public static String getReplacementCondition() {
    return "EXISTS (SELECT FROM rowship.replaced_row m WHERE (m.conflict_id, m.row_index) = (%s, %s) AND (m.table_id, m.resolver_origin >> 48) = (e.table_id, e.origin >> 48) OFFSET 0)"
        .formatted(REPLACEMENT_ID.formatted("e"), REPLACEMENT_ROW_INDEX);
  }

  /** Marks the replacements for {@link #getReplacementCondition}, like {@link #insertMarkers}. */
  public static void markReplacements(Connection connection, List<Change> replacements)
      throws SQLException {
    insertRows(
        connection,
        new ChangeRelation(replacements).withRowKey().withStamp(),
        REPLACEMENT_ID.formatted("u"),
        REPLACEMENT_ROW_INDEX,
        "m.resolver_origin = rowship.get_origin()");
  }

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
    insertRows(connection, relation, "u.conflict_id", ROW_INDEX, "true");
  }

  /**
   * Skips a row if a marker {@code m} with its ID and {@code rowIndex} meets {@code
   * duplicateCondition}.
   */
  private static void insertRows(
      Connection connection,
      ChangeRelation relation,
      String idSql,
      int rowIndex,
      String duplicateCondition)
      throws SQLException {
    Sql.update(
        connection,
        """
        INSERT INTO rowship.replaced_row (
          conflict_id, resolver_origin, row_index, table_id, result_epoch, result_version, result_edited_at, resolved_by, keep)
        SELECT DISTINCT %3$s, rowship.get_origin(), %1$s, u.table_id, 0, 0, now(), 'rowship', 'winner' FROM %2$s
        WHERE (SELECT has_rows FROM rowship.local_state) AND NOT EXISTS (
          SELECT FROM rowship.stored_replaced_row m WHERE m.conflict_id = %3$s AND m.row_index = %1$s AND %4$s OFFSET 0)
        """
            .formatted(rowIndex, relation.toSql(), idSql, duplicateCondition),
        relation.getParameters());
  }
}

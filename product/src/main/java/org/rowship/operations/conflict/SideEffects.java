package org.rowship.operations.conflict;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;

/**
 * The rows that cascades and triggers have changed while a transaction kept losers, apart from the
 * conflicts' own rows.
 *
 * @param replacedRowCount of replicated tables. {@code other_replaced_rows} keeps these rows
 * @param isDestructive whether a replicated row is gone, or a delete has changed any other row
 */
record SideEffects(long replacedRowCount, boolean isDestructive) {
  /** No log has the rows of local tables. The counts do not decrease within a transaction. */
  private static final String LOCAL_CHANGE_COUNT =
      """
      SELECT coalesce(sum(n_tup_upd + n_tup_del), 0) FROM pg_catalog.pg_stat_xact_user_tables
      WHERE n_tup_upd + n_tup_del > 0 AND schemaname !~ '^(rowship(_|$)|pg_temp_)'
        AND NOT EXISTS (SELECT FROM rowship.replicated_table WHERE relation IN (relid, pg_catalog.pg_partition_root(relid)))
      """;

  /** Keeping a losing delete or an evicted row deletes the winner. */
  private static final String EFFECTS =
      """
      SELECT coalesce(sum(r.row_count), 0), coalesce(bool_or(r.has_removal OR c.deletes_winner AND (r.row_count > 0 OR ?)), false)
      FROM unnest(?::bigint[]) id, LATERAL (
          SELECT losing_row IS NULL OR colliders IS NOT NULL FROM rowship.conflict_log WHERE conflict_id = id LIMIT 1) c (deletes_winner),
        LATERAL (
          SELECT count(*), bool_or(rowship.get_stamped_row(t.relation, (
            SELECT jsonb_object_agg(name, p.row_values -> name) FROM unnest(rowship.get_key_columns(t.relation)) name)) IS NULL)
          FROM rowship.replaced_row_log p JOIN rowship.replicated_table t USING (table_id)
          WHERE p.conflict_id = id AND p.resolver_origin = rowship.get_origin() AND p.row_index > 0 AND p.resolved_at = now()) r (row_count, has_removal)
      """;

  /**
   * Runs {@code resolution} and the deferred triggers that it queues, in the caller's transaction.
   */
  static SideEffects measureEffects(
      Connection connection, List<Long> conflictIds, Sql.Action resolution) throws SQLException {
    long earlierCount = Sql.queryLong(connection, LOCAL_CHANGE_COUNT);
    resolution.run();
    Sql.execute(
        connection,
        "SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL search_path = pg_catalog, pg_temp; SET LOCAL ROLE NONE");
    boolean hasLocalChanges = Sql.queryLong(connection, LOCAL_CHANGE_COUNT) > earlierCount;
    return Sql.query(
            connection,
            EFFECTS,
            row -> new SideEffects(row.getLong(1), row.getBoolean(2)),
            hasLocalChanges,
            Longs.toArray(conflictIds))
        .get(0);
  }
}

package org.rowship.replication.capture;

/**
 * Orders the outbox's transactions without a replication slot. The database sorts, because a
 * backlog can exceed the heap.
 *
 * <p>The order of last writes respects every row dependency and needs no clock, but is not the
 * commit order. So it is split into runs, and each run is sorted by commit timestamp. A new run
 * starts only where a timestamp is missing or proves that the clock stepped back. A step can leave
 * no proof, so transactions on whose order the two disagree must become visible together.
 */
public final class OutboxOrder {
  /**
   * A row that was restored from a dump has a new xmin, and its transaction_id may belong to
   * another server. Otherwise xmin is transaction_id or a subtransaction with the same timestamp.
   */
  private static final String CHANGES =
      """
      SELECT origin, counter, base_origin, base_counter, transaction_id, write_lsn, edited_at,
        CASE WHEN pg_xact_commit_timestamp(row_xmin) = pg_xact_commit_timestamp(transaction_id::xid)
          THEN pg_xact_commit_timestamp(row_xmin) END AS committed_at
      FROM rowship.outbox WHERE table_id <> 0 AND %s
      """;

  /**
   * edited_at is read before write_lsn. So with a monotonic clock, no transaction commits before
   * the edited_at of an earlier write. LSNs are comparable only within an origin.
   */
  private static final String TRANSACTIONS =
      """
      WITH change AS (%s),
      transaction AS (
        SELECT c.origin, c.transaction_id, max(c.counter) AS last_counter, max(c.write_lsn) AS last_lsn,
          min(min(c.counter)) OVER (PARTITION BY c.origin) AS first_origin_counter, max(c.edited_at) AS edited_at,
          max(c.committed_at) AS committed_at, max(base.committed_at) AS base_committed_at
        FROM change c LEFT JOIN change base ON (base.origin, base.counter) = (c.base_origin, c.base_counter)
        GROUP BY c.origin, c.transaction_id),
      numbered AS (
        SELECT *, row_number() OVER w AS write_index, committed_at < max(edited_at) OVER w AS is_clock_behind
        FROM transaction WINDOW w AS (ORDER BY origin = rowship.get_origin(), first_origin_counter, last_lsn, last_counter)),
      marked AS (
        SELECT *, committed_at IS NULL OR lag(committed_at) OVER w IS NULL OR committed_at < base_committed_at
          OR is_clock_behind AND (NOT lag(is_clock_behind) OVER w OR committed_at < lag(edited_at) OVER w) AS is_run_start
        FROM numbered WINDOW w AS (ORDER BY write_index))
      SELECT origin, transaction_id, last_counter, committed_at, write_index,
        count(*) FILTER (WHERE is_run_start) OVER (ORDER BY write_index) AS run_index
      FROM marked
      """;

  /** Sorts the result of {@link #getTransactionQuery}. */
  public static final String SORT_KEY = "run_index, committed_at, write_index";

  private OutboxOrder() {}

  /** Selects each transaction of {@code changeQuery}, which has the columns of CHANGES. */
  public static String getTransactionQuery(String changeQuery) {
    return TRANSACTIONS.formatted(changeQuery);
  }

  /**
   * Selects, in order, each outbox row that meets {@code condition}, followed by the last counter
   * of its transaction, and by whether that must become visible with the next one of its origin.
   */
  static String getRowQuery(String condition) {
    return """
        SELECT record_send(o) || int8send(last_counter) || boolsend(joins_next)
        FROM rowship.outbox o JOIN (
          SELECT *, min(run_index) OVER w < max(run_index) OVER w OR max(write_index) OVER sorted > row_number() OVER sorted AS joins_next
          FROM (%1$s) t WINDOW w AS (PARTITION BY origin), sorted AS (ORDER BY %2$s)
        ) t USING (origin, transaction_id)
        WHERE table_id <> 0 ORDER BY %2$s, counter
        """
        .formatted(getTransactionQuery(CHANGES.formatted(condition)), SORT_KEY);
  }
}

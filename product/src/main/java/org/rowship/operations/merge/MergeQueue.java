package org.rowship.operations.merge;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.conflict.MergeRule;
import org.rowship.core.conflict.SetAsideRule;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableInstaller;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.RevokedRows;
import org.rowship.storage.store.SetAsideMarkers;

/** The open losers that the merger has not examined. */
record MergeQueue(Connection connection) {
  private static final int PAGE_SIZE = 1000;
  private static final int PAGE_BYTES = 4 << 20;
  private static final String IS_UNEXAMINED = "is_head AND is_reported AND NOT is_examined";
  private static final String IS_RESOLVED =
      "EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id OFFSET 0)";

  /**
   * Version 0 is an adopted row or a retired office's late change. An evicted winner is no delete.
   * The merge of a loser that was set aside would be rejected again. Format 2 writes no marker, but
   * a winner 2 microseconds after the loser is from {@link SetAsideRule}. A former head office is
   * retired before its losers are merged, so only its late changes are excluded.
   *
   * <p>Two deletes are redundant unless they come from different key changes. So is a token
   * transfer that repeats the edit in the table, or one that a revocation has repeated, and the
   * replacement of a rejected change.
   *
   * <p>Two equal inserts can be two upserts that each add to a value. They are redundant only if
   * the table has no value column, both rows predate its replication, or the loser is an adopted
   * row.
   */
  private static final String PAGE =
      """
      SELECT e.conflict_id, e.key, %1$s,
        CASE WHEN e.token_holder NOT IN (0, e.origin >> 48) AND %15$s OR %16$s THEN true
          WHEN e.row_values IS NULL THEN w._version IS NULL AND NOT EXISTS (
            SELECT FROM rowship.violation v WHERE (v.cause, v.table_id, v.key) = ('eviction', e.table_id, e.key) AND v.is_head OFFSET 0)
            AND e.new_key IS NOT DISTINCT FROM (SELECT d.new_key FROM %12$s d WHERE d.compact_key = %13$s) AND e.new_key IS DISTINCT FROM '[]'
            OR %14$s
          WHEN e.token_holder NOT IN (0, e.origin >> 48) AND e.edited_at = w._edited_at THEN w.is_equal
          ELSE w.is_equal AND greatest(w._version, e.version) <= 1 AND (%9$s OR %10$s AND %11$s OR e.version = 0 AND NOT o.is_retired) END,
        e.row_values IS NOT NULL AND w._version IS NOT NULL,
        e.version = 0 OR w._token_holder <> 0 OR w._edited_at = e.edited_at + interval '2 microseconds'
          OR o.is_retired AND e.origin >> 48 NOT IN (SELECT office_id FROM rowship.office_move WHERE old_parent_id = 0 AND new_parent_id <> 0)
          OR %8$s OR %16$s,
        EXISTS (SELECT FROM rowship.missing_base m WHERE (m.table_id, m.key) = (e.table_id, e.key) AND m.sequence_number > ? OFFSET 0)
      FROM (SELECT *, sum(length(row_values)) OVER (ORDER BY key, conflict_id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS preceding_bytes
          FROM (SELECT * FROM rowship.conflict_entry WHERE %2$s AND table_id = ? AND (key, conflict_id) > (?, ?)
              AND NOT EXISTS (SELECT FROM rowship.earlier_shape s WHERE s.shape_id = ?)
            ORDER BY key, conflict_id LIMIT %3$s) e) e
        CROSS JOIN LATERAL (SELECT e.origin >> 48 IN (SELECT id FROM rowship.office WHERE retired)) o (is_retired)
        LEFT JOIN LATERAL (SELECT t._version, t._token_holder, t._edited_at,
            CASE WHEN greatest(t._version, e.version) <= 1 OR t._edited_at = e.edited_at THEN %5$s = e.row_values END AS is_equal
          FROM %6$s t WHERE %7$s OFFSET 0) w ON true
      WHERE coalesce(e.preceding_bytes, 0) < %4$s ORDER BY e.key, e.conflict_id
      """;

  /** {@code key} is the image of the row's key. */
  record Candidate(long conflictId, byte[] key, boolean isResolved, MergeRule rule) {}

  @FunctionalInterface
  interface Query<T> {
    T run(MergeQueue queue) throws SQLException;
  }

  /**
   * Runs {@code query} in a transaction with index scans, since a catch-up outdates the log's
   * statistics.
   */
  static <T> T call(ConnectionPool pool, Query<T> query) throws SQLException {
    return pool.call(
        connection -> {
          connection.setAutoCommit(false);
          Sql.execute(
              connection,
              "SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; SET LOCAL enable_sort = off");
          T result = query.run(new MergeQueue(connection));
          connection.commit();
          return result;
        });
  }

  static OffsetDateTime readTime(Connection connection) throws SQLException {
    return Sql.queryOne(connection, "SELECT now()", row -> row.getObject(1, OffsetDateTime.class));
  }

  /** Returns the lowest table ID above {@code tableId} that has a candidate, or 0. */
  int findNextTableId(int tableId) throws SQLException {
    return Sql.queryInt(
        connection,
        "SELECT (SELECT table_id FROM rowship.conflict_entry WHERE table_id > ? AND "
            + IS_UNEXAMINED
            + " ORDER BY table_id, key, conflict_id LIMIT 1)",
        tableId);
  }

  /**
   * Returns the next candidates in key order. Missing bases up to {@code destroyedSequenceNumber}
   * are ignored. There are none if a migration has outdated {@code table}, since equal rows would
   * differ.
   */
  List<Candidate> readPage(Table table, @Nullable Candidate after, long destroyedSequenceNumber)
      throws SQLException {
    TombstoneTable tombstones = new TombstoneTable(table.schemaVersion());
    String keyMatch =
        Sql.queryString(
            connection, "SELECT rowship.get_key_match(?::regclass, 'e.row_key')", table.name());
    return Sql.query(
        connection,
        PAGE.formatted(
            IS_RESOLVED,
            IS_UNEXAMINED,
            PAGE_SIZE,
            PAGE_BYTES,
            table.schemaVersion().getValuesImage("t"),
            table.name(),
            keyMatch,
            SetAsideMarkers.getCondition("e.conflict_id"),
            table.schemaVersion().valueColumns().isEmpty(),
            TableInstaller.getAddedRowCondition("e.edited_at"),
            TableInstaller.getAddedRowCondition("w._edited_at"),
            tombstones.getName(),
            tombstones.compactImage("e.key"),
            SetAsideMarkers.getRemovalCondition(),
            RevokedRows.getCondition(),
            SetAsideMarkers.getReplacementCondition()),
        row ->
            new Candidate(
                row.getLong(1),
                row.getBytes(2),
                row.getBoolean(3),
                new MergeRule(
                    row.getBoolean(4), row.getBoolean(5), row.getBoolean(6), row.getBoolean(7))),
        destroyedSequenceNumber,
        table.id(),
        after == null ? new byte[0] : after.key(),
        after == null ? -1 : after.conflictId(),
        table.schemaVersion().id());
  }

  /**
   * Returns whether a loser that was logged by {@code time} is unexamined. One from before a
   * backward clock step counts.
   */
  boolean hasCandidatesBefore(OffsetDateTime time) throws SQLException {
    return !Sql.query(
            connection,
            "SELECT FROM rowship.conflict_entry WHERE "
                + IS_UNEXAMINED
                + " AND detected_at NOT BETWEEN ? AND clock_timestamp() ORDER BY table_id, key, conflict_id LIMIT 1",
            row -> true,
            time)
        .isEmpty();
  }

  int keepWinners(List<Long> conflictIds) throws SQLException {
    return conflictIds.isEmpty()
        ? 0
        : Sql.update(
            connection,
            "INSERT INTO rowship.resolution (conflict_id, keep, resolved_by) SELECT unnest(?), 'winner', 'rowship' ON CONFLICT DO NOTHING",
            (Object) Longs.toArray(conflictIds));
  }

  /**
   * Each value of {@code errorsById} says why that loser stays open, or is empty. Returns the
   * number marked.
   */
  int markExamined(Map<Long, String> errorsById) throws SQLException {
    return Sql.update(
        connection,
        """
        UPDATE rowship.conflict_entry SET is_examined = true, merge_error = nullif((SELECT ?::jsonb) ->> conflict_id::text, '')
        WHERE ctid = ANY (ARRAY(SELECT ctid FROM rowship.conflict_entry WHERE conflict_id = ANY (?) FOR NO KEY UPDATE SKIP LOCKED))
        """,
        Json.encodeText(errorsById),
        Longs.toArray(errorsById.keySet()));
  }

  /** For a table whose conflicts are not shown. */
  int markTableExamined(int tableId) throws SQLException {
    return Sql.update(
        connection,
        "UPDATE rowship.conflict_entry SET is_examined = true WHERE table_id = ? AND "
            + IS_UNEXAMINED,
        tableId);
  }

  /** Queues the open losers of each table whose merge function was created, changed or dropped. */
  void recordFunctions(Collection<MergeFunction> functions) throws SQLException {
    Map<Integer, String> fingerprints =
        functions.stream()
            .collect(Collectors.toMap(MergeFunction::tableId, MergeFunction::fingerprint));
    Map<Integer, String> recorded = new HashMap<>();
    Sql.forEachRow(
        connection,
        "TABLE rowship.merge_function",
        row -> recorded.put(row.getInt(1), row.getString(2)));
    for (int tableId : Sets.union(fingerprints.keySet(), recorded.keySet())) {
      String fingerprint = fingerprints.getOrDefault(tableId, "");
      if (!fingerprint.equals(recorded.get(tableId))) {
        Sql.update(
            connection,
            """
            WITH recorded AS (INSERT INTO rowship.merge_function VALUES (?, ?) ON CONFLICT (table_id) DO UPDATE SET fingerprint = excluded.fingerprint)
            UPDATE rowship.conflict_entry e SET is_examined = false, merge_error = NULL
            WHERE table_id = ? AND is_head AND is_examined AND NOT %s
            """
                .formatted(IS_RESOLVED),
            tableId,
            fingerprint,
            tableId);
      }
    }
  }
}

package org.rowship.operations.conflict;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;

/** Reads the conflict log with the agent's role. */
public final class ConflictReader {
  public static final int MAX_PAGE_SIZE = 10_000;

  /**
   * The text forms of the winner that the resolution of {@code x} found. After a token transfer
   * they belong to the moved entry, and an evicted winner has them in its own entry.
   */
  private static final String RESOLVED_TEXT_FORMS =
      """
      WITH eviction AS (SELECT * FROM rowship.violation v WHERE (v.cause, v.table_id, v.key) = ('eviction', e.table_id, e.key_image))
      SELECT p.text_forms FROM rowship.replaced_row_log p
      WHERE p.conflict_id = ANY (x.conflict_id || ARRAY(SELECT conflict_id FROM eviction)) AND p.text_forms IS NOT NULL
        AND (p.resolver_origin, p.row_index, p.origin, p.edited_at) = (x.resolver_origin, 0, x.resolved_winning_origin, x.resolved_winning_edited_at)
      UNION ALL
      SELECT exact_values::jsonb FROM eviction v WHERE (v.origin, v.edited_at, v.losing_row::jsonb) = (x.resolved_winning_origin, x.resolved_winning_edited_at, x.resolved_winning_row)
      LIMIT 1
      """;

  private static final String COMPARISON =
      """
      SELECT winner IS NOT NULL, losing_row IS NOT NULL, resolved_winning_row IS NOT NULL, key, is_different,
        rowship.truncate_text(winning, share),
        rowship.truncate_text(losing, share), absent_side, %s
      FROM (SELECT *, nullif(coalesce(resolved_winning_row, winning_row), 'null') AS winner,
          (SELECT CASE WHEN x.resolved_winning_row IS NULL THEN rowship.get_text_row(relation, winning_key)
              WHEN x.resolver_origin IS NULL THEN losing_texts ELSE (%s) END
            FROM rowship.conflict_detail x WHERE x.conflict_id = c.conflict_id LIMIT 1) AS winning_texts
        FROM %s, LATERAL (SELECT table_id, key, exact_values FROM rowship.conflict_log x WHERE x.conflict_id = c.conflict_id LIMIT 1) e (table_id, key_image, losing_texts)
        WHERE conflict_id = ? LIMIT 1) c
      LEFT JOIN LATERAL (SELECT key, a.attnum, winning, losing,
          CASE WHEN winner IS NOT NULL AND w.value IS NULL THEN 'winning' WHEN losing_row IS NOT NULL AND l.value IS NULL THEN 'losing' END,
          coalesce(CASE WHEN resolved_winning_row IS NULL THEN key = ANY (differing_columns::text[]) END,
            w.value::text IS DISTINCT FROM l.value::text OR winning IS DISTINCT FROM losing),
          least(? / (2 * count(*) OVER ()), 2147483647)::int
        FROM jsonb_each(winner) w FULL JOIN jsonb_each(losing_row) l USING (key)
        LEFT JOIN pg_attribute a ON a.attrelid = table_name::regclass AND a.attname = key,
          LATERAL (SELECT a.atttypid IN ('json'::regtype, 'jsonb'::regtype)) j (is_json),
          LATERAL (SELECT
            CASE WHEN jsonb_exists(winning_texts, key) AND (jsonb_exists(losing_texts, key) OR is_json OR jsonb_typeof(w.value) NOT IN ('string', 'boolean'))
              THEN winning_texts ->> key WHEN is_json THEN nullif(w.value, 'null')::text ELSE w.value #>> '{}' END,
            CASE WHEN jsonb_exists(losing_texts, key) AND (winning_texts IS NOT NULL OR is_json OR (jsonb_typeof(w.value) IN ('array', 'object')) IS NOT TRUE)
              THEN losing_texts ->> key ELSE l.value #>> '{}' END) shown (winning, losing)
        WHERE coalesce(a.attgenerated, '') = '') compared (key, attnum, winning, losing, absent_side, is_different, share) ON true
      ORDER BY attnum, key
      """
          .formatted(Conflict.COLUMNS, RESOLVED_TEXT_FORMS, Conflict.SOURCE);

  private final Connection connection;

  public ConflictReader(Connection connection) {
    this.connection = connection;
  }

  /** Has an entry for each of the application's replicated tables. */
  public Map<String, Long> countByTable(Conflict.Filter filter) throws SQLException {
    Map<String, Long> counts = new TreeMap<>();
    Sql.forEachRow(
        connection,
        "SELECT relation::text, n.count FROM %s LEFT JOIN (SELECT table_id, count(*) %s GROUP BY 1) n USING (table_id)"
            .formatted(
                ConflictQuery.APPLICATION_TABLES,
                ConflictQuery.createFromClause(connection, filter, null)),
        row -> counts.put(row.getString(1), row.getLong(2)));
    return counts;
  }

  public List<String> listTables() throws SQLException {
    return Sql.queryStrings(
        connection,
        "SELECT relation::text FROM " + ConflictQuery.APPLICATION_TABLES + " ORDER BY 1");
  }

  public Conflict.Page readPage(Conflict.Filter filter, @Nullable Long afterId, int size)
      throws SQLException {
    if (size < 1 || size > MAX_PAGE_SIZE) {
      throw new IllegalArgumentException(
          "the page size is " + size + ", expected 1 to " + MAX_PAGE_SIZE);
    }
    List<Long> ids = findIds(filter, afterId, size + 1);
    return ids.size() > size
        ? new Conflict.Page(readConflicts(ids.subList(0, size)), ids.get(size - 1).toString())
        : new Conflict.Page(readConflicts(ids), null);
  }

  /** Unlike {@link #readPage}, it reads all matching entries of the log. */
  public List<Conflict> readSorted(
      Conflict.Filter filter, Conflict.Order order, long offset, int limit) throws SQLException {
    return readConflicts(
        Sql.queryLongs(
            connection,
            "SELECT conflict_id %s %s OFFSET %s LIMIT %s"
                .formatted(
                    ConflictQuery.createFromClause(connection, filter, null),
                    ConflictQuery.createOrderClause(filter, order),
                    offset,
                    limit)));
  }

  /**
   * Returns the further colliders and cascades of a resolution, and what concurrent ones replaced.
   * The first 1,000 share 2 million characters, and a last entry counts the others.
   */
  public List<Conflict.ReplacedRow> readOtherReplacedRows(long conflictId) throws SQLException {
    return Sql.query(
        connection,
        """
        SELECT CASE WHEN n > 1000 THEN '...' ELSE table_name END,
          CASE WHEN n > 1000 THEN (row_count - 1000) || ' more rows in rowship.conflict.other_replaced_rows'
            ELSE rowship.truncate_text(row_text, share) END
        FROM (SELECT r ->> 'table', (r -> 'row')::text, row_number() OVER (), count(*) OVER (), (2000000 / least(count(*) OVER (), 1000))::int
          FROM rowship.conflict, jsonb_array_elements(other_replaced_rows) r WHERE conflict_id = ? AND r -> 'row' <> 'null') replaced (table_name, row_text, n, row_count, share)
        LIMIT 1001
        """,
        row -> new Conflict.ReplacedRow(row.getString(1), row.getString(2)),
        conflictId);
  }

  /**
   * Each value is truncated to an equal share of {@code maxLength} characters, and then ends with
   * its full length. The columns are compared in full.
   */
  public Conflict.Comparison readComparison(long conflictId, long maxLength) throws SQLException {
    List<Conflict.Column> columns = new ArrayList<>();
    Map<String, String> absentSidesByColumn = new TreeMap<>();
    return Sql.queryFirst(
            connection,
            COMPARISON,
            row -> {
              if (row.getString(4) != null) {
                columns.add(
                    new Conflict.Column(
                        row.getString(4), row.getString(6), row.getString(7), row.getBoolean(5)));
              }
              if (row.getString(8) != null) {
                absentSidesByColumn.put(row.getString(4), row.getString(8));
              }
              return new Conflict.Comparison(
                  Conflict.read(row),
                  row.getBoolean(1),
                  row.getBoolean(2),
                  row.getBoolean(3),
                  columns,
                  absentSidesByColumn);
            },
            conflictId,
            maxLength)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "conflict " + conflictId + " does not exist at this office"));
  }

  List<Long> findIds(Conflict.Filter filter, @Nullable Long afterId, int limit)
      throws SQLException {
    return Sql.queryLongs(
        connection,
        "SELECT conflict_id "
            + ConflictQuery.createFromClause(connection, filter, afterId)
            + " ORDER BY conflict_id LIMIT "
            + limit);
  }

  private List<Conflict> readConflicts(List<Long> ids) throws SQLException {
    long[] idArray = Longs.toArray(ids);
    return Sql.query(
        connection,
        "SELECT %s FROM %s WHERE conflict_id = ANY (?) ORDER BY array_position(?, conflict_id)"
            .formatted(Conflict.COLUMNS, Conflict.SOURCE),
        Conflict::read,
        idArray,
        idArray);
  }
}

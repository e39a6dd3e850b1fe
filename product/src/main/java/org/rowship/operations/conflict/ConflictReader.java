package org.rowship.operations.conflict;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;

/** Reads the conflict log with the agent's role. */
public final class ConflictReader {
  public static final int MAX_PAGE_SIZE = 10_000;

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
   */
  public List<Conflict.ReplacedRow> readOtherReplacedRows(long conflictId) throws SQLException {
    return Sql.query(
        connection,
        "SELECT r ->> 'table', r -> 'row' FROM rowship.conflict, jsonb_array_elements(other_replaced_rows) r WHERE conflict_id = ? AND r -> 'row' <> 'null'",
        row -> new Conflict.ReplacedRow(row.getString(1), row.getString(2)),
        conflictId);
  }

  public Conflict.Comparison readComparison(long conflictId) throws SQLException {
    record Rows(
        Conflict conflict,
        @Nullable String winner,
        @Nullable String loser,
        boolean isHistorical,
        @Nullable String differingColumns) {}
    Rows rows =
        Sql.queryFirst(
                connection,
                "SELECT nullif(coalesce(resolved_winning_row, winning_row), 'null'), losing_row, resolved_winning_row IS NOT NULL,"
                    + " CASE WHEN resolved_winning_row IS NULL THEN differing_columns::text END, "
                    + Conflict.COLUMNS
                    + " FROM "
                    + Conflict.SOURCE
                    + " WHERE conflict_id = ?",
                row ->
                    new Rows(
                        Conflict.read(row),
                        row.getString(1),
                        row.getString(2),
                        row.getBoolean(3),
                        row.getString(4)),
                conflictId)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "conflict " + conflictId + " does not exist at this office"));
    List<Conflict.Column> columns =
        Sql.query(
            connection,
            """
            SELECT key, w.value #>> '{}', l.value #>> '{}', coalesce(key = ANY (?::text[]), w.value::text IS DISTINCT FROM l.value::text)
            FROM jsonb_each(?::jsonb) w FULL JOIN jsonb_each(?::jsonb) l USING (key)
              LEFT JOIN pg_attribute a ON a.attrelid = ?::regclass AND a.attname = key
            WHERE coalesce(a.attgenerated, '') = '' ORDER BY a.attnum, key
            """,
            row ->
                new Conflict.Column(
                    row.getString(1), row.getString(2), row.getString(3), row.getBoolean(4)),
            rows.differingColumns(),
            rows.winner(),
            rows.loser(),
            rows.conflict().tableName());
    return new Conflict.Comparison(
        rows.conflict(), rows.winner() != null, rows.loser() != null, rows.isHistorical(), columns);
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

package org.rowship.operations.conflict;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.TableInstaller;

/**
 * Reads the conflict log with the agent's role. The public view is a security barrier, which cannot
 * return rows in index order, so conflicts are selected and counted in its base table.
 */
public final class ConflictReader {
  public static final int MAX_PAGE_SIZE = 10_000;

  private static final long BEFORE_FIRST_ID = -1;
  private static final String APPLICATION_TABLES =
      """
      rowship.replicated_table t JOIN pg_class c ON c.oid = t.relation AND c.relnamespace <> 'rowship'::regnamespace
      """;

  private final Connection connection;

  public ConflictReader(Connection connection) {
    this.connection = connection;
  }

  public long countOpen() throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT count(*) "
            + createFromClause(new Conflict.Filter(Conflict.State.OPEN, null), BEFORE_FIRST_ID),
        row -> row.getLong(1));
  }

  public List<String> listTables() throws SQLException {
    return Sql.query(
        connection,
        "SELECT relation::text FROM " + APPLICATION_TABLES + " ORDER BY 1",
        row -> row.getString(1));
  }

  public Conflict.Page readPage(Conflict.Filter filter, @Nullable Long afterId, int size)
      throws SQLException {
    if (size < 1 || size > MAX_PAGE_SIZE) {
      throw new IllegalArgumentException(
          "the page size is " + size + ", expected 1 to " + MAX_PAGE_SIZE);
    }
    List<Long> ids = findIds(filter, afterId, size + 1);
    List<Conflict> conflicts =
        Sql.query(
            connection,
            "SELECT "
                + Conflict.COLUMNS
                + " FROM "
                + Conflict.SOURCE
                + " WHERE conflict_id = ANY (?) ORDER BY conflict_id",
            Conflict::read,
            (Object) ids.stream().limit(size).mapToLong(Long::longValue).toArray());
    return new Conflict.Page(conflicts, ids.size() > size ? ids.get(size - 1).toString() : null);
  }

  public Conflict.Comparison readComparison(long conflictId) throws SQLException {
    record Rows(
        Conflict conflict,
        @Nullable String winner,
        @Nullable String loser,
        boolean isHistorical,
        @Nullable String differingColumns) {}
    List<Rows> matches =
        Sql.query(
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
            conflictId);
    if (matches.isEmpty()) {
      throw new IllegalArgumentException(
          "conflict " + conflictId + " does not exist at this office");
    }
    Rows rows = matches.get(0);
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
    return Sql.query(
        connection,
        "SELECT conflict_id "
            + createFromClause(filter, afterId == null ? BEFORE_FIRST_ID : afterId)
            + " ORDER BY conflict_id LIMIT "
            + limit,
        row -> row.getLong(1));
  }

  /** The IDs are literals, so that the planner can use their statistics. */
  private String createFromClause(Conflict.Filter filter, long afterId) throws SQLException {
    String tableName =
        filter.table() == null ? null : TableInstaller.resolveName(connection, filter.table());
    List<String> tableIds =
        Sql.query(
            connection,
            "SELECT table_id FROM "
                + APPLICATION_TABLES
                + " WHERE relation = coalesce(?::regclass, relation)",
            row -> row.getString(1),
            tableName);
    if (tableName != null && tableIds.isEmpty()) {
      throw new IllegalArgumentException("table " + tableName + " is not replicated");
    }
    // Repeating the bound lets a merge join skip the resolutions before it.
    String isResolved =
        "EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id AND r.conflict_id > "
            + afterId
            + ")";
    String stateCondition =
        switch (filter.state()) {
          case OPEN -> "is_head AND NOT " + isResolved;
          case SUPERSEDED -> "NOT is_head AND NOT " + isResolved;
          case RESOLVED -> isResolved;
        };
    return "FROM rowship.conflict_log e WHERE conflict_id > %s AND is_reported AND table_id = ANY ('{%s}') AND %s"
        .formatted(afterId, String.join(",", tableIds), stateCondition);
  }
}

package org.rowship.operations.merge;

import com.google.common.collect.Maps;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;

/**
 * The application's {@code rowship_merge} of one table.
 *
 * @param name quoted and qualified
 * @param columnNames the columns that it returns
 * @param fingerprint changes with anything that may let a failed merge succeed
 * @param refusal why it is not called, if so
 */
public record MergeFunction(
    int tableId,
    String tableName,
    String owner,
    String name,
    List<String> columnNames,
    String fingerprint,
    @Nullable String refusal) {
  private static final String FUNCTIONS =
      """
      SELECT t.table_id, t.relation::text, c.relowner::regrole::text, p.pronamespace::regnamespace || '.rowship_merge', o.names,
        md5(concat(pg_get_functiondef(p.oid), p.proowner, c.relowner, c.relforcerowsecurity,
          (SELECT max(version) FROM rowship.migration WHERE applied_at IS NOT NULL))),
        CASE WHEN p.provolatile = 'v' THEN 'rowship_merge is VOLATILE; declare it STABLE or IMMUTABLE'
          WHEN p.proowner <> c.relowner THEN format('rowship_merge belongs to %s, expected the table''s owner %s', p.proowner::regrole, c.relowner::regrole)
          WHEN o.names = '{}' THEN 'rowship_merge must name the columns that it merges: RETURNS TABLE (...)'
          WHEN c.relrowsecurity AND c.relforcerowsecurity THEN 'the table forces row security on its owner, which could hide rows from a merge' END
      FROM pg_proc p JOIN pg_type y ON y.oid = p.proargtypes[0] JOIN pg_class c ON c.oid = y.typrelid
        JOIN rowship.replicated_table t ON t.relation = c.oid,
        LATERAL (SELECT ARRAY(SELECT name FROM unnest(p.proargnames, p.proargmodes) a (name, mode) WHERE mode IN ('o', 't')) AS names) o
      WHERE p.proname = 'rowship_merge' AND p.prokind = 'f' AND p.pronamespace = c.relnamespace
        AND p.pronargs = 2 AND p.proargtypes[1] = y.oid
      """;

  /**
   * A loser's generated columns are computed again, and its stamp has only the origin and the edit
   * time.
   */
  private static final String CALL_FRAGMENTS =
      """
      SELECT rowship.get_key_match(relation, 'c.row_key'),
        (SELECT string_agg(format('%s AS %I', rowship.get_column_sql('c.losing_values', name, base_type), name), ', ') FROM rowship.get_columns(relation)),
        (SELECT string_agg(CASE WHEN attgenerated <> '' THEN pg_get_expr(adbin, adrelid) WHEN name IS NOT NULL THEN quote_ident(name)
            WHEN attname IN ('_origin', '_edited_at') THEN 'c.losing' || attname ELSE '0' END, ', ' ORDER BY attnum)
          FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) LEFT JOIN rowship.get_columns(relation) ON name = attname
          WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped),
        coalesce(string_agg(rowship.get_text_sql(format('m.%I::%s', name, coalesce(base_type, 'text')), base_type), ', '), ''),
        array_remove(array_agg(name), NULL)
      FROM (SELECT ?::regclass AS relation) r
        LEFT JOIN unnest(?::text[]) name ON NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attname = name AND attgenerated <> '')
        LEFT JOIN rowship.get_columns(relation) USING (name)
      GROUP BY relation
      """;

  private static final String CALL =
      """
      SELECT c.conflict_id, w.* FROM rowship.conflict_detail c, LATERAL (
        SELECT t._origin || ':' || t._origin_counter, ARRAY(
          SELECT pg_catalog.jsonb_object(%1$s, ARRAY[%2$s]::text[])::text
          FROM (SELECT ROW(%3$s)::%4$s AS loser FROM (SELECT %5$s) v OFFSET 0) l, %6$s(t.*, l.loser) m (%7$s) LIMIT 2)
        FROM %4$s t WHERE %8$s OFFSET 0) w
      WHERE c.conflict_id = ANY (?)
      """;

  /**
   * A query that takes conflict IDs. For each, it returns the ID, the winning change, and an array
   * with the exact values of each row that the function returns.
   */
  record Call(String sql, List<String> assignedColumns) {}

  /** Returns the functions by table ID. */
  public static Map<Integer, MergeFunction> readFunctions(Connection connection)
      throws SQLException {
    return Maps.uniqueIndex(
        Sql.query(
            connection,
            FUNCTIONS,
            row ->
                new MergeFunction(
                    row.getInt(1),
                    row.getString(2),
                    row.getString(3),
                    row.getString(4),
                    Sql.getStrings(row, 5),
                    row.getString(6),
                    row.getString(7))),
        MergeFunction::tableId);
  }

  Call createCall(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        CALL_FRAGMENTS,
        row -> {
          List<String> assignedColumns = Sql.getStrings(row, 5);
          return new Call(
              CALL.formatted(
                  assignedColumns.stream()
                      .map(Sql::quoteLiteral)
                      .collect(Collectors.joining(", ", "ARRAY[", "]::text[]")),
                  row.getString(4),
                  row.getString(3),
                  tableName,
                  row.getString(2),
                  name,
                  columnNames.stream().map(Sql::quoteIdentifier).collect(Collectors.joining(", ")),
                  row.getString(1)),
              assignedColumns);
        },
        tableName,
        columnNames.toArray(String[]::new));
  }
}

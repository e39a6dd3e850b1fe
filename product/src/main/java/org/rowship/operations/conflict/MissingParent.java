package org.rowship.operations.conflict;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.platform.database.Sql;

/**
 * A row of {@code table} that an orphan references and that does not exist.
 *
 * @param rowKey JSON text of the referenced columns
 */
public record MissingParent(String constraint, String table, String rowKey) {
  /** Returns for each foreign key a query that has a row if the parent is missing. */
  private static final String CREATE_QUERIES =
      """
      SELECT format('SELECT %L, %L, jsonb_build_object(%s) FROM %s t WHERE %s AND %s AND NOT EXISTS (SELECT FROM %2$s p WHERE %7$s)',
        c.conname, c.confrelid::regclass, string_agg(format('%L, t.%I', p.attname, a.attname), ', '), c.conrelid::regclass,
        rowship.get_key_condition(r.relation, r.row_key), string_agg(format('num_nulls(t.%I) = 0', a.attname), ' AND '),
        string_agg(format('p.%I%s OPERATOR(%s.%s) t.%I%s', p.attname, rowship.format_operand_cast(o.oprleft, p.atttypid),
          o.oprnamespace::regnamespace, o.oprname, a.attname, rowship.format_operand_cast(o.oprright, a.atttypid)), ' AND '))
      FROM (SELECT ?::regclass, ?::jsonb) r (relation, row_key), pg_constraint c,
        unnest(c.conkey, c.confkey, c.conpfeqop) n (child_number, parent_number, operator_id), pg_attribute a, pg_attribute p, pg_operator o
      WHERE r.relation IN (c.conrelid, pg_partition_root(c.conrelid)) AND c.contype = 'f' AND c.conparentid = 0 AND o.oid = n.operator_id
        AND (a.attrelid, a.attnum, p.attrelid, p.attnum) = (c.conrelid, n.child_number, c.confrelid, n.parent_number)
      GROUP BY c.oid, r.relation, r.row_key ORDER BY c.conname
      """;

  /** Returns the parents that the conflict's row lacks now. */
  public static List<MissingParent> findParents(Connection connection, Conflict conflict)
      throws SQLException {
    List<MissingParent> parents = new ArrayList<>();
    for (String query :
        Sql.queryStrings(connection, CREATE_QUERIES, conflict.tableName(), conflict.rowKey())) {
      Sql.forEachRow(
          connection,
          query,
          row ->
              parents.add(new MissingParent(row.getString(1), row.getString(2), row.getString(3))));
    }
    return parents;
  }
}

package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rowship.platform.database.Sql;

/**
 * One foreign key between two tables, each of which is named by the root of its partitions.
 *
 * @param name quoted
 * @param definition as in ADD CONSTRAINT
 * @param deleteAndTimingOptions the clauses ON DELETE and DEFERRABLE. SET NULL and SET DEFAULT name
 *     their columns, so they keep their meaning in a key with further columns
 * @param isRequired whether each referencing column is NOT NULL
 * @param isOnPartition whether only a partition has it or is referenced
 */
record ForeignKeyColumns(
    String name,
    String child,
    String parent,
    List<String> childColumns,
    List<String> parentColumns,
    String definition,
    String deleteAndTimingOptions,
    boolean isRequired,
    boolean isOnPartition) {
  private static final String QUERY =
      """
      SELECT quote_ident(conname), child::regclass::text, parent::regclass::text,
        ARRAY(SELECT (SELECT attname::text FROM pg_attribute WHERE (attrelid, attnum) = (conrelid, number)) FROM unnest(conkey) number),
        ARRAY(SELECT (SELECT attname::text FROM pg_attribute WHERE (attrelid, attnum) = (confrelid, number)) FROM unnest(confkey) number),
        pg_get_constraintdef(oid),
        concat(' ON DELETE ' || CASE confdeltype WHEN 'c' THEN 'CASCADE' WHEN 'r' THEN 'RESTRICT' WHEN 'n' THEN 'SET NULL' WHEN 'd' THEN 'SET DEFAULT' END,
          (SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')' FROM pg_attribute
            WHERE confdeltype IN ('n', 'd') AND attrelid = conrelid AND attnum = ANY (coalesce(confdelsetcols, conkey))),
          CASE WHEN condeferrable THEN ' DEFERRABLE' END, CASE WHEN condeferred THEN ' INITIALLY DEFERRED' END),
        (SELECT bool_and(attnotnull) FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey)),
        (child, parent) <> (conrelid, confrelid)
      FROM pg_constraint, coalesce(pg_partition_root(conrelid)::oid, conrelid) child, coalesce(pg_partition_root(confrelid)::oid, confrelid) parent
      WHERE contype = 'f' AND conparentid = 0 ORDER BY 2, 1
      """;

  static List<ForeignKeyColumns> readAll(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        QUERY,
        row ->
            new ForeignKeyColumns(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                Sql.getStrings(row, 4),
                Sql.getStrings(row, 5),
                row.getString(6),
                row.getString(7),
                row.getBoolean(8),
                row.getBoolean(9)));
  }

  /** Returns whether an office holds a referencing row exactly if it holds the referenced one. */
  boolean pairsScopes(Collection<String> childScope, Collection<String> parentScope) {
    Set<String> unpairedChildColumns = new HashSet<>(childScope);
    Set<String> unpairedParentColumns = new HashSet<>(parentScope);
    for (int index = 0; index < childColumns.size(); index++) {
      if (childScope.contains(childColumns.get(index))
          && parentScope.contains(parentColumns.get(index))) {
        unpairedChildColumns.remove(childColumns.get(index));
        unpairedParentColumns.remove(parentColumns.get(index));
      }
    }
    return unpairedChildColumns.isEmpty() && unpairedParentColumns.isEmpty();
  }
}

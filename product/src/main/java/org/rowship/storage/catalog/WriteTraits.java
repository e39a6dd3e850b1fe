package org.rowship.storage.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The indexes and triggers of a table, or of any of its partitions, that affect how it is written.
 *
 * @param uniqueColumnNames the columns whose assignment takes a {@code FOR UPDATE} row lock
 * @param hasStatementTrigger whether a statement trigger or a transition table sees applied changes
 * @param hasEarlyTrigger whether a trigger that sees applied changes runs before the write, or with
 *     the statement's MVCC snapshot because it is not volatile
 * @param arbiterName the primary key's name, if {@code ON CONFLICT} could infer a deferrable
 *     constraint too
 * @param relationCount the number of its partitions and indexes, which a statement by key locks
 */
public record WriteTraits(
    Set<String> uniqueColumnNames,
    boolean hasStatementTrigger,
    boolean hasEarlyTrigger,
    @Nullable String arbiterName,
    int relationCount) {
  /** Select list items for the replicated table {@code t}. */
  static final String COLUMNS =
      """
      ARRAY(SELECT DISTINCT a.attname::text
        FROM (SELECT * FROM pg_index i WHERE i.indrelid = ANY (tree.members) AND i.indisunique AND i.indexprs IS NULL AND i.indpred IS NULL OFFSET 0) i
          JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey[0:i.indnkeyatts - 1])) AS unique_columns,
      EXISTS (SELECT FROM pg_trigger g WHERE g.tgrelid = t.relation AND g.tgenabled IN ('A', 'R')
        AND (g.tgtype & 1 = 0 OR coalesce(g.tgoldtable, g.tgnewtable) IS NOT NULL)
        AND g.tgtype & 28 <> 0 -- INSERT, DELETE or UPDATE
        AND g.tgfoid::regproc::text !~ '^rowship(_shadow)?[.]') AS has_statement_trigger,
      EXISTS (SELECT FROM (SELECT * FROM pg_trigger g WHERE g.tgrelid = ANY (tree.members) AND g.tgenabled IN ('A', 'R') OFFSET 0) g JOIN pg_proc p ON p.oid = g.tgfoid
        WHERE (g.tgtype & 2 <> 0 OR p.provolatile <> 'v') AND p.pronamespace <> 'rowship'::regnamespace) AS has_early_trigger,
      (SELECT k.conname FROM pg_constraint k WHERE k.conrelid = t.relation AND k.contype = 'p'
        AND EXISTS (SELECT FROM pg_index i WHERE i.indrelid = t.relation AND NOT i.indimmediate OFFSET 0)) AS arbiter_name,
      (SELECT sum(1 + (SELECT count(*) FROM pg_index i WHERE i.indrelid = member_id))::int FROM unnest(tree.members) member_id) AS relation_count
      """;

  static WriteTraits read(ResultSet row) throws SQLException {
    return new WriteTraits(
        Set.of((String[]) row.getArray("unique_columns").getArray()),
        row.getBoolean("has_statement_trigger"),
        row.getBoolean("has_early_trigger"),
        row.getString("arbiter_name"),
        row.getInt("relation_count"));
  }
}

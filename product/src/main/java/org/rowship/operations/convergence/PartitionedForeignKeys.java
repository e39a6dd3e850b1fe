package org.rowship.operations.convergence;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.ForeignKeyDefinition;

/**
 * One office's foreign keys from partitioned replicated tables to replicated tables. Before
 * PostgreSQL 18, they are not marked {@code NOT VALID}, so the restore of a dump omits one that has
 * an orphan.
 */
public record PartitionedForeignKeys(int migrationId, List<ForeignKeyDefinition> keys) {
  /** One statement reads the migration and its keys in the same MVCC snapshot. */
  private static final String QUERY =
      """
      SELECT t.migration_id, k.conrelid::regclass, quote_ident(k.conname), regexp_replace(pg_get_constraintdef(k.oid, true), ' NOT VALID$', '')
      FROM rowship.replicated_table t LEFT JOIN pg_constraint k ON k.contype = 'f' AND k.conparentid = 0
        AND k.conrelid IN (SELECT c.oid FROM rowship.replicated_table JOIN pg_class c ON c.oid = relation WHERE c.relkind = 'p')
        AND k.confrelid IN (SELECT relation::oid FROM rowship.replicated_table)
      WHERE t.relation = 'rowship.schema_version'::regclass
      """;

  public static PartitionedForeignKeys readKeys(Connection connection) throws SQLException {
    int[] migrationId = {0};
    List<ForeignKeyDefinition> keys = new ArrayList<>();
    Sql.forEachRow(
        connection,
        QUERY,
        row -> {
          migrationId[0] = row.getInt(1);
          if (row.getString(4) != null) {
            keys.add(
                new ForeignKeyDefinition(row.getString(2), row.getString(3), row.getString(4)));
          }
        });
    return new PartitionedForeignKeys(migrationId[0], keys);
  }

  /** Returns a key that this office lacks, and one of {@code offices} has at the same migration. */
  Optional<ForeignKeyDefinition> findMissingKey(Collection<PartitionedForeignKeys> offices) {
    return offices.stream()
        .filter(office -> office.migrationId == migrationId)
        .flatMap(office -> office.keys.stream())
        .filter(key -> keys.stream().noneMatch(key::isEquivalentTo))
        .findFirst();
  }
}

package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.replication.snapshot.FirstCopyGuard;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;

/**
 * The DDL of a {@link PartitionExpiry}, inside its migration. It locks the table, and so reads none
 * of the partition's rows; {@link DetachedPartition} does that later.
 */
final class PartitionDetacher {
  private static final String FOREIGN_KEY_VIOLATION = "23503";

  /** The foreign keys would keep the rows to which the partition refers from being deleted. */
  private static final String ISOLATION_STATEMENTS =
      """
      WITH tree (member) AS (SELECT rowship.get_table_tree(?::regclass))
      SELECT format('DROP TRIGGER %I ON %s', tgname, member), 1 FROM tree, pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
      WHERE tgrelid = member AND tgparentid = 0 AND p.pronamespace = 'rowship'::regnamespace
      UNION ALL
      SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', member, conname), 2 FROM tree JOIN pg_constraint ON conrelid = member
      WHERE contype = 'f' AND conparentid = 0
      UNION ALL
      SELECT format('CREATE TRIGGER rowship_expiry BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s EXECUTE FUNCTION rowship.refuse_statement(%L)',
        member, 'the partition has expired'), 3 FROM tree
      ORDER BY 2
      """;

  private static final String PLACEHOLDER =
      """
      CREATE TABLE %1$s PARTITION OF %2$s (CONSTRAINT partition_has_expired CHECK (false)) %3$s;
      ALTER TABLE %1$s OWNER TO %4$s
      """;

  private final Connection connection;
  private final PartitionExpiry expiry;

  PartitionDetacher(Connection connection, PartitionExpiry expiry) {
    this.connection = connection;
    this.expiry = expiry;
  }

  /**
   * Returns the partition's table. With {@code allowsOrphans}, the rows that refer to the partition
   * stay, as they do after another office's delete.
   */
  Table detachPartition(Catalog catalog, boolean allowsOrphans) throws SQLException {
    Table table = PartitionExpiry.findTable(connection, catalog, expiry.partitionName());
    Sql.execute(connection, "LOCK TABLE " + table.name());
    FirstCopyGuard.removePolicies(connection, List.of(table));
    PartitionReferences references = new PartitionReferences(connection, expiry.partitionName());
    List<String> dependents = references.describeDependents();
    if (!dependents.isEmpty()) {
      throw new IllegalArgumentException(
          "these objects use %s; drop or change them first: %s"
              .formatted(expiry.partitionName(), String.join(", ", dependents)));
    }
    Sql.execute(connection, "SET LOCAL session_replication_role = replica");
    Savepoint start = connection.setSavepoint();
    try {
      detachTable(expiry.partitionName());
    } catch (SQLException e) {
      if (!allowsOrphans || !SqlStates.hasState(e, FOREIGN_KEY_VIOLATION)) {
        throw e;
      }
      connection.rollback(start);
      references.runWithoutRows(() -> detachTable(expiry.partitionName()));
      ShadowConstraints.queueOrphanChecks(connection, tableId -> tableId == table.id());
    }
    Sql.executeGenerated(connection, ISOLATION_STATEMENTS, expiry.partitionName());
    createPlaceholder();
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
    return table;
  }

  private void createPlaceholder() throws SQLException {
    for (String name : expiry.replacedNames()) {
      detachTable(name);
      Sql.execute(connection, "DROP TABLE " + name);
    }
    String owner =
        Sql.queryString(
            connection,
            "SELECT relowner::regrole::text FROM pg_class WHERE oid = ?::regclass",
            expiry.parentName());
    Sql.execute(
        connection,
        PLACEHOLDER.formatted(
            expiry.placeholderName(), expiry.parentName(), expiry.placeholderBound(), owner));
  }

  private void detachTable(String name) throws SQLException {
    Sql.execute(
        connection, "ALTER TABLE %s DETACH PARTITION %s".formatted(expiry.parentName(), name));
  }
}

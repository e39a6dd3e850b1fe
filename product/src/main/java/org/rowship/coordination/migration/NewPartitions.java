package org.rowship.coordination.migration;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;

/**
 * Gives each office the partitions that a migration has added at the head office. A script can
 * derive them from the rows or the date, which differ at an office that runs it later.
 */
final class NewPartitions {
  private static final String PARTITIONS =
      """
      SELECT inhrelid::regclass::text, inhparent::regclass::text,
        concat_ws(' ', pg_get_expr(relpartbound, c.oid), 'PARTITION BY ' || pg_get_partkeydef(c.oid))
      FROM pg_inherits i JOIN pg_class c ON c.oid = inhrelid
      WHERE rowship.is_own_xmin(i.xmin) AND relispartition AND pg_partition_root(c.oid) IN (SELECT relation FROM rowship.replicated_table)
      ORDER BY (SELECT count(*) FROM pg_partition_ancestors(c.oid)), c.oid
      """;

  /** {@code definition} has the bound, and the partition key if there is one. */
  record Partition(String name, String parent, String definition) {}

  private NewPartitions() {}

  /** Returns those that this transaction has added to replicated tables, each after its parent. */
  static List<Partition> readPartitions(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        PARTITIONS,
        row -> new Partition(row.getString(1), row.getString(2), row.getString(3)));
  }

  /** Returns the statements after which the new partitions are {@code expected}. */
  static String buildCorrection(Connection connection, List<Partition> expected)
      throws SQLException {
    List<Partition> actual = readPartitions(connection);
    StringBuilder script = new StringBuilder();
    for (Partition partition : Lists.reverse(actual)) {
      // StepPlanner reports an attached table that has rows.
      if (!expected.contains(partition)
          && !Sql.queryBoolean(connection, "SELECT EXISTS (TABLE " + partition.name() + ")")) {
        script.append(
            "ALTER TABLE %1$s DETACH PARTITION %2$s; DROP TABLE %2$s;"
                .formatted(partition.parent(), partition.name()));
      }
    }
    for (Partition partition : expected) {
      if (!actual.contains(partition) || !script.isEmpty()) {
        script.append(
            "CREATE TABLE IF NOT EXISTS %s PARTITION OF %s %s;"
                .formatted(partition.name(), partition.parent(), partition.definition()));
      }
    }
    return script.toString();
  }
}

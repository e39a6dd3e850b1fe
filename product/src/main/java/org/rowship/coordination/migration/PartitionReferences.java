package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.InternalWrite;

/** The objects and rows that refer to one partition. */
final class PartitionReferences {
  /** Lists what would make DROP TABLE fail, apart from the foreign keys to an ancestor. */
  private static final String DEPENDENTS =
      """
      WITH RECURSIVE part (class_id, object_id) AS (
        SELECT 'pg_class'::regclass::oid, rowship.get_table_tree(?::regclass)::oid
        UNION SELECT classid, objid FROM part JOIN pg_depend ON (refclassid, refobjid) = (class_id, object_id) WHERE deptype IN ('a', 'i', 'S'))
      SELECT DISTINCT coalesce((SELECT pg_describe_object('pg_class'::regclass, ev_class, 0) FROM pg_rewrite r WHERE (r.tableoid, r.oid) = (classid, objid)),
        pg_describe_object(classid, objid, objsubid))
      FROM part JOIN pg_depend ON (refclassid, refobjid) = (class_id, object_id)
      WHERE deptype = 'n' AND (classid, objid) NOT IN (TABLE part)
        AND NOT EXISTS (SELECT FROM pg_constraint k WHERE (k.tableoid, k.oid) = (classid, objid) AND conparentid <> 0)
      ORDER BY 1
      """;

  private static final String FOREIGN_KEYS =
      """
      SELECT conname, conrelid::regclass::text,
        format('%s%s r WHERE r.tableoid <> ALL (%L::oid[]) AND EXISTS (SELECT FROM %s p WHERE %s)', CASE relkind WHEN 'r' THEN 'ONLY ' END, conrelid::regclass,
          ARRAY(SELECT rowship.get_table_tree(member)::oid), member, (
          SELECT string_agg(format('p.%I OPERATOR(%s.%s) r.%I', p.attname, oprnamespace::regnamespace, oprname, r.attname), ' AND ')
          FROM unnest(confkey, conkey, conpfeqop) u (parent_number, number, operator_id), pg_attribute p, pg_attribute r, pg_operator o
          WHERE (p.attrelid, p.attnum, r.attrelid, r.attnum, o.oid) = (confrelid, parent_number, conrelid, number, operator_id))),
        (SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = conrelid AND attnum > 0 AND NOT attisdropped AND attgenerated = '')
      FROM CAST(? AS regclass) member, pg_constraint JOIN pg_class c ON c.oid = conrelid
      WHERE contype = 'f' AND conparentid = 0 AND confrelid IN (SELECT relid FROM pg_partition_ancestors(member) WHERE relid <> member) ORDER BY 2, 1
      """;

  private final Connection connection;
  private final String partitionName;

  /** {@code rowSource} follows FROM, and selects the rows that refer to the partition. */
  record ForeignKey(String name, String tableName, String rowSource, String columnList) {}

  PartitionReferences(Connection connection, String partitionName) {
    this.connection = connection;
    this.partitionName = partitionName;
  }

  List<String> describeDependents() throws SQLException {
    return Sql.queryStrings(connection, DEPENDENTS, partitionName);
  }

  /** Returns the foreign keys to the partition's ancestors. */
  List<ForeignKey> readForeignKeys() throws SQLException {
    return Sql.query(
        connection,
        FOREIGN_KEYS,
        row ->
            new ForeignKey(row.getString(1), row.getString(2), row.getString(3), row.getString(4)),
        partitionName);
  }

  long countRows(ForeignKey key) throws SQLException {
    return Sql.queryLong(connection, "SELECT count(*) FROM " + key.rowSource());
  }

  /**
   * Runs {@code action} while the rows that refer to the partition are out of their tables, because
   * PostgreSQL detaches no referenced row. The transaction needs the replica role.
   */
  void runWithoutRows(Sql.Action action) throws SQLException {
    StringBuilder removal = new StringBuilder();
    StringBuilder restoration = new StringBuilder();
    List<ForeignKey> keys = readForeignKeys();
    for (ForeignKey key : keys) {
      String copyName = "pg_temp.referencing_row_" + keys.indexOf(key);
      removal.append(
          "CREATE TEMP TABLE %s ON COMMIT DROP AS WITH d AS (DELETE FROM %s RETURNING %s) TABLE d;"
              .formatted(copyName, key.rowSource(), key.columnList()));
      restoration.append(
          "INSERT INTO %1$s (%2$s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM %3$s; DROP TABLE %3$s;"
              .formatted(key.tableName(), key.columnList(), copyName));
    }
    executeMarked(removal.toString());
    action.run();
    executeMarked(restoration.toString());
  }

  private void executeMarked(String script) throws SQLException {
    InternalWrite.REMOVAL.runMarked(
        connection, () -> ApplicationSettings.executeScript(connection, script));
  }
}

package org.rowship.storage.catalog;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.subset.Scope;
import org.rowship.core.topology.TableWriters;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;

/** Reads the replicated tables from PostgreSQL's catalog. */
public final class TableReader {
  private static final Set<WireType> INTEGER_TYPES = Set.of(WireType.INT2, WireType.INT4);

  /**
   * The join with pg_class omits a dropped table, whose columns cannot be read. Unlike
   * pg_partition_tree, pg_inherits takes no table lock.
   */
  private static final String TABLES =
      """
      SELECT t.table_id, t.relation::text, t.token, t.token_condition,
        EXISTS (SELECT FROM pg_trigger g WHERE g.tgrelid = ANY (tree.members)
          AND g.tgenabled IN ('A', 'R') AND g.tgfoid::regproc::text !~ '^rowship(_shadow)?[.]'),
        t.migration_id, t.writers::text AS writers, %s
      FROM rowship.replicated_table t JOIN pg_class c ON c.oid = t.relation,
        LATERAL (WITH RECURSIVE member (oid) AS (
          SELECT c.oid UNION ALL SELECT inhrelid FROM member JOIN pg_inherits ON inhparent = member.oid WHERE c.relkind = 'p')
          SELECT array_agg(oid) AS members FROM member) tree
      WHERE t.table_id BETWEEN ? AND ? ORDER BY t.table_id
      """
          .formatted(WriteTraits.COLUMNS);

  private static final String COLUMNS =
      """
      SELECT a.attname, format_type(a.atttypid, a.atttypmod), format_type(a.atttypid, -1),
        CASE WHEN t.typtype = 'e' THEN 'enum' WHEN t.typnamespace = 'pg_catalog'::regnamespace THEN t.typname ELSE 'other' END,
        t.oid::bigint, array_position(r.key_names, a.attname::text) AS key_position, r.table_id
      FROM (SELECT table_id, relation, rowship.get_key_columns(relation) AS key_names
          FROM rowship.replicated_table WHERE table_id BETWEEN ? AND ? OFFSET 0) r,
        LATERAL (SELECT attname, atttypid, atttypmod FROM pg_attribute
          WHERE attrelid = r.relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attname::text <> ALL (?) OFFSET 0) a,
        LATERAL (SELECT oid, typtype, typnamespace, typname FROM pg_type
          WHERE oid = CASE WHEN a.atttypid < 10000 THEN a.atttypid ELSE (rowship.get_base_type(a.atttypid, -1)).base_oid END OFFSET 0) t
      ORDER BY key_position, convert_to(a.attname, 'UTF8')
      """;

  private TableReader() {}

  /** Reads one table, at a cost that does not depend on the others. */
  public static Table readTable(Connection connection, int tableId) throws SQLException {
    Table table = findTable(connection, tableId);
    if (table == null) {
      throw new SQLException("no replicated table has the ID " + tableId);
    }
    return table;
  }

  public static @Nullable Table findTable(Connection connection, int tableId) throws SQLException {
    List<Table> tables = readTables(connection, tableId, tableId);
    return tables.isEmpty() ? null : tables.get(0);
  }

  static List<Table> readTables(Connection connection, int minId, int maxId) throws SQLException {
    ListMultimap<Integer, Column> keyColumns = ArrayListMultimap.create();
    ListMultimap<Integer, Column> valueColumns = ArrayListMultimap.create();
    Sql.forEachRow(
        connection,
        COLUMNS,
        row -> {
          boolean isKey = row.getInt("key_position") > 0;
          (isKey ? keyColumns : valueColumns).put(row.getInt("table_id"), readColumn(row, isKey));
        },
        minId,
        maxId,
        StampColumns.NAMES.toArray(String[]::new));
    Map<Integer, Scope> scopes = SubsetStore.readScopes(connection, minId, maxId);
    return Sql.query(
        connection,
        TABLES,
        row -> {
          int id = row.getInt(1);
          TableWriters writers = WriterStore.decodeWriters(row.getString("writers"));
          SchemaVersion schemaVersion =
              SchemaVersion.create(
                  id,
                  row.getInt("migration_id"),
                  row.getString(2),
                  List.copyOf(keyColumns.get(id)),
                  List.copyOf(valueColumns.get(id)),
                  writers);
          return new Table(
              schemaVersion,
              row.getBoolean(3),
              row.getString(4),
              row.getBoolean(5),
              WriteTraits.read(row),
              scopes.getOrDefault(id, Scope.SHARED),
              writers);
        },
        minId,
        maxId);
  }

  private static Column readColumn(ResultSet row, boolean isKey) throws SQLException {
    WireType wireType = WireType.forTypeOid(row.getLong(5));
    // The image of a key must survive widening its type, since tombstones are found by it.
    if (isKey && INTEGER_TYPES.contains(wireType)) {
      wireType = WireType.INT8;
    }
    return new Column(
        row.getString(1), row.getString(2), row.getString(3), row.getString(4), wireType);
  }
}

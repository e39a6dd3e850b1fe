package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;

/** Reads the replicated tables from PostgreSQL's catalog. */
public final class CatalogReader {
  private static final Set<WireType> INTEGER_TYPES = Set.of(WireType.INT2, WireType.INT4);

  /** The join with pg_class omits a dropped table, whose columns cannot be read. */
  private static final String TABLES =
      """
      SELECT t.table_id, t.relation::text, t.token, t.token_condition,
        EXISTS (SELECT FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
          WHERE g.tgenabled IN ('A', 'R') AND p.pronamespace <> 'rowship'::regnamespace
          AND t.relation IN (g.tgrelid, pg_partition_root(g.tgrelid))),
        t.migration_id, %s
      FROM rowship.replicated_table t JOIN pg_class c ON c.oid = t.relation ORDER BY t.table_id
      """
          .formatted(WriteTraits.COLUMNS);

  private static final String COLUMNS =
      """
      WITH RECURSIVE resolved (attnum, type_oid) AS (
        SELECT attnum, atttypid FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped
        UNION ALL
        SELECT r.attnum, t.typbasetype FROM resolved r JOIN pg_type t ON t.oid = r.type_oid AND t.typtype = 'd')
      SELECT a.attname, format_type(a.atttypid, a.atttypmod), format_type(a.atttypid, -1),
        CASE WHEN t.typtype = 'e' THEN 'enum' WHEN t.typnamespace = 'pg_catalog'::regnamespace THEN t.typname ELSE 'other' END,
        t.oid::bigint, array_position(rowship.get_key_columns(a.attrelid), a.attname::text) AS key_position
      FROM resolved r JOIN pg_type t ON t.oid = r.type_oid AND t.typtype <> 'd'
        JOIN pg_attribute a ON a.attrelid = ?::regclass AND a.attnum = r.attnum
      WHERE a.attgenerated = '' AND a.attname::text <> ALL (?)
      ORDER BY key_position, convert_to(a.attname, 'UTF8')
      """;

  private CatalogReader() {}

  public static long readVersion(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection, "SELECT count(*) FROM rowship.catalog_change", row -> row.getLong(1));
  }

  public static Catalog readCatalog(Connection connection) throws SQLException {
    long version = readVersion(connection);
    return new Catalog(
        version,
        new SchemaVersionHistory(connection),
        Sql.queryOne(
            connection,
            "SELECT coalesce(max(cause), 'a migration has not run here yet, or the offices were installed with different schemas') FROM rowship.migration_failure",
            row -> row.getString(1)),
        Sql.query(
            connection,
            TABLES,
            row ->
                new Table(
                    readSchemaVersion(
                        connection, row.getInt(1), row.getInt("migration_id"), row.getString(2)),
                    row.getBoolean(3),
                    row.getString(4),
                    row.getBoolean(5),
                    WriteTraits.read(row))));
  }

  private static SchemaVersion readSchemaVersion(
      Connection connection, int tableId, int migrationId, String tableName) throws SQLException {
    List<Column> keyColumns = new ArrayList<>();
    List<Column> valueColumns = new ArrayList<>();
    Sql.forEachRow(
        connection,
        COLUMNS,
        row -> {
          boolean isKey = row.getInt(6) > 0;
          WireType wireType = WireType.forTypeOid(row.getLong(5));
          // The image of a key must survive widening its type, since tombstones are found by it.
          if (isKey && INTEGER_TYPES.contains(wireType)) {
            wireType = WireType.INT8;
          }
          (isKey ? keyColumns : valueColumns)
              .add(
                  new Column(
                      row.getString(1),
                      row.getString(2),
                      row.getString(3),
                      row.getString(4),
                      wireType));
        },
        tableName,
        tableName,
        StampColumns.NAMES.toArray(String[]::new));
    return SchemaVersion.create(tableId, migrationId, tableName, keyColumns, valueColumns);
  }
}

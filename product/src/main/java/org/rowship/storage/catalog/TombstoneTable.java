package org.rowship.storage.catalog;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;
import org.rowship.platform.database.WireType;

/**
 * The table with the stamps of one replicated table's deleted rows. Its primary key, {@code
 * compact_key}, is the key image without the prefix that all keys of the table share.
 */
public final class TombstoneTable {
  private final SchemaVersion schemaVersion;
  private final String name;

  public TombstoneTable(SchemaVersion schemaVersion) {
    this.schemaVersion = schemaVersion;
    name = schemaVersion.getSideSchema() + ".tombstone_" + schemaVersion.tableId();
  }

  /** Returns the qualified name. */
  public String getName() {
    return name;
  }

  /**
   * Returns a subquery with the stamp, {@code table_id} and {@code key} columns of the conflict
   * log. Only a condition on its {@code compact_key} uses the index.
   */
  public String getSubquery() {
    return "(SELECT origin, counter, version, edited_at, token_epoch::int8, token_holder, %s AS table_id, %s AS key, compact_key, new_key FROM %s d)"
        .formatted(schemaVersion.tableId(), getKeyImage("d"), name);
  }

  /**
   * Inserts {@code source}, a relation {@code u} with the stamp columns and the image {@code key}.
   * {@code newKey} is SQL for the column {@code new_key}.
   */
  public String getInsert(String source, String newKey) {
    return "INSERT INTO %s SELECT origin, counter, version, edited_at, token_epoch, token_holder, %s, %s FROM %s"
        .formatted(name, compactImage("u.key"), newKey, source);
  }

  /** Like {@link #getInsert}, but replaces existing tombstones. */
  public String getUpsert(String source, String newKey) {
    return getInsert(source, newKey)
        + " ON CONFLICT (compact_key) DO UPDATE SET (origin, counter, version, edited_at, token_epoch, token_holder, new_key)"
        + " = (excluded.origin, excluded.counter, excluded.version, excluded.edited_at, excluded.token_epoch, excluded.token_holder, excluded.new_key)";
  }

  public void create(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        SqlTemplate.render("capture/tombstone_table.sql", Map.of("tombstones", getName())));
  }

  /** Converts a table of format 2 or 3, whose triggers the same transaction must replace. */
  public void addNewKeyColumn(Connection connection) throws SQLException {
    Sql.execute(connection, "ALTER TABLE " + name + " ADD IF NOT EXISTS new_key text");
  }

  /** Returns SQL for the key image of the tombstone with the alias {@code tombstone}. */
  public String getKeyImage(String tombstone) {
    return "(decode('%s', 'hex') || %s.compact_key)"
        .formatted(HexFormat.of().formatHex(getImagePrefix()), tombstone);
  }

  /** Returns SQL that converts the expression {@code keyImage} to a compact key. */
  public String compactImage(String keyImage) {
    return "substr(" + keyImage + ", " + (getImagePrefix().length + 1) + ")";
  }

  /**
   * Returns SQL for the compact key of {@code row}, which has the replicated table's key columns.
   */
  public String getCompactKey(String row) {
    return hasIntegerKey()
        ? "int8send(" + schemaVersion.keyColumns().get(0).toWire(row) + ")"
        : compactImage(schemaVersion.getKeyImage(row));
  }

  /** Returns whether each compact key is the {@code int8send} of the only key column. */
  boolean hasIntegerKey() {
    List<Column> columns = schemaVersion.keyColumns();
    return columns.size() == 1 && columns.get(0).wireType() == WireType.INT8;
  }

  /** Returns the column count and the first column's type, and its length if it is an integer. */
  private byte[] getImagePrefix() {
    WireType type = schemaVersion.keyColumns().get(0).getImageType();
    ByteBuffer prefix = ByteBuffer.allocate((type == WireType.INT8 ? 3 : 2) * Integer.BYTES);
    prefix.putInt(schemaVersion.keyColumns().size()).putInt(type.getOid());
    return prefix.hasRemaining() ? prefix.putInt(Long.BYTES).array() : prefix.array();
  }
}

package org.rowship.coordination.token;

import java.nio.ByteBuffer;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TokenSql;

/** Converts between a table's ID and its key in {@code rowship.table_token}. */
final class TableTokens {
  /** The column count, the type and the length precede the value in a key image. */
  private static final int VALUE_OFFSET = 3 * Integer.BYTES;

  private TableTokens() {}

  /** Returns whether {@code table} is protected, or is the table of the table tokens. */
  static boolean hasTokens(Table table) {
    return table.token() || table.id() == TokenSql.TABLE_TOKEN_ID;
  }

  static RowKey createKey(int tableId) {
    ByteBuffer image = ByteBuffer.allocate(VALUE_OFFSET + Long.BYTES);
    image.putInt(1).putInt(WireType.INT8.getOid()).putInt(Long.BYTES).putLong(tableId);
    return new RowKey(TokenSql.TABLE_TOKEN_ID, image.array());
  }

  /** Returns the protected table to which the token of {@code key} belongs. */
  static int getProtectedTableId(RowKey key) {
    return key.tableId() == TokenSql.TABLE_TOKEN_ID
        ? (int) ByteBuffer.wrap(key.image()).getLong(VALUE_OFFSET)
        : key.tableId();
  }
}

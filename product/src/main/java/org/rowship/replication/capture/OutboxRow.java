package org.rowship.replication.capture;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.rowship.core.change.Change;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.storage.store.StoredChanges;

/** Decodes an outbox row from the replication stream. */
public final class OutboxRow {
  /** The table ID of a marker, whose counter is its number. */
  static final int MARKER_TABLE_ID = 0;

  /** The relation's OID, the byte 'N' and the column count. */
  private static final int HEADER_BYTES = Integer.BYTES + 1 + Short.BYTES;

  /** The sizes of the columns before the key and the values. */
  private static final int[] FIXED_COLUMN_BYTES = {8, 8, 8, 8, 8, 4, 4, 8, 8, 4};

  private OutboxRow() {}

  /** Decodes the rest of a pgoutput Insert message in binary format. */
  public static Change decodeInsert(ByteBuffer message) {
    byte[][] columns = new byte[StoredChanges.COLUMN_COUNT][];
    try {
      message.get(new byte[HEADER_BYTES]);
      for (int index = 0; index < columns.length; index++) {
        byte format = message.get();
        if (format == 'b') {
          columns[index] = readColumn(message, index);
        } else if (format != 'n' || index != columns.length - 1) {
          throw new MalformedDataException(
              "outbox column " + index + " has format '" + (char) format + "', expected 'b'");
        }
      }
    } catch (BufferUnderflowException e) {
      throw new MalformedDataException("an outbox row is truncated", e);
    }
    return StoredChanges.decodeColumns(columns);
  }

  private static byte[] readColumn(ByteBuffer message, int index) {
    int length = message.getInt();
    if (length < 0
        || length > message.remaining()
        || (index < FIXED_COLUMN_BYTES.length && length != FIXED_COLUMN_BYTES[index])) {
      throw new MalformedDataException(
          "outbox column " + index + " has the invalid length " + length);
    }
    byte[] column = new byte[length];
    message.get(column);
    return column;
  }
}

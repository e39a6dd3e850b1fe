package org.rowship.replication.capture;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.rowship.core.change.Change;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.storage.store.StoredChanges;

/** Decodes an outbox row from the replication stream. See {@code 22_outbox_chunk.sql}. */
public final class OutboxRow {
  /** The table ID of a marker, whose counter is its number. */
  static final int MARKER_TABLE_ID = 0;

  /** The sizes of the columns before the key and the values. */
  private static final int[] FIXED_COLUMN_BYTES = {8, 8, 8, 8, 8, 4, 4, 8, 8, 4};

  /** A row that was written in format 1 ends before this column. */
  private static final int MORE_CHANGES_INDEX = 14;

  private static final int NULL_LENGTH = -1;

  private OutboxRow() {}

  /** Decodes the rest of a pgoutput Insert message in binary format. */
  public static List<Change> decodeInsert(ByteBuffer message) {
    List<Change> changes = new ArrayList<>(1);
    try {
      // The relation's OID and the byte 'N'.
      readBytes(message, Integer.BYTES + 1);
      int columnCount = message.getShort();
      changes.add(readChange(message, OutboxRow::readColumnLength));
      if (columnCount > MORE_CHANGES_INDEX) {
        for (int index = StoredChanges.COLUMN_COUNT; index < MORE_CHANGES_INDEX; index++) {
          readBytes(message, readColumnLength(message));
        }
        if (readColumnLength(message) != NULL_LENGTH) {
          readArray(message, changes);
        }
      }
    } catch (BufferUnderflowException e) {
      throw new MalformedDataException("an outbox row is truncated", e);
    }
    return changes;
  }

  private static void readArray(ByteBuffer message, List<Change> changes) {
    // The dimension count, the flags and the element type precede the length and the lower bound.
    readBytes(message, 3 * Integer.BYTES);
    int elementCount = message.getInt();
    readBytes(message, Integer.BYTES);
    for (int index = 0; index < elementCount; index++) {
      // The element's length and its field count.
      readBytes(message, 2 * Integer.BYTES);
      changes.add(readChange(message, OutboxRow::readFieldLength));
    }
  }

  private static Change readChange(ByteBuffer message, ToIntFunction<ByteBuffer> lengthReader) {
    byte[][] columns = new byte[StoredChanges.COLUMN_COUNT][];
    for (int index = 0; index < columns.length; index++) {
      int length = lengthReader.applyAsInt(message);
      if (index < FIXED_COLUMN_BYTES.length && length != FIXED_COLUMN_BYTES[index]) {
        throw new MalformedDataException(
            "outbox column " + index + " has the invalid length " + length);
      }
      if (length != NULL_LENGTH || index != columns.length - 1) {
        columns[index] = readBytes(message, length);
      }
    }
    return StoredChanges.decodeColumns(columns);
  }

  private static int readColumnLength(ByteBuffer message) {
    byte format = message.get();
    return switch (format) {
      case 'b' -> message.getInt();
      case 'n' -> NULL_LENGTH;
      default ->
          throw new MalformedDataException(
              "an outbox column has format '" + (char) format + "', expected 'b'");
    };
  }

  /** A field of a record starts with its type's OID. */
  private static int readFieldLength(ByteBuffer message) {
    return (int) message.getLong();
  }

  private static byte[] readBytes(ByteBuffer message, int length) {
    if (length < 0 || length > message.remaining()) {
      throw new MalformedDataException("an outbox column has the invalid length " + length);
    }
    byte[] bytes = new byte[length];
    message.get(bytes);
    return bytes;
  }
}

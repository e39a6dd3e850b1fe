package org.rowship.capture;

import java.nio.ByteBuffer;
import org.rowship.core.change.Change;
import org.rowship.store.StoredChanges;

/** Decodes an outbox row from the replication stream. */
final class OutboxRow {
  /** The table ID of a marker, whose counter is its number. */
  static final int MARKER_TABLE_ID = 0;

  private OutboxRow() {}

  /** Decodes the rest of a pgoutput Insert message in binary format. */
  static Change decodeInsert(ByteBuffer message) {
    // Skip the relation's OID, the byte 'N' and the column count.
    message.position(message.position() + Integer.BYTES + 1 + Short.BYTES);
    byte[][] columns = new byte[StoredChanges.COLUMN_COUNT][];
    for (int index = 0; index < columns.length; index++) {
      byte format = message.get();
      if (format == 'b') {
        columns[index] = new byte[message.getInt()];
        message.get(columns[index]);
      } else if (format != 'n') {
        throw new IllegalStateException(
            "outbox column " + index + " has format '" + (char) format + "', expected 'b' or 'n'");
      }
    }
    return StoredChanges.decodeColumns(columns);
  }
}

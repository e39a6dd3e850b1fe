package org.rowship.core.subset;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.change.RowImage;
import org.rowship.core.change.RowKey;

/**
 * The key columns by which partial offices subscribe to a table's rows. A migration can rename or
 * widen them, but changes neither their indexes nor their bytes in a key.
 *
 * @param keyIndexes the index of each scope column in the primary key, from 0
 */
public record Scope(List<Integer> keyIndexes) {
  /** Every office holds all rows of a table without scope columns. */
  public static final Scope SHARED = new Scope(List.of());

  public static final int MAX_COLUMN_COUNT = 4;

  /** A key's image has each integer as an int8, and each text as a bytea in UTF-8. */
  private static final int INT8_OID = 20;

  public Scope {
    keyIndexes = List.copyOf(keyIndexes);
  }

  public boolean isShared() {
    return keyIndexes.isEmpty();
  }

  /** Returns a {@link Long} or a {@link String} for each scope column of {@code key}. */
  public List<Object> readValues(RowKey key) {
    byte[] image = key.image();
    List<Object> values = new ArrayList<>(keyIndexes.size());
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    for (int index = 0; offset < image.length; index++) {
      int length = RowImage.getLength(image, offset);
      if (length >= 0 && keyIndexes.contains(index)) {
        int start = offset + RowImage.COLUMN_HEADER_BYTES;
        values.add(
            RowImage.getTypeOid(image, offset) == INT8_OID
                ? (Object) ByteBuffer.wrap(image).getLong(start)
                : new String(image, start, length, StandardCharsets.UTF_8));
      }
      offset = RowImage.getNextOffset(image, offset);
    }
    return values;
  }
}

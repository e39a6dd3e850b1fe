package org.rowship.core.change;

import java.util.Arrays;
import java.util.HexFormat;

/** A table and a primary key as a {@link RowImage}. Equal keys have equal bytes. */
public record RowKey(int tableId, byte[] image) {
  private static final int HASH_MULTIPLIER = 0x9E3779B1;

  @Override
  public boolean equals(Object other) {
    return other instanceof RowKey key && tableId == key.tableId && Arrays.equals(image, key.image);
  }

  /** {@link Arrays#hashCode} maps millions of integer keys to a few thousand values. */
  @Override
  public int hashCode() {
    int hash = tableId;
    for (byte value : image) {
      hash = (hash + value) * HASH_MULTIPLIER;
    }
    return hash;
  }

  @Override
  public String toString() {
    return tableId + ":" + HexFormat.of().formatHex(image);
  }
}

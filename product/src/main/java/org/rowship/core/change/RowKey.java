package org.rowship.core.change;

import java.util.Arrays;
import java.util.HexFormat;

/** A table and a primary key as a {@link RowImage}. Equal keys have equal bytes. */
public record RowKey(int tableId, byte[] image) {
  /** A key must fit an index entry of the conflict log at every office. */
  public static final int MAX_BYTES = 2500;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  @Override
  public boolean equals(Object other) {
    return other instanceof RowKey key && tableId == key.tableId && Arrays.equals(image, key.image);
  }

  /** {@link Arrays#hashCode} maps millions of integer keys to a few thousand values. */
  @Override
  public int hashCode() {
    return (int) getHash();
  }

  /** Returns whether the image has a value in each column. */
  public boolean isComplete() {
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    while (offset + RowImage.COLUMN_HEADER_BYTES <= image.length
        && RowImage.getLength(image, offset) >= 0) {
      offset = RowImage.getNextOffset(image, offset);
    }
    return offset == image.length;
  }

  /**
   * Returns whether an insert can create this key. A row from before set-up can have a longer one.
   */
  public boolean isInsertable() {
    return image.length <= MAX_BYTES && isComplete();
  }

  /** Returns a hash in which each bit depends on the whole key. */
  long getHash() {
    long hash = mixBits(tableId + ((long) image.length << Integer.SIZE));
    int offset = 0;
    for (; offset + Integer.BYTES <= image.length; offset += Integer.BYTES) {
      hash = mixBits(hash + RowImage.getInt(image, offset));
    }
    for (; offset < image.length; offset++) {
      hash = mixBits(hash + image[offset]);
    }
    return mixBits(hash);
  }

  private static long mixBits(long value) {
    long product = value * HASH_MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }

  @Override
  public String toString() {
    return tableId + ":" + HexFormat.of().formatHex(image);
  }
}

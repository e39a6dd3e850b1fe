package org.rowship.core.change;

import static org.rowship.core.change.RowImage.COLUMN_HEADER_BYTES;
import static org.rowship.core.change.RowImage.FIRST_COLUMN_OFFSET;

import java.util.Arrays;

/**
 * A set of a {@link RowImage}'s columns as a {@code long}. Column {@code i} has bit {@code i % 64},
 * so in a wider image several columns share a bit.
 */
public final class ColumnMask {
  private ColumnMask() {}

  public static boolean hasColumn(long mask, int column) {
    // A shift uses only the low 6 bits of its distance.
    return (mask >>> column & 1) != 0;
  }

  /** Returns the bits whose columns are all equal, or 0 if the column counts differ. */
  public static long findEqualColumns(byte[] first, byte[] second) {
    int columnCount = RowImage.getColumnCount(first);
    if (columnCount != RowImage.getColumnCount(second)) {
      return 0;
    }
    long mask = columnCount >= Long.SIZE ? -1 : (1L << columnCount) - 1;
    int firstOffset = FIRST_COLUMN_OFFSET;
    int secondOffset = FIRST_COLUMN_OFFSET;
    for (int column = 0; column < columnCount; column++) {
      int firstEnd = RowImage.getNextOffset(first, firstOffset);
      int secondEnd = RowImage.getNextOffset(second, secondOffset);
      if (!Arrays.equals(first, firstOffset, firstEnd, second, secondOffset, secondEnd)) {
        mask &= ~(1L << column);
      }
      firstOffset = firstEnd;
      secondOffset = secondEnd;
    }
    return mask;
  }

  /** Returns the total length of the values in the columns of {@code mask}. */
  public static int sumValueBytes(byte[] image, long mask) {
    int byteCount = 0;
    int offset = FIRST_COLUMN_OFFSET;
    for (int column = 0; mask != 0 && offset < image.length; column++) {
      byteCount += hasColumn(mask, column) ? Math.max(0, RowImage.getLength(image, offset)) : 0;
      offset = RowImage.getNextOffset(image, offset);
    }
    return byteCount;
  }

  /** Returns {@code image} with NULL in the columns of {@code mask}. */
  public static byte[] clearColumns(byte[] image, long mask) {
    int columnCount = RowImage.getColumnCount(image);
    byte[] result = new byte[image.length];
    RowImage.setColumnCount(result, columnCount);
    int offset = FIRST_COLUMN_OFFSET;
    int size = FIRST_COLUMN_OFFSET;
    for (int column = 0; column < columnCount; column++) {
      int end = RowImage.getNextOffset(image, offset);
      if (hasColumn(mask, column)) {
        RowImage.setColumnHeader(result, size, RowImage.getTypeOid(image, offset), -1);
        size += COLUMN_HEADER_BYTES;
      } else {
        System.arraycopy(image, offset, result, size, end - offset);
        size += end - offset;
      }
      offset = end;
    }
    return Arrays.copyOf(result, size);
  }

  /**
   * Returns {@code image} with the columns of {@code mask} taken from {@code base}, which has as
   * many columns.
   */
  public static byte[] fillColumns(byte[] image, byte[] base, long mask) {
    byte[] result = new byte[copyColumns(image, base, mask, new byte[0])];
    RowImage.setColumnCount(result, RowImage.getColumnCount(image));
    copyColumns(image, base, mask, result);
    return result;
  }

  /** Returns the size of the filled image. An empty {@code target} is not written. */
  private static int copyColumns(byte[] image, byte[] base, long mask, byte[] target) {
    int imageOffset = FIRST_COLUMN_OFFSET;
    int baseOffset = FIRST_COLUMN_OFFSET;
    int size = FIRST_COLUMN_OFFSET;
    for (int column = 0, count = RowImage.getColumnCount(image); column < count; column++) {
      int imageEnd = RowImage.getNextOffset(image, imageOffset);
      int baseEnd = RowImage.getNextOffset(base, baseOffset);
      boolean isFilled = hasColumn(mask, column);
      int length = isFilled ? baseEnd - baseOffset : imageEnd - imageOffset;
      if (target.length > 0) {
        System.arraycopy(
            isFilled ? base : image, isFilled ? baseOffset : imageOffset, target, size, length);
      }
      size += length;
      imageOffset = imageEnd;
      baseOffset = baseEnd;
    }
    return size;
  }
}

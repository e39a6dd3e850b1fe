package org.rowship.core.change;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads and writes PostgreSQL's binary record format: a column count, then for each column a type
 * OID, a length (-1 for null) and the value. Each number is a big-endian 32-bit integer.
 */
public final class RowImage {
  public static final int FIRST_COLUMN_OFFSET = 4;
  public static final int COLUMN_HEADER_BYTES = 8;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private RowImage() {}

  public static int getColumnCount(byte[] image) {
    return getInt(image, 0);
  }

  public static int getTypeOid(byte[] image, int columnOffset) {
    return getInt(image, columnOffset);
  }

  public static int getLength(byte[] image, int columnOffset) {
    return getInt(image, columnOffset + 4);
  }

  public static int getNextOffset(byte[] image, int columnOffset) {
    return columnOffset + COLUMN_HEADER_BYTES + Math.max(0, getLength(image, columnOffset));
  }

  static int getInt(byte[] image, int offset) {
    return (int) INT.get(image, offset);
  }

  public static void setColumnCount(byte[] image, int columnCount) {
    setColumnCount(image, 0, columnCount);
  }

  /** The image starts at {@code imageOffset} of {@code bytes}. */
  public static void setColumnCount(byte[] bytes, int imageOffset, int columnCount) {
    INT.set(bytes, imageOffset, columnCount);
  }

  public static void setColumnHeader(byte[] image, int columnOffset, int typeOid, int length) {
    INT.set(image, columnOffset, typeOid);
    INT.set(image, columnOffset + 4, length);
  }
}

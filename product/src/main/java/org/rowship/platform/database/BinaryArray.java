package org.rowship.platform.database;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PGBinaryObject;
import org.postgresql.util.PGobject;

/** A statement parameter that is a one-dimensional array, built in PostgreSQL's binary format. */
@SuppressWarnings("serial")
public final class BinaryArray extends PGobject implements PGBinaryObject {
  private static final int HEADER_BYTES = 20;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final WireType elementType;
  private byte[] elements;
  private int size;
  private int elementCount;

  public BinaryArray(WireType elementType, int expectedCount) {
    this(elementType, expectedCount, expectedCount * (elementType == WireType.INT4 ? 4 : 8));
  }

  /** Allocates once for {@code expectedCount} elements with {@code expectedBytes} in total. */
  public BinaryArray(WireType elementType, int expectedCount, int expectedBytes) {
    this.elementType = elementType;
    setType(elementType.getArrayName());
    elements = new byte[expectedCount * Integer.BYTES + expectedBytes];
  }

  public WireType getElementType() {
    return elementType;
  }

  /** Adds a number to an array of INT4, INT8 or TIMESTAMPTZ. */
  public void addNumber(long value) {
    if (elementType == WireType.INT4) {
      int offset = startElement(Integer.BYTES);
      INT.set(elements, offset, (int) value);
    } else {
      int offset = startElement(Long.BYTES);
      LONG.set(elements, offset, value);
    }
  }

  /** Adds an element in its binary format. A length of -1 adds null. */
  public void addBytes(byte[] source, int offset, int length) {
    int start = startElement(length);
    System.arraycopy(source, offset, elements, start, Math.max(0, length));
  }

  public void addBytes(byte @Nullable [] value) {
    if (value == null) {
      startElement(-1);
    } else {
      addBytes(value, 0, value.length);
    }
  }

  /** Writes an element's length, reserves its value and returns the offset of that. */
  private int startElement(int length) {
    int start = size + Integer.BYTES;
    int end = start + Math.max(0, length);
    if (end > elements.length) {
      elements = Arrays.copyOf(elements, size + end);
    }
    INT.set(elements, size, length);
    size = end;
    elementCount++;
    return start;
  }

  @Override
  public int lengthInBytes() {
    return HEADER_BYTES + size;
  }

  @Override
  public void toBytes(byte[] target, int offset) {
    // One dimension, may contain nulls, the element type, the length, the lower bound.
    int[] header = {1, 1, elementType.getOid(), elementCount, 1};
    for (int index = 0; index < header.length; index++) {
      INT.set(target, offset + index * Integer.BYTES, header[index]);
    }
    System.arraycopy(elements, 0, target, offset + HEADER_BYTES, size);
  }

  @Override
  public void setByteValue(byte[] value, int offset) {
    throw new UnsupportedOperationException("a BinaryArray is only a parameter");
  }
}

package org.rowship.database;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PGBinaryObject;
import org.postgresql.util.PGobject;

/** A statement parameter that is a one-dimensional array, built in PostgreSQL's binary format. */
@SuppressWarnings("serial")
public final class BinaryArray extends PGobject implements PGBinaryObject {
  private static final int HEADER_BYTES = 20;
  private static final int LENGTH_OFFSET = 12;

  private final WireType elementType;
  private ByteBuffer buffer;
  private int elementCount;

  public BinaryArray(WireType elementType, int expectedCount) {
    this.elementType = elementType;
    setType("_" + elementType.getSqlName());
    buffer = ByteBuffer.allocate(HEADER_BYTES + expectedCount * 12);
    // One dimension, may contain nulls, the element type, the length, the lower bound.
    buffer.putInt(1).putInt(1).putInt(elementType.getOid()).putInt(0).putInt(1);
  }

  /** Adds a number to an array of INT4, INT8 or TIMESTAMPTZ. */
  public void addNumber(long value) {
    if (elementType == WireType.INT4) {
      startElement(Integer.BYTES).putInt((int) value);
    } else {
      startElement(Long.BYTES).putLong(value);
    }
  }

  /** Adds an element in its binary format. A length of -1 adds null. */
  public void addBytes(byte[] source, int offset, int length) {
    startElement(length).put(source, offset, Math.max(0, length));
  }

  public void addBytes(byte @Nullable [] value) {
    if (value == null) {
      startElement(-1);
    } else {
      addBytes(value, 0, value.length);
    }
  }

  private ByteBuffer startElement(int length) {
    int requiredBytes = Integer.BYTES + Math.max(0, length);
    if (buffer.remaining() < requiredBytes) {
      buffer = ByteBuffer.allocate(buffer.position() * 2 + requiredBytes).put(buffer.flip());
    }
    elementCount++;
    return buffer.putInt(length);
  }

  @Override
  public int lengthInBytes() {
    return buffer.position();
  }

  @Override
  public void toBytes(byte[] target, int offset) {
    buffer.putInt(LENGTH_OFFSET, elementCount).get(0, target, offset, buffer.position());
  }

  @Override
  public void setByteValue(byte[] value, int offset) {
    throw new UnsupportedOperationException("a BinaryArray is only a parameter");
  }
}

package org.rowship.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/** Reads what {@link Encoder} wrote. Invalid input throws {@link MalformedDataException}. */
public final class Decoder {
  private final byte[] buffer;
  private int offset;

  public Decoder(byte[] buffer) {
    this.buffer = buffer;
  }

  Decoder(byte[] buffer, int offset) {
    this.buffer = buffer;
    this.offset = offset;
  }

  public boolean hasRemaining() {
    return offset < buffer.length;
  }

  public long readUnsigned() {
    return offset < buffer.length && buffer[offset] >= 0 ? buffer[offset++] : readMultibyte();
  }

  private long readMultibyte() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = buffer[skip(1)];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("an integer at offset " + offset + " exceeds 64 bits");
  }

  public long readSigned() {
    long value = readUnsigned();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads an integer from 0 to {@code max}; {@code name} describes it in the error. */
  public long readLong(String name, long max) {
    long value = readUnsigned();
    if (value < 0 || value > max) {
      throw new MalformedDataException(
          name + " is " + Long.toUnsignedString(value) + ", expected at most " + max);
    }
    return value;
  }

  public int readInt(String name, int max) {
    return (int) readLong(name, max);
  }

  /** Reads the number of following items, each of which takes at least one byte. */
  public int readCount(String name) {
    return readInt(name, buffer.length - offset);
  }

  public boolean readBoolean() {
    return readInt("a flag", 1) == 1;
  }

  public byte[] readBytes() {
    return readRaw(readCount("a byte count"));
  }

  public byte[] readRaw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(buffer, start, offset);
  }

  public String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  public CounterSet readCounters() {
    long[] bounds = new long[readCount("a bound count")];
    for (int index = 0; index < bounds.length; index++) {
      bounds[index] = readUnsigned() + (index == 0 ? 0 : bounds[index - 1]);
    }
    try {
      return CounterSet.ofBounds(bounds);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid counter set", e);
    }
  }

  public VersionVector readVersionVector() {
    VersionVector.Builder builder = new VersionVector.Builder();
    for (int count = readCount("an origin count"); count > 0; count--) {
      long origin = readUnsigned();
      if (!builder.getCounters(origin).isEmpty()) {
        throw new MalformedDataException(
            "origin " + origin + " occurs twice in one version vector");
      }
      builder.add(origin, readCounters());
    }
    return builder.build();
  }

  /** Consumes {@code length} bytes and returns their offset in the buffer. */
  int skip(long length) {
    if (length > buffer.length - offset) {
      throw new MalformedDataException(
          "expected " + length + " bytes at offset " + offset + " of " + buffer.length);
    }
    offset += (int) length;
    return offset - (int) length;
  }

  byte[] getBuffer() {
    return buffer;
  }
}

package org.rowship.core.codec;

import com.google.common.primitives.ImmutableIntArray;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/** Appends the primitives of the stored and wire formats to a growing array. */
public final class Encoder {
  private byte[] buffer;
  private int size;
  private ImmutableIntArray sectionEnds = ImmutableIntArray.of();

  public Encoder() {
    this(128);
  }

  public Encoder(int capacity) {
    buffer = new byte[capacity];
  }

  /** Writes 7 bits a byte, low bits first. */
  public Encoder writeUnsigned(long value) {
    ensureCapacity(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      buffer[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  public Encoder writeSigned(long value) {
    return writeUnsigned((value << 1) ^ (value >> 63));
  }

  public Encoder writeBoolean(boolean value) {
    return writeUnsigned(value ? 1 : 0);
  }

  public Encoder writeRaw(byte[] bytes, int offset, int length) {
    int start = reserve(length);
    System.arraycopy(bytes, offset, buffer, start, length);
    return this;
  }

  public Encoder writeBytes(byte[] bytes) {
    return writeUnsigned(bytes.length).writeRaw(bytes, 0, bytes.length);
  }

  /** Like {@link #writeBytes(byte[])}, for the output of an encoder with {@code ends}. */
  public Encoder writeBytes(byte[] bytes, ImmutableIntArray ends) {
    writeBytes(bytes);
    ends.forEach(end -> addSectionEnd(size - bytes.length + end));
    return this;
  }

  /** Tells a compressor that the following bytes have another distribution. It writes nothing. */
  void endSection() {
    addSectionEnd(size);
  }

  private void addSectionEnd(int offset) {
    sectionEnds = ImmutableIntArray.builder().addAll(sectionEnds).add(offset).build();
  }

  public ImmutableIntArray getSectionEnds() {
    return sectionEnds;
  }

  public Encoder writeString(String text) {
    return writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public Encoder writeCounters(CounterSet counters) {
    writeUnsigned(counters.getBoundCount());
    for (int index = 0; index < counters.getBoundCount(); index++) {
      writeUnsigned(counters.getBound(index) - (index == 0 ? 0 : counters.getBound(index - 1)));
    }
    return this;
  }

  public Encoder writeVersionVector(VersionVector versionVector) {
    writeUnsigned(versionVector.getOriginCount());
    versionVector.forEach((origin, counters) -> writeUnsigned(origin).writeCounters(counters));
    return this;
  }

  /**
   * Appends {@code length} bytes for the caller to fill, and returns their offset in the buffer.
   */
  int reserve(int length) {
    ensureCapacity(length);
    size += length;
    return size - length;
  }

  byte[] getBuffer() {
    return buffer;
  }

  public int getSize() {
    return size;
  }

  /** Empties the encoder, and keeps at most {@code maxCapacity} bytes of its memory. */
  public void reset(int maxCapacity) {
    size = 0;
    sectionEnds = ImmutableIntArray.of();
    if (buffer.length > maxCapacity) {
      buffer = new byte[maxCapacity];
    }
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  private void ensureCapacity(int length) {
    if (buffer.length - size < length) {
      buffer = Arrays.copyOf(buffer, size + Math.max(length + 1024, Math.min(size, 1 << 20)));
    }
  }
}

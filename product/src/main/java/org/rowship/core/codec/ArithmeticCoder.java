package org.rowship.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * A binary arithmetic coder for one message. It either writes or reads, through the same method, so
 * a model that calls it describes both directions once.
 */
public final class ArithmeticCoder {
  /** A probability is a fraction of this number, and is neither 0 nor 1. */
  static final int PROBABILITY_SCALE = 1 << 16;

  private static final long MAX_BOUND = 0xFFFF_FFFFL;
  private static final int TOP_BYTE_SHIFT = 24;

  private final @Nullable Encoder output;
  private final byte[] input;
  private int inputOffset;
  private long lowerBound;
  private long upperBound = MAX_BOUND;

  /** The four bytes of the input that lie between the bounds. */
  private long point;

  private ArithmeticCoder(@Nullable Encoder output, byte[] input) {
    this.output = output;
    this.input = input;
  }

  public static ArithmeticCoder createWriter(Encoder output) {
    return new ArithmeticCoder(output, new byte[0]);
  }

  public static ArithmeticCoder createReader(byte[] input) {
    ArithmeticCoder coder = new ArithmeticCoder(null, input);
    for (int index = 0; index < Integer.BYTES; index++) {
      coder.readByte();
    }
    return coder;
  }

  boolean isWriting() {
    return output != null;
  }

  /** Writes and returns {@code bit}. A reader ignores it, and returns the bit that was written. */
  int codeBit(int bit, int probabilityOfOne) {
    long split = lowerBound + (((upperBound - lowerBound) * probabilityOfOne) >>> 16);
    // A mask replaces the branches, which would be mispredicted as often as the bits are.
    long oneMask = output != null ? -bit : (point - split - 1) >> (Long.SIZE - 1);
    upperBound ^= (upperBound ^ split) & oneMask;
    lowerBound ^= (lowerBound ^ (split + 1)) & ~oneMask;
    if (hasSettledByte()) {
      shiftSettledBytes();
    }
    return (int) -oneMask;
  }

  private boolean hasSettledByte() {
    return ((lowerBound ^ upperBound) >>> TOP_BYTE_SHIFT) == 0;
  }

  private void shiftSettledBytes() {
    do {
      if (output != null) {
        writeByte(output, lowerBound >>> TOP_BYTE_SHIFT);
      } else {
        readByte();
      }
      lowerBound = (lowerBound << 8) & MAX_BOUND;
      upperBound = ((upperBound << 8) | 0xFF) & MAX_BOUND;
    } while (hasSettledByte());
  }

  /** Ends the output with one byte which, followed by zeros, lies between the bounds. */
  public void finishWriting() {
    if (output != null) {
      writeByte(output, (lowerBound >>> TOP_BYTE_SHIFT) + 1);
    }
  }

  private static void writeByte(Encoder output, long value) {
    int offset = output.reserve(1);
    output.getBuffer()[offset] = (byte) value;
  }

  private void readByte() {
    if (inputOffset >= input.length + Integer.BYTES - 1) {
      throw new MalformedDataException("an arithmetic code ends after " + input.length + " bytes");
    }
    point =
        ((point << 8) | (inputOffset < input.length ? Byte.toUnsignedInt(input[inputOffset]) : 0))
            & MAX_BOUND;
    inputOffset++;
  }
}

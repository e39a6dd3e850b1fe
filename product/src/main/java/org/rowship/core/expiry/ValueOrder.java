package org.rowship.core.expiry;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Compares two values of a key image as PostgreSQL compares the values of their column. */
public enum ValueOrder {
  /** Big-endian two's complement numbers of one length: integers, dates and times. */
  SIGNED,
  /** UUIDs, byte strings, booleans, and text in code point order. */
  UNSIGNED,
  /** The binary format of a finite {@code numeric} or NaN. */
  NUMERIC;

  private static final int WEIGHT_OFFSET = 2;
  private static final int SIGN_OFFSET = 4;
  private static final int DIGITS_OFFSET = 8;
  private static final short NEGATIVE_SIGN = 0x4000;
  private static final int NAN_RANK = 2;

  int compareValues(byte[] left, byte[] right) {
    return switch (this) {
      case SIGNED ->
          left[0] == right[0]
              ? Arrays.compareUnsigned(left, right)
              : Byte.compare(left[0], right[0]);
      case UNSIGNED -> Arrays.compareUnsigned(left, right);
      case NUMERIC -> compareNumerics(left, right);
    };
  }

  /** PostgreSQL sends no leading or trailing zero digit. */
  private static int compareNumerics(byte[] left, byte[] right) {
    int rank = getSignRank(left);
    if (rank != getSignRank(right)) {
      return Integer.compare(rank, getSignRank(right));
    }
    int order =
        Short.compare(
            ByteBuffer.wrap(left).getShort(WEIGHT_OFFSET),
            ByteBuffer.wrap(right).getShort(WEIGHT_OFFSET));
    return rank
        * (order != 0
            ? order
            : Arrays.compareUnsigned(
                left, DIGITS_OFFSET, left.length, right, DIGITS_OFFSET, right.length));
  }

  /** Returns the signum, or {@link #NAN_RANK}. */
  private static int getSignRank(byte[] numeric) {
    short sign = ByteBuffer.wrap(numeric).getShort(SIGN_OFFSET);
    if (sign < 0) {
      return NAN_RANK;
    }
    return numeric.length == DIGITS_OFFSET ? 0 : sign == NEGATIVE_SIGN ? -1 : 1;
  }
}

package org.rowship.core.codec;

import static org.rowship.core.codec.NumberModel.checkRange;
import static org.rowship.core.codec.NumberModel.mix;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Codes a long value as edits of its previous version: alternately a range that is copied from that
 * version, and new bytes. A rewritten document then costs about as much as its changed fields.
 */
final class ValueEdits {
  /** A shorter copy takes more bytes than it saves. */
  private static final int MIN_COPY_LENGTH = 2 * Long.BYTES;

  private static final int COPY_LENGTH = 0;
  private static final int NEW_LENGTH = 1;
  private static final int OFFSET = 2;

  private final byte[] previous;
  private final byte[] target;
  private final int end;

  /** For a writer, an offset in {@code previous} by the hash of the bytes there. */
  private int[] offsetsByHash = new int[0];

  private int position;

  /** The value is {@code length} bytes of {@code target}, which a reader fills. */
  ValueEdits(byte[] previous, byte[] target, int start, int length) {
    this.previous = previous;
    this.target = target;
    position = start;
    end = start + length;
  }

  void codeValue(int context, NumberModel numbers, LongValues longValues) {
    int offset = 0;
    for (int minLength = 0; position < end; minLength = MIN_COPY_LENGTH) {
      int maxLength = Math.min(end - position, previous.length - offset);
      int copyLength = numbers.isWriting() ? countEqualBytes(position, offset) : 0;
      // The last copy usually reaches the end.
      int copyContext = mix(mix(context, COPY_LENGTH), minLength);
      copyLength =
          numbers.codeFlag(mix(copyContext, -1), copyLength == maxLength)
              ? maxLength
              : (int)
                  checkRange(
                      "a copy's size", numbers.codeUnsigned(copyContext, copyLength), maxLength);
      checkRange("the excess of a copy over its minimum", copyLength - minLength, maxLength);
      System.arraycopy(previous, offset, target, position, copyLength);
      position += copyLength;
      offset += copyLength;
      if (position == end) {
        return;
      }

      int newLength = numbers.isWriting() ? findNextCopy() - position : 0;
      int newContext = mix(context, NEW_LENGTH);
      newLength =
          numbers.codeFlag(mix(newContext, -1), position + newLength == end)
              ? end - position
              : (int)
                  checkRange(
                      "an edit's size",
                      numbers.codeUnsigned(newContext, newLength),
                      end - position);
      longValues.codeValue(context, target, position, newLength);
      position += newLength;
      if (position < end) {
        int distance = numbers.isWriting() ? offsetsByHash[getHash(target, position)] - offset : 0;
        long next = offset + numbers.codeSigned(mix(context, OFFSET), distance);
        offset = (int) checkRange("a copy's offset", next, previous.length);
      }
    }
  }

  /** Returns the first position from which {@code previous} has the next bytes, or else the end. */
  private int findNextCopy() {
    if (offsetsByHash.length == 0) {
      offsetsByHash = new int[Integer.highestOneBit(previous.length) * 4];
      for (int offset = previous.length - MIN_COPY_LENGTH; offset >= 0; offset--) {
        offsetsByHash[getHash(previous, offset)] = offset;
      }
    }
    for (int start = position; start + MIN_COPY_LENGTH <= end; start++) {
      if (countEqualBytes(start, offsetsByHash[getHash(target, start)]) >= MIN_COPY_LENGTH) {
        return start;
      }
    }
    return end;
  }

  private int countEqualBytes(int start, int offset) {
    int count = Arrays.mismatch(target, start, end, previous, offset, previous.length);
    return count < 0 ? end - start : count;
  }

  private int getHash(byte[] bytes, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return mix(mix(0, buffer.getLong(offset)), buffer.getLong(offset + Long.BYTES))
        & (offsetsByHash.length - 1);
  }
}

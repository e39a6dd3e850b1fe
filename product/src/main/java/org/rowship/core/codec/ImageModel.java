package org.rowship.core.codec;

import static org.rowship.core.change.RowImage.COLUMN_HEADER_BYTES;
import static org.rowship.core.change.RowImage.FIRST_COLUMN_OFFSET;
import static org.rowship.core.codec.NumberModel.checkRange;
import static org.rowship.core.codec.NumberModel.mix;

import com.google.common.math.LongMath;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.ColumnMask;
import org.rowship.core.change.RowImage;
import org.rowship.core.change.Stamp;

/** Codes {@linkplain RowImage row images} with a {@link NumberModel}, each value by its type. */
final class ImageModel {
  /**
   * A longer value goes to {@link LongValues}, where the link's compressor finds its repetitions.
   */
  private static final int MAX_CODED_LENGTH = 24;

  private static final int MAX_DICTIONARY_LENGTH = 96;
  private static final int DICTIONARY_INDEX_BITS = 10;
  private static final int TYPE_LIST_INDEX_BITS = 10;
  private static final byte[] NO_BYTES = {};
  private static final int MAX_BUFFER_BYTES = 16 << 10;

  private static final int BOOL_OID = 16;
  private static final int INT8_OID = 20;
  private static final int INT2_OID = 21;
  private static final int INT4_OID = 23;
  private static final int FLOAT4_OID = 700;
  private static final int FLOAT8_OID = 701;
  private static final int DATE_OID = 1082;
  private static final int TIME_OID = 1083;
  private static final int TIMESTAMP_OID = 1114;
  private static final int TIMESTAMPTZ_OID = 1184;
  private static final int NUMERIC_OID = 1700;

  /** A numeric has a digit count, a weight, a sign and a scale before its digits of base 10,000. */
  private static final int NUMERIC_HEADER_FIELD_COUNT = 4;

  private static final int[] POWERS_OF_TEN = {1, 10, 100, 1000};

  /** Distinguishes the contexts of one column. Their order is part of the wire format. */
  private static final int TYPE = 0;

  private static final int LENGTH = 1;
  private static final int HIGH_HALF = 2;
  private static final int NUMBER = 3;
  private static final int IS_IN_DICTIONARY = 4;
  private static final int DICTIONARY_INDEX = 5;
  private static final int ZERO_COUNT = 6;
  private static final int BYTES = 7;
  private static final int EDITS = 8;

  private final NumberModel numbers;
  private final LongValues longValues;

  /** Recent values by their hash. One that was used again survives the next collision. */
  private final byte[][] dictionary = new byte[1 << DICTIONARY_INDEX_BITS][0];

  private final boolean[] isReused = new boolean[dictionary.length];

  private final int[][] typeLists = new int[1 << TYPE_LIST_INDEX_BITS][0];

  /** The image so far. A writer builds it too, so that both directions have the same steps. */
  private final Encoder result = new Encoder();

  private int freeByteCount;

  /** A foreign key often repeats the key of an adjacent change. */
  private long lastKeyNumber;

  /** The current column in the row's previous image. It is empty if that is null or unknown. */
  private byte[] previousValue = NO_BYTES;

  /**
   * What is known of a change before its image is coded.
   *
   * @param previousImage an earlier image of the row with as many columns
   */
  record Hints(int context, int operationContext, Stamp stamp, byte @Nullable [] previousImage) {}

  ImageModel(NumberModel numbers, LongValues longValues) {
    this.numbers = numbers;
    this.longValues = longValues;
  }

  /** Starts a message whose images may have {@code maxByteCount} bytes in total. */
  void startMessage(int maxByteCount) {
    freeByteCount = maxByteCount;
  }

  /** Counts {@code byteCount} against the message's limit. */
  void reserveBytes(long byteCount) {
    freeByteCount -= (int) checkRange("the size of a row image", byteCount, freeByteCount);
  }

  /** Makes the last value of {@code keyImage} the prediction of the following foreign keys. */
  void recordKey(byte[] keyImage) {
    if (keyImage.length >= FIRST_COLUMN_OFFSET + COLUMN_HEADER_BYTES + Long.BYTES) {
      lastKeyNumber = getNumber(keyImage, keyImage.length - Long.BYTES, Long.BYTES);
    }
  }

  /** Returns the type OID of each column of {@code image}. */
  int[] codeTypes(int context, byte[] image) {
    int index = context >>> (Integer.SIZE - TYPE_LIST_INDEX_BITS);
    int[] typeOids = numbers.isWriting() ? readTypes(image) : new int[0];
    if (!numbers.codeFlag(context, Arrays.equals(typeOids, typeLists[index]))) {
      long count = numbers.codeUnsigned(mix(TYPE, -1), typeOids.length);
      typeOids =
          Arrays.copyOf(
              typeOids, (int) checkRange("a column count", count, ImageColumns.MAX_COLUMN_COUNT));
      for (int column = 0; column < count; column++) {
        long typeOid = numbers.codeUnsigned(mix(TYPE, -2), typeOids[column], Integer.SIZE);
        typeOids[column] = (int) checkRange("a type OID", typeOid, Integer.MAX_VALUE);
      }
      typeLists[index] = typeOids;
    }
    return typeLists[index];
  }

  /** Returns the image, with null in each column whose index modulo 64 is in {@code skipMask}. */
  byte[] codeImage(byte[] image, int[] typeOids, long skipMask, Hints hints) {
    boolean isWriting = numbers.isWriting();
    reserveBytes(FIRST_COLUMN_OFFSET + (long) typeOids.length * COLUMN_HEADER_BYTES);
    result.reset(MAX_BUFFER_BYTES);
    result.reserve(FIRST_COLUMN_OFFSET);
    RowImage.setColumnCount(result.getBuffer(), typeOids.length);
    byte[] previous = hints.previousImage();
    int offset = FIRST_COLUMN_OFFSET;
    int previousOffset = FIRST_COLUMN_OFFSET;
    for (int column = 0; column < typeOids.length; column++) {
      int previousEnd = previous == null ? 0 : RowImage.getNextOffset(previous, previousOffset);
      int length = -1;
      int headerOffset = result.reserve(COLUMN_HEADER_BYTES);
      if (!ColumnMask.hasColumn(skipMask, column)) {
        previousValue =
            previous == null
                ? NO_BYTES
                : Arrays.copyOfRange(previous, previousOffset + COLUMN_HEADER_BYTES, previousEnd);
        length =
            codeValue(
                mix(hints.context(), column),
                typeOids[column],
                image,
                offset + COLUMN_HEADER_BYTES,
                isWriting ? RowImage.getLength(image, offset) : -1,
                hints);
      }
      RowImage.setColumnHeader(result.getBuffer(), headerOffset, typeOids[column], length);
      offset = isWriting ? RowImage.getNextOffset(image, offset) : offset;
      previousOffset = previousEnd;
    }
    return result.toByteArray();
  }

  private static int[] readTypes(byte[] image) {
    int[] typeOids = new int[RowImage.getColumnCount(image)];
    int offset = FIRST_COLUMN_OFFSET;
    for (int column = 0; column < typeOids.length; column++) {
      typeOids[column] = RowImage.getTypeOid(image, offset);
      offset = RowImage.getNextOffset(image, offset);
    }
    return typeOids;
  }

  /** Appends the value at {@code offset} to the result, and returns its length or -1 for null. */
  private int codeValue(
      int context, int typeOid, byte[] image, int offset, int sourceLength, Hints hints) {
    int operationContext = mix(context, hints.operationContext());
    int numberLength = getNumberLength(typeOid);
    boolean hasDictionary = numberLength == 0 && typeOid != NUMERIC_OID;
    if (hasDictionary) {
      int length = codeDictionaryValue(operationContext, image, offset, sourceLength);
      if (length > 0) {
        return length;
      }
    }
    boolean hasLongPrevious = previousValue.length > MAX_DICTIONARY_LENGTH;
    int likelyLength = hasLongPrevious ? previousValue.length : numberLength;
    int lengthContext = mix(operationContext, hasLongPrevious ? EDITS : LENGTH);
    long codedLength =
        likelyLength + numbers.codeSigned(lengthContext, sourceLength - likelyLength);
    int length = (int) checkRange("a value's size", codedLength + 1, freeByteCount + 1L) - 1;
    if (length <= 0) {
      return length;
    }
    reserveBytes(length);
    int start = result.reserve(length);
    byte[] target = result.getBuffer();
    if (numbers.isWriting()) {
      System.arraycopy(image, offset, target, start, length);
    }
    if (length == numberLength) {
      long number = codeNumber(context, typeOid, getNumber(target, start, length), hints.stamp());
      setNumber(target, start, length, number);
    } else if (typeOid == NUMERIC_OID && length % 2 == 0 && length <= MAX_CODED_LENGTH) {
      codeNumeric(mix(mix(context, NUMBER), length), target, start, length / 2);
    } else if (length <= MAX_CODED_LENGTH) {
      int bytesContext = mix(context, BYTES);
      for (int index = 0; index < length; index++) {
        target[start + index] =
            (byte) numbers.codeSymbol(mix(bytesContext, index), target[start + index], Byte.SIZE);
      }
    } else if (hasLongPrevious) {
      new ValueEdits(previousValue, target, start, length)
          .codeValue(mix(context, EDITS), numbers, longValues);
    } else {
      longValues.codeValue(context, target, start, length);
    }
    if (hasDictionary && length <= MAX_DICTIONARY_LENGTH) {
      addToDictionary(target, start, length);
    }
    return length;
  }

  /** Returns the value's length if the dictionary has it, or else 0. */
  private int codeDictionaryValue(int context, byte[] image, int offset, int length) {
    boolean isCandidate = length > 0 && length <= MAX_DICTIONARY_LENGTH;
    int index = isCandidate ? getDictionaryIndex(image, offset, length) : 0;
    byte[] entry = dictionary[index];
    if (!numbers.codeFlag(
        mix(context, IS_IN_DICTIONARY),
        isCandidate && Arrays.equals(entry, 0, entry.length, image, offset, offset + length))) {
      return 0;
    }
    index = (int) numbers.codeSymbol(mix(context, DICTIONARY_INDEX), index, DICTIONARY_INDEX_BITS);
    entry = dictionary[index];
    isReused[index] = true;
    reserveBytes(entry.length);
    result.writeRaw(entry, 0, entry.length);
    return entry.length;
  }

  private void addToDictionary(byte[] bytes, int offset, int length) {
    int index = getDictionaryIndex(bytes, offset, length);
    if (isReused[index]) {
      isReused[index] = false;
    } else {
      dictionary[index] = Arrays.copyOfRange(bytes, offset, offset + length);
    }
  }

  private static int getDictionaryIndex(byte[] bytes, int offset, int length) {
    int hash = 0;
    for (int index = offset; index < offset + length; index++) {
      hash = hash * 257 + bytes[index];
    }
    return mix(hash, length) >>> (Integer.SIZE - DICTIONARY_INDEX_BITS);
  }

  private long codeNumber(int context, int typeOid, long number, Stamp stamp) {
    boolean hasPrevious = previousValue.length == getNumberLength(typeOid);
    long previous = hasPrevious ? getNumber(previousValue, 0, previousValue.length) : 0;
    int numberContext = mix(context, hasPrevious ? EDITS : NUMBER);
    long hint = hasPrevious ? previous : stamp.version();
    // A sequence, or a column that counts, continues within one origin.
    int series = mix(numberContext, stamp.id().origin());
    if (typeOid == TIMESTAMP_OID || typeOid == TIMESTAMPTZ_OID) {
      // Many applications write whole milliseconds or seconds.
      int unitIndex = number % 1000 != 0 ? 0 : (number % 1_000_000 != 0 ? 1 : 2);
      unitIndex = (int) numbers.codeSymbol(mix(context, ZERO_COUNT), unitIndex, 2);
      long unit = LongMath.pow(1000, unitIndex);
      return unit
          * numbers.codePredicted(
              mix(numberContext, unit),
              mix(series, unit),
              number / unit,
              stamp.editedAtMicros() / unit,
              previous / unit);
    } else if (typeOid != INT8_OID) {
      return numbers.codePredicted(numberContext, series, number, hint, lastKeyNumber);
    }
    // Each office has its own range of keys, which the high half identifies.
    long high =
        numbers.codeRecent(mix(mix(context, HIGH_HALF), stamp.id().origin()), number >>> 32);
    long low =
        numbers.codePredicted(
            numberContext,
            mix(series, high),
            getLowHalf(number),
            getLowHalf(hint),
            getLowHalf(lastKeyNumber));
    return (high << 32) | getLowHalf(low);
  }

  private static long getLowHalf(long number) {
    return number & 0xFFFF_FFFFL;
  }

  private void codeNumeric(int context, byte[] bytes, int start, int fieldCount) {
    int headerContext = context;
    for (int index = 0; index < fieldCount; index++) {
      int offset = start + index * Short.BYTES;
      long field = getNumber(bytes, offset, Short.BYTES) & 0xFFFF;
      if (index < NUMERIC_HEADER_FIELD_COUNT) {
        field = numbers.codeRecent(headerContext, field);
        headerContext = mix(headerContext, field);
      } else if (index < fieldCount - 1 && index < previousValue.length / Short.BYTES) {
        // A running total keeps its high digits.
        int digitContext = mix(headerContext, -index);
        long previous = getNumber(previousValue, index * Short.BYTES, Short.BYTES);
        field = numbers.codePredicted(digitContext, digitContext, field, previous, 0);
      } else {
        field = codeDigit(mix(headerContext, index), field, index == fieldCount - 1);
      }
      setNumber(bytes, offset, Short.BYTES, field);
    }
  }

  /** The last digit is a multiple of 100 in each value that has two decimal places. */
  private long codeDigit(int context, long digit, boolean isLast) {
    int zeroCount = 0;
    if (isLast) {
      while (zeroCount + 1 < POWERS_OF_TEN.length && digit % POWERS_OF_TEN[zeroCount + 1] == 0) {
        zeroCount++;
      }
      zeroCount = (int) numbers.codeSymbol(mix(context, ZERO_COUNT), zeroCount, 2);
    }
    int factor = POWERS_OF_TEN[zeroCount];
    return numbers.codeUnsigned(mix(context, -factor), digit / factor) * factor;
  }

  /** Returns the length of a type whose values are coded as integers, or else 0. */
  private static int getNumberLength(int typeOid) {
    return switch (typeOid) {
      case BOOL_OID -> 1;
      case INT2_OID -> Short.BYTES;
      case INT4_OID, FLOAT4_OID, DATE_OID -> Integer.BYTES;
      case INT8_OID, FLOAT8_OID, TIME_OID, TIMESTAMP_OID, TIMESTAMPTZ_OID -> Long.BYTES;
      default -> 0;
    };
  }

  private static long getNumber(byte[] bytes, int offset, int length) {
    long number = bytes[offset];
    for (int index = 1; index < length; index++) {
      number = (number << Byte.SIZE) | (bytes[offset + index] & 0xFF);
    }
    return number;
  }

  private static void setNumber(byte[] bytes, int offset, int length, long number) {
    for (int index = 0; index < length; index++) {
      bytes[offset + index] = (byte) (number >>> (Byte.SIZE * (length - 1 - index)));
    }
  }
}

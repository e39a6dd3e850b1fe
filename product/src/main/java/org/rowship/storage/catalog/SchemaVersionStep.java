package org.rowship.storage.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowImage;
import org.rowship.core.change.RowKey;
import org.rowship.core.expiry.ExpiredKeys;
import org.rowship.platform.database.WireType;

/**
 * Converts changes of one schema version to the next, with the result that the migration had on
 * stored rows. Key images are the same in all schema versions of a table.
 *
 * @param sources one for each value column of the next schema version
 * @param renamedColumns the new name by the old one
 * @param expiredKeys null unless the migration has expired a partition
 */
public record SchemaVersionStep(
    int tableId,
    @JsonProperty("from_shape_id") int fromSchemaVersionId,
    @JsonProperty("to_shape_id") int toSchemaVersionId,
    List<Source> sources,
    Map<String, String> renamedColumns,
    List<String> droppedColumns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ExpiredKeys expiredKeys) {
  private static final int NUMERIC_BASE = 10_000;
  private static final short NUMERIC_NEGATIVE = 0x4000;
  private static final int NUMERIC_SIGN_OFFSET = 4;
  private static final int NUMERIC_SCALE_OFFSET = 6;

  /**
   * Where a column's value comes from.
   *
   * @param index of a value column in the earlier schema version, or -1 for an added column
   * @param constant an added column's value in its wire type
   * @param minScale the number of decimal places to which a numeric value is padded
   */
  public record Source(int index, byte @Nullable [] constant, WireType type, int minScale) {}

  /** Returns whether the migration, or an earlier one, has expired {@code key}. */
  public boolean expiresKey(RowKey key) {
    return expiredKeys != null && expiredKeys.containsKey(key);
  }

  public Change convertChange(Change change) {
    byte[] values = change.values();
    return change.withValues(toSchemaVersionId, values == null ? null : convertImage(values));
  }

  private byte[] convertImage(byte[] image) {
    int[] offsets = new int[RowImage.getColumnCount(image)];
    for (int index = 0; index < offsets.length; index++) {
      offsets[index] =
          index == 0
              ? RowImage.FIRST_COLUMN_OFFSET
              : RowImage.getNextOffset(image, offsets[index - 1]);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream(image.length);
    byte[] header = new byte[RowImage.COLUMN_HEADER_BYTES];
    RowImage.setColumnCount(header, sources.size());
    output.write(header, 0, RowImage.FIRST_COLUMN_OFFSET);
    for (Source source : sources) {
      byte[] value =
          source.index() < 0
              ? source.constant()
              : convertValue(image, offsets[source.index()], source);
      RowImage.setColumnHeader(
          header, 0, source.type().getOid(), value == null ? -1 : value.length);
      output.writeBytes(header);
      if (value != null) {
        output.writeBytes(value);
      }
    }
    return output.toByteArray();
  }

  /** Returns a copy of the column at {@code offset} of {@code image}. */
  public static byte @Nullable [] readValue(byte[] image, int offset) {
    return RowImage.getLength(image, offset) < 0
        ? null
        : Arrays.copyOfRange(
            image, offset + RowImage.COLUMN_HEADER_BYTES, RowImage.getNextOffset(image, offset));
  }

  private static byte @Nullable [] convertValue(byte[] image, int offset, Source target) {
    byte[] value = readValue(image, offset);
    WireType type = WireType.forTypeOid(RowImage.getTypeOid(image, offset));
    if (value == null || (type == target.type() && target.minScale() == 0)) {
      return value;
    } else if (type == WireType.FLOAT4) {
      return ByteBuffer.allocate(Double.BYTES).putDouble(ByteBuffer.wrap(value).getFloat()).array();
    } else if (type == WireType.NUMERIC) {
      return padScale(value, target.minScale());
    }
    long integer = new BigInteger(value).longValue();
    return switch (target.type()) {
      case INT4 -> ByteBuffer.allocate(Integer.BYTES).putInt((int) integer).array();
      case INT8 -> ByteBuffer.allocate(Long.BYTES).putLong(integer).array();
      case NUMERIC -> padScale(encodeNumeric(integer), target.minScale());
      default ->
          throw new IllegalArgumentException("cannot convert " + type + " to " + target.type());
    };
  }

  /**
   * Returns the bytes that PostgreSQL sends for {@code integer}. The driver's encoding of the same
   * number can have another weight or trailing zeros, which would make equal rows differ.
   */
  private static byte[] encodeNumeric(long integer) {
    Deque<Short> digits = new ArrayDeque<>();
    int weight = -1;
    for (long rest = integer; rest != 0; rest /= NUMERIC_BASE, weight++) {
      if (!digits.isEmpty() || rest % NUMERIC_BASE != 0) {
        digits.push((short) Math.abs(rest % NUMERIC_BASE));
      }
    }
    ByteBuffer numeric = ByteBuffer.allocate((4 + digits.size()) * Short.BYTES);
    numeric.putShort((short) digits.size()).putShort((short) Math.max(0, weight));
    numeric.putShort(integer < 0 ? NUMERIC_NEGATIVE : 0).putShort((short) 0);
    digits.forEach(numeric::putShort);
    return numeric.array();
  }

  /** NaN and the infinities have the high bit of the sign set, and no scale. */
  private static byte[] padScale(byte[] numeric, int minScale) {
    ByteBuffer header = ByteBuffer.wrap(numeric);
    if (header.getShort(NUMERIC_SIGN_OFFSET) >= 0
        && header.getShort(NUMERIC_SCALE_OFFSET) < minScale) {
      header.putShort(NUMERIC_SCALE_OFFSET, (short) minScale);
    }
    return numeric;
  }
}

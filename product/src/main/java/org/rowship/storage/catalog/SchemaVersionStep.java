package org.rowship.storage.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.ByteConverter;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowImage;
import org.rowship.platform.database.WireType;

/**
 * Converts changes of one schema version to the next, with the result that the migration had on
 * stored rows. Key images are the same in all schema versions of a table.
 *
 * @param sources one for each value column of the next schema version
 * @param renamedColumns the new name by the old one
 */
public record SchemaVersionStep(
    int tableId,
    @JsonProperty("from_shape_id") int fromSchemaVersionId,
    @JsonProperty("to_shape_id") int toSchemaVersionId,
    List<Source> sources,
    Map<String, String> renamedColumns,
    List<String> droppedColumns) {

  /**
   * Where a column's value comes from.
   *
   * @param index of a value column in the earlier schema version, or -1 for an added column
   * @param constant an added column's value in its wire type
   * @param minScale the number of decimal places to which a numeric value is padded
   */
  public record Source(int index, byte @Nullable [] constant, WireType type, int minScale) {}

  public Change convertChange(Change change) {
    byte[] values = change.values();
    return new Change(
        change.key(),
        toSchemaVersionId,
        values == null ? null : convertImage(values),
        change.stamp(),
        change.base());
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
      // NaN and the infinities are not BigDecimals, and have no scale.
      return ByteConverter.numeric(value) instanceof BigDecimal decimal
          ? padDecimal(decimal, target)
          : value;
    }
    long integer = new BigInteger(value).longValue();
    return switch (target.type()) {
      case INT4 -> ByteBuffer.allocate(Integer.BYTES).putInt((int) integer).array();
      case INT8 -> ByteBuffer.allocate(Long.BYTES).putLong(integer).array();
      case NUMERIC -> padDecimal(BigDecimal.valueOf(integer), target);
      default ->
          throw new IllegalArgumentException("cannot convert " + type + " to " + target.type());
    };
  }

  private static byte[] padDecimal(BigDecimal decimal, Source target) {
    return ByteConverter.numeric(decimal.setScale(Math.max(decimal.scale(), target.minScale())));
  }
}

package org.rowship.core.expiry;

import java.util.Arrays;
import java.util.List;
import org.rowship.core.change.RowImage;

/**
 * The keys that a range or list partition takes from its parent. A partition key is part of the
 * primary key, so the key image decides.
 *
 * @param columns the parent's partition key
 * @param lower a range's inclusive start, one for each column; empty for a list
 * @param upper a range's exclusive end
 * @param values a list's values of the only column; empty for a range
 */
public record PartitionBound(
    List<KeyColumn> columns, List<Limit> lower, List<Limit> upper, List<byte[]> values) {

  /** {@code index} is the column's in the primary key, from 0. */
  public record KeyColumn(int index, ValueOrder order) {}

  /** {@code infinity} is -1 for MINVALUE, 1 for MAXVALUE, and 0 for {@code value}. */
  public record Limit(int infinity, byte[] value) {
    public static final Limit MIN_VALUE = new Limit(-1, new byte[0]);
    public static final Limit MAX_VALUE = new Limit(1, new byte[0]);
  }

  /** {@code keyImage} must have a value in each column. */
  boolean containsKey(byte[] keyImage) {
    if (lower.isEmpty()) {
      byte[] value = readValue(keyImage, columns.get(0));
      return values.stream().anyMatch(candidate -> Arrays.equals(candidate, value));
    }
    return compareKey(keyImage, upper) < 0 && compareKey(keyImage, lower) >= 0;
  }

  private int compareKey(byte[] keyImage, List<Limit> limits) {
    int order = 0;
    for (int index = 0; order == 0 && index < columns.size(); index++) {
      KeyColumn column = columns.get(index);
      Limit limit = limits.get(index);
      order =
          limit.infinity() != 0
              ? -limit.infinity()
              : column.order().compareValues(readValue(keyImage, column), limit.value());
    }
    return order;
  }

  private static byte[] readValue(byte[] keyImage, KeyColumn column) {
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    for (int index = 0; index < column.index(); index++) {
      offset = RowImage.getNextOffset(keyImage, offset);
    }
    return Arrays.copyOfRange(
        keyImage, offset + RowImage.COLUMN_HEADER_BYTES, RowImage.getNextOffset(keyImage, offset));
  }
}

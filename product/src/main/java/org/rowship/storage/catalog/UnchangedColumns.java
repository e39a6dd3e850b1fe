package org.rowship.storage.catalog;

import static org.rowship.core.change.RowImage.COLUMN_HEADER_BYTES;
import static org.rowship.core.change.RowImage.FIRST_COLUMN_OFFSET;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.ColumnMask;
import org.rowship.core.change.RowImage;
import org.rowship.platform.database.WireType;

/**
 * How the outbox holds {@link Change#unchangedColumns}: in the upper half of an update's {@code
 * token_epoch}. In a table with more than 32 value columns, some share a bit.
 */
public final class UnchangedColumns {
  private static final int BIT_COUNT = Integer.SIZE;
  private static final int MIN_SHORT_BIT_COUNT = 8;

  private UnchangedColumns() {}

  /** Returns the value columns of {@code row} as further select items {@code v0, v1, ...}. */
  static String selectValues(SchemaVersion schemaVersion, String row) {
    return Column.joinColumns(schemaVersion.valueColumns(), ", " + row + ".%s AS v%s", "");
  }

  /** Returns SQL for the bits of {@code token_epoch}. Both rows have {@link #selectValues}. */
  static String compareValues(SchemaVersion schemaVersion, String oldRow, String newRow) {
    List<Column> columns = schemaVersion.valueColumns();
    if (columns.isEmpty()) {
      return "0::int8";
    }
    int[] bits =
        assignBits(columns.stream().mapToInt(column -> column.getImageType().getOid()).toArray());
    Map<Integer, List<String>> conditionsByBit = new TreeMap<>();
    for (int index = 0; index < bits.length; index++) {
      conditionsByBit
          .computeIfAbsent(bits[index], unused -> new ArrayList<>())
          .add(
              getChangeCondition(columns.get(index), oldRow + ".v" + index, newRow + ".v" + index));
    }
    return conditionsByBit.entrySet().stream()
        .map(
            entry ->
                "CASE WHEN %s THEN 0 ELSE '%s'::int8 END"
                    .formatted(
                        String.join(" OR ", entry.getValue()), 1L << (BIT_COUNT + entry.getKey())))
        .collect(Collectors.joining(" | ", "(", ")"));
  }

  /** Returns the token epoch of a change that has values. */
  public static long removeMask(long tokenEpochColumn) {
    return Integer.toUnsignedLong((int) tokenEpochColumn);
  }

  /**
   * Returns the {@link Change#unchangedColumns} of a change, or 0 if its {@code values} are
   * malformed.
   */
  public static long readMask(long tokenEpochColumn, byte[] values) {
    long outboxMask = tokenEpochColumn >>> BIT_COUNT;
    int columnCount = values.length < FIRST_COLUMN_OFFSET ? 0 : RowImage.getColumnCount(values);
    if (columnCount <= 0 || columnCount > values.length) {
      return 0;
    }
    long mask = columnCount < Long.SIZE ? (1L << columnCount) - 1 : -1;
    if (columnCount <= BIT_COUNT) {
      return mask & outboxMask;
    }
    int[] typeOids = new int[columnCount];
    for (int column = 0, offset = FIRST_COLUMN_OFFSET; column < columnCount; column++) {
      if (offset < 0 || offset > values.length - COLUMN_HEADER_BYTES) {
        return 0;
      }
      typeOids[column] = RowImage.getTypeOid(values, offset);
      offset = RowImage.getNextOffset(values, offset);
    }
    int[] bits = assignBits(typeOids);
    for (int column = 0; column < columnCount; column++) {
      if (!ColumnMask.hasColumn(outboxMask, bits[column])) {
        mask &= ~(1L << column);
      }
    }
    return mask;
  }

  /**
   * Returns the bit of each column. In a wider table, a column of variable length shares no bit
   * with a number or a time, whose change would make a delta include it.
   */
  private static int[] assignBits(int[] typeOids) {
    int longCount = (int) Arrays.stream(typeOids).filter(UnchangedColumns::canBeLong).count();
    int longBitCount =
        Math.min(longCount, BIT_COUNT - Math.min(typeOids.length - longCount, MIN_SHORT_BIT_COUNT));
    int[] bits = new int[typeOids.length];
    for (int column = 0, longIndex = 0, shortIndex = 0; column < bits.length; column++) {
      if (bits.length <= BIT_COUNT) {
        bits[column] = column;
      } else if (canBeLong(typeOids[column])) {
        bits[column] = longIndex++ % longBitCount;
      } else {
        bits[column] = longBitCount + shortIndex++ % (BIT_COUNT - longBitCount);
      }
    }
    return bits;
  }

  private static boolean canBeLong(int typeOid) {
    return typeOid == WireType.BYTEA.getOid();
  }

  /**
   * Runs no operator of a user. An equality operator starts faster than a comparison of images, but
   * takes 1.0 for 1.00, which makes the sender of a delta repeat that row.
   */
  private static String getChangeCondition(Column column, String oldValue, String newValue) {
    if (column.wireType() != WireType.TEXT) {
      return "%s::%3$s IS DISTINCT FROM %s::%3$s"
          .formatted(oldValue, newValue, column.wireType().getSqlName());
    }
    return (column.isString()
            ? "%s::text COLLATE \"C\" IS DISTINCT FROM %s::text"
            : "record_image_ne(ROW(%s), ROW(%s))")
        .formatted(oldValue, newValue);
  }
}

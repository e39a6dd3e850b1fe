package org.rowship.coordination.adoption;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowImage;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.Table;

/**
 * A resolution that kept the loser or merged it does not take effect by adoption, because its write
 * is demoted like any other edit. Its conflict stays open, and the rows that it replaced are
 * logged.
 */
final class AdoptedResolutions {
  /** It ranks below the result of every resolution that has taken effect. */
  private static final long DEMOTED_RESULT_EPOCH = -1;

  private AdoptedResolutions() {}

  /** Returns the change to publish for {@code staged}, or null for none. */
  static @Nullable Change convertChange(Catalog catalog, Change staged) throws SQLException {
    Table table = catalog.getTable(staged.key().tableId());
    boolean isResolution = table.name().equals("rowship.resolution");
    byte[] values = staged.values();
    if (values == null
        || !(isResolution || table.name().equals("rowship.replaced_row"))
        || StandardCharsets.UTF_8
            .decode(sliceColumn(table, values, "keep"))
            .toString()
            .equals("winner")) {
      return staged;
    } else if (isResolution) {
      return null;
    }
    byte[] demotedValues = values.clone();
    sliceColumn(table, demotedValues, "result_epoch").putLong(DEMOTED_RESULT_EPOCH);
    return new Change(
        staged.key(), staged.schemaVersionId(), demotedValues, staged.stamp(), staged.base());
  }

  /** Returns a view of the column {@code name} in {@code values}, where it must not be null. */
  private static ByteBuffer sliceColumn(Table table, byte[] values, String name) {
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    for (Column column : table.schemaVersion().valueColumns()) {
      if (column.name().equals(name)) {
        return ByteBuffer.wrap(
            values, offset + RowImage.COLUMN_HEADER_BYTES, RowImage.getLength(values, offset));
      }
      offset = RowImage.getNextOffset(values, offset);
    }
    throw new IllegalArgumentException(table.name() + " has no value column " + name);
  }
}

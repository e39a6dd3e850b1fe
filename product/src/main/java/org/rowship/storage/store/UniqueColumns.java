package org.rowship.storage.store;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.rowship.core.change.RowImage;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.Table;

/**
 * A table's unique columns outside its key. Assigning one blocks foreign key checks even if its
 * value stays, so an update assigns them only if one differs.
 *
 * @param indexes their indexes among the value columns, ascending
 */
public record UniqueColumns(List<Column> columns, List<Integer> indexes) {
  static final UniqueColumns NONE = new UniqueColumns(List.of(), List.of());

  public static UniqueColumns of(Table table) {
    List<Column> valueColumns = table.schemaVersion().valueColumns();
    List<Column> columns =
        valueColumns.stream()
            .filter(column -> table.writeTraits().uniqueColumnNames().contains(column.name()))
            .toList();
    return new UniqueColumns(columns, columns.stream().map(valueColumns::indexOf).toList());
  }

  /** Returns these columns of a change's {@code values}, as {@link #getImageSql} selects them. */
  public ByteBuffer projectImage(byte[] values) {
    ByteArrayDataOutput image = ByteStreams.newDataOutput();
    image.writeInt(indexes.size());
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    int columnIndex = 0;
    for (int index : indexes) {
      for (; columnIndex < index; columnIndex++) {
        offset = RowImage.getNextOffset(values, offset);
      }
      image.write(values, offset, RowImage.getNextOffset(values, offset) - offset);
    }
    return ByteBuffer.wrap(image.toByteArray());
  }

  /** Returns SQL for these columns of the row {@code t} as a row image. */
  String getImageSql() {
    return "record_send(%s)".formatted(formatRow(column -> column.toWire("t")));
  }

  /**
   * Removes these columns, and returns the condition that this changes nothing for the row {@code
   * t}.
   */
  String removeAssignments(Map<String, String> assignments) {
    return "record_image_eq(%s, %s)"
        .formatted(
            formatRow(column -> "t." + column.getQuotedName()),
            formatRow(column -> requireNonNull(assignments.remove(column.getQuotedName()))));
  }

  private String formatRow(Function<Column, String> toValue) {
    return columns.stream().map(toValue).collect(Collectors.joining(", ", "ROW(", ")"));
  }
}

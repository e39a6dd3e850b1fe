package org.rowship.storage.store;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowImage;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * Converts between changes and the rows of a binary COPY, which costs the server less than half of
 * what records or array parameters do.
 */
public final class CopyCodec {
  private static final String STAMP_COLUMNS =
      "_origin, _origin_counter, _version, _edited_at, _token_epoch, _token_holder";

  /** The signature, the flags and the length of the header extension. */
  private static final byte[] FILE_HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

  private static final int STAMP_FIELD_COUNT = 8;

  /** Bounds the field count, and the stamp's fields with their lengths. */
  private static final int MAX_ROW_OVERHEAD_BYTES = Short.BYTES + STAMP_FIELD_COUNT * 12;

  /** The types whose binary format is their text. */
  private static final Set<String> TEXT_FORMAT_TYPES =
      Set.of("text", "varchar", "bpchar", "enum", "json");

  private CopyCodec() {}

  /**
   * Returns the select list, on a table with the alias {@code t}, that {@link #decodeRow} reads.
   */
  public static String getSelectList(SchemaVersion schemaVersion) {
    return schemaVersion.getColumns().stream()
        .map(
            column ->
                column.wireType() == WireType.TEXT
                    ? column.toText("t." + column.getQuotedName())
                    : column.toWire("t"))
        .collect(Collectors.joining(", ", STAMP_COLUMNS + ", ", ""));
  }

  /** Takes a row that is positioned at its first field, and returns a change without a base. */
  public static Change decodeRow(SchemaVersion schemaVersion, ByteBuffer row) {
    ChangeId id = new ChangeId(skipLength(row).getLong(), skipLength(row).getLong());
    long version = skipLength(row).getLong();
    long editedAtMicros = skipLength(row).getLong();
    int tokenEpoch = skipLength(row).getInt();
    Stamp stamp = new Stamp(id, version, editedAtMicros, skipLength(row).getShort(), tokenEpoch);
    RowKey key = new RowKey(schemaVersion.tableId(), readImage(schemaVersion.keyColumns(), row));
    return new Change(
        key,
        schemaVersion.id(),
        readImage(schemaVersion.valueColumns(), row),
        stamp,
        ChangeId.NONE);
  }

  /** Returns whether the wire format of each column is its binary format. */
  public static boolean canAppend(SchemaVersion schemaVersion) {
    return schemaVersion.getColumns().stream()
        .allMatch(
            column ->
                column.wireType() != WireType.TEXT
                    || TEXT_FORMAT_TYPES.contains(column.baseType()));
  }

  /** Inserts rows whose keys are certainly free. */
  public static void appendRows(
      Connection connection,
      SchemaVersion schemaVersion,
      List<Change> changes,
      Function<Change, Arrival> arrivals)
      throws SQLException {
    int rowBytes =
        changes.stream().mapToInt(change -> change.getByteCount() + MAX_ROW_OVERHEAD_BYTES).sum();
    ByteBuffer data =
        ByteBuffer.allocate(FILE_HEADER.length + rowBytes + Short.BYTES).put(FILE_HEADER);
    List<Column> columns = schemaVersion.getColumns();
    for (Change change : changes) {
      data.putShort((short) (STAMP_FIELD_COUNT + columns.size()));
      writeStamp(change.stamp(), arrivals.apply(change), data);
      writeImage(change.key().image(), schemaVersion.keyColumns(), data);
      writeImage(requireNonNull(change.values()), schemaVersion.valueColumns(), data);
    }
    data.putShort((short) -1);
    String sql =
        "COPY %s (%s, _counter, _source, %s) FROM STDIN (FORMAT binary)"
            .formatted(
                schemaVersion.tableName(),
                STAMP_COLUMNS,
                columns.stream().map(Column::getQuotedName).collect(Collectors.joining(", ")));
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(sql, new ByteArrayInputStream(data.array(), 0, data.position()));
    } catch (IOException e) {
      throw new SQLException(e);
    }
  }

  private static ByteBuffer skipLength(ByteBuffer row) {
    return row.position(row.position() + Integer.BYTES);
  }

  /** An image has the fields of a COPY row, each after its type. */
  private static byte[] readImage(List<Column> columns, ByteBuffer row) {
    int end = row.position();
    for (int index = 0; index < columns.size(); index++) {
      end += Integer.BYTES + Math.max(0, row.getInt(end));
    }
    byte[] image =
        new byte
            [RowImage.FIRST_COLUMN_OFFSET + columns.size() * Integer.BYTES + end - row.position()];
    RowImage.setColumnCount(image, columns.size());
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    for (Column column : columns) {
      int length = row.getInt();
      RowImage.setColumnHeader(image, offset, column.getImageType().getOid(), length);
      row.get(image, offset + RowImage.COLUMN_HEADER_BYTES, Math.max(0, length));
      offset = RowImage.getNextOffset(image, offset);
    }
    return image;
  }

  private static void writeStamp(Stamp stamp, Arrival arrival, ByteBuffer data) {
    data.putInt(Long.BYTES).putLong(stamp.id().origin());
    data.putInt(Long.BYTES).putLong(stamp.id().counter());
    data.putInt(Long.BYTES).putLong(stamp.version());
    data.putInt(Long.BYTES).putLong(stamp.editedAtMicros());
    data.putInt(Integer.BYTES).putInt((int) stamp.tokenEpoch());
    data.putInt(Short.BYTES).putShort((short) stamp.tokenHolder());
    data.putInt(Long.BYTES).putLong(arrival.position());
    data.putInt(Short.BYTES).putShort((short) arrival.sourceId());
  }

  private static void writeImage(byte[] image, List<Column> columns, ByteBuffer data) {
    if (RowImage.getColumnCount(image) != columns.size()) {
      throw new MalformedDataException(
          "a row has %d columns, expected %d"
              .formatted(RowImage.getColumnCount(image), columns.size()));
    }
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    for (Column column : columns) {
      int nextOffset = RowImage.getNextOffset(image, offset);
      if (column.wireType() == WireType.INT8 && !column.baseType().equals("int8")) {
        // An integer key travels as 8 bytes, and has the same type at the sender.
        int length = column.baseType().equals("int4") ? Integer.BYTES : Short.BYTES;
        data.putInt(length).put(image, nextOffset - length, length);
      } else {
        data.put(image, offset + Integer.BYTES, nextOffset - offset - Integer.BYTES);
      }
      offset = nextOffset;
    }
  }
}

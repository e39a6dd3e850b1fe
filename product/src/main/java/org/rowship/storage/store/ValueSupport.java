package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowImage;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.IntervalGuard;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * Refuses the values that this server would store as other values. Of the binary wire types, only
 * {@code interval} has gained values since PostgreSQL 15, and a value in text fails by itself.
 */
public final class ValueSupport {

  private static final String DATETIME_FIELD_OVERFLOW = "22008";

  private ValueSupport() {}

  /** Call it before the values of {@code changes} are written to a table. */
  public static void checkValues(Connection connection, SchemaVersion table, List<Change> changes)
      throws SQLException {
    if (table.getColumns().stream().noneMatch(column -> column.wireType() == WireType.INTERVAL)
        || connection.getMetaData().getDatabaseMajorVersion()
            >= IntervalGuard.FIRST_VERSION_WITH_INFINITY) {
      return;
    }
    for (Change change : changes) {
      byte[] values = change.values();
      if (values != null) {
        checkImage(table, table.keyColumns(), change.key().image());
        checkImage(table, table.valueColumns(), values);
      }
    }
  }

  private static void checkImage(SchemaVersion table, List<Column> columns, byte[] image)
      throws SQLException {
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    for (Column column : columns) {
      int nextOffset = RowImage.getNextOffset(image, offset);
      if (column.wireType() == WireType.INTERVAL
          && IntervalGuard.INFINITIES_HEX.contains(
              HexFormat.of().formatHex(image, offset + RowImage.COLUMN_HEADER_BYTES, nextOffset))) {
        throw new SQLException(
            "column %s of %s has an infinite interval, which needs PostgreSQL %s at this office"
                .formatted(
                    column.getQuotedName(),
                    table.tableName(),
                    IntervalGuard.FIRST_VERSION_WITH_INFINITY),
            DATETIME_FIELD_OVERFLOW);
      }
      offset = nextOffset;
    }
  }
}

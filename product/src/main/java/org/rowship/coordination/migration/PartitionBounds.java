package org.rowship.coordination.migration;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.rowship.core.change.RowImage;
import org.rowship.core.expiry.ExpiredKeys;
import org.rowship.core.expiry.PartitionBound;
import org.rowship.core.expiry.ValueOrder;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.SchemaVersionStep;

/** Converts the bounds of a table's partitions to the values of key images. */
final class PartitionBounds {
  private static final Set<String> STRING_TYPES = Set.of("text", "varchar");

  private static final String ANCESTORS =
      """
      SELECT relid::text, inhparent::regclass::text, pg_get_expr(relpartbound, c.oid)
      FROM pg_partition_ancestors(?::regclass) JOIN pg_class c ON c.oid = relid JOIN pg_inherits ON inhrelid = relid
      """;

  private static final String KEY_COLUMNS =
      """
      SELECT attname, opcdefault AND opcnamespace = 'pg_catalog'::regnamespace, CASE collprovider
        WHEN 'd' THEN datlocprovider = 'b' OR datlocprovider = 'c' AND datcollate ~* code_point_locale
        ELSE collprovider = 'b' OR collprovider = 'c' AND collcollate ~* code_point_locale END
      FROM pg_partitioned_table
        CROSS JOIN unnest(partattrs::int2[], partclass::oid[], partcollation::oid[]) WITH ORDINALITY k (number, class_id, collation_id, position)
        JOIN pg_attribute ON attrelid = partrelid AND attnum = number JOIN pg_opclass o ON o.oid = class_id
        LEFT JOIN pg_collation l ON l.oid = collation_id
        JOIN pg_database ON datname = current_database(), concat('^(C|POSIX|C[.]UTF-?8)$') code_point_locale
      WHERE partrelid = ?::regclass ORDER BY position
      """;

  private final Connection connection;
  private final SchemaVersion table;

  private record Level(String name, String parentName, String bound) {}

  private record KeyAttribute(
      String name, boolean hasDefaultOperators, boolean hasCodePointOrder) {}

  PartitionBounds(Connection connection, SchemaVersion table) {
    this.connection = connection;
    this.table = table;
  }

  /** Returns the keys of all placeholders that the table has after the expiry {@code version}. */
  ExpiredKeys readExpiredKeys(int version) throws SQLException {
    List<List<PartitionBound>> partitions = new ArrayList<>();
    for (String name :
        Sql.queryStrings(
            connection,
            "SELECT conrelid::regclass::text FROM rowship.list_expiry_checks(?::regclass)",
            table.tableName())) {
      partitions.add(readBounds(name));
    }
    return new ExpiredKeys(version, partitions);
  }

  /** Throws {@link IllegalArgumentException} if the partition's keys cannot be recognized. */
  List<PartitionBound> readBounds(String partitionName) throws SQLException {
    List<PartitionBound> bounds = new ArrayList<>();
    for (Level level :
        Sql.query(
            connection,
            ANCESTORS,
            row -> new Level(row.getString(1), row.getString(2), row.getString(3)),
            partitionName)) {
      bounds.add(readBound(level));
    }
    return bounds;
  }

  private PartitionBound readBound(Level level) throws SQLException {
    BoundText text = BoundText.parseBound(level.bound());
    if (text == null) {
      throw new IllegalArgumentException(
          "%s is a default or hash partition; only a range or list partition with such ancestors can expire"
              .formatted(level.name()));
    }
    List<PartitionBound.KeyColumn> columns = new ArrayList<>();
    for (KeyAttribute attribute :
        Sql.query(
            connection,
            KEY_COLUMNS,
            row -> new KeyAttribute(row.getString(1), row.getBoolean(2), row.getBoolean(3)),
            level.parentName())) {
      int index = List.of(table.getKeyNames()).indexOf(attribute.name());
      columns.add(
          new PartitionBound.KeyColumn(
              index, getOrder(table.keyColumns().get(index), attribute, text.isList())));
    }
    List<byte[]> values = new ArrayList<>();
    for (String literal : text.values()) {
      // No key column is null.
      if (!literal.equals("NULL")) {
        values.add(encodeLiteral(literal, columns.get(0)));
      }
    }
    return new PartitionBound(
        columns, encodeLimits(text.lower(), columns), encodeLimits(text.upper(), columns), values);
  }

  /** A list needs only equality, and equal keys have equal bytes. */
  private static ValueOrder getOrder(Column column, KeyAttribute attribute, boolean isList) {
    boolean isOrderedText =
        STRING_TYPES.contains(column.baseType()) && attribute.hasCodePointOrder();
    ValueOrder order =
        switch (column.wireType()) {
          case INT8, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> ValueOrder.SIGNED;
          case UUID, BYTEA, BOOL -> ValueOrder.UNSIGNED;
          case NUMERIC -> ValueOrder.NUMERIC;
          default -> isList || isOrderedText ? ValueOrder.UNSIGNED : null;
        };
    if (order == null || !attribute.hasDefaultOperators()) {
      throw new IllegalArgumentException(
          "a partition by %s %s cannot expire; expected a default operator class, and for a range a number, date, time, UUID, bytea or text with the collation \"C\""
              .formatted(column.getQuotedName(), column.declaredType()));
    }
    return order;
  }

  private List<PartitionBound.Limit> encodeLimits(
      List<String> literals, List<PartitionBound.KeyColumn> columns) throws SQLException {
    List<PartitionBound.Limit> limits = new ArrayList<>();
    for (String literal : literals) {
      limits.add(
          switch (literal) {
            case "MINVALUE" -> PartitionBound.Limit.MIN_VALUE;
            case "MAXVALUE" -> PartitionBound.Limit.MAX_VALUE;
            default ->
                new PartitionBound.Limit(0, encodeLiteral(literal, columns.get(limits.size())));
          });
    }
    return limits;
  }

  private byte[] encodeLiteral(String literal, PartitionBound.KeyColumn keyColumn)
      throws SQLException {
    Column column = table.keyColumns().get(keyColumn.index());
    byte[] image =
        Sql.queryOne(
            connection,
            "SELECT record_send(ROW(%s)) FROM (SELECT CAST(%s AS %s) AS %s) t"
                .formatted(
                    column.toWire("t"), literal, column.declaredType(), column.getQuotedName()),
            row -> row.getBytes(1));
    return requireNonNull(SchemaVersionStep.readValue(image, RowImage.FIRST_COLUMN_OFFSET));
  }
}

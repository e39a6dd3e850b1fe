package org.rowship.storage.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowImage;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.KindColumns;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * Passes a list of changes to a statement as the relation {@code u}, with one array parameter for
 * each column. Its column {@code n} is the index in the list.
 */
public final class ChangeRelation {
  /** The stamp's columns in the side tables, and in {@code u} after {@link #withStamp()}. */
  public static final String STAMP =
      "origin, counter, version, edited_at, token_epoch, token_holder";

  /**
   * Matches a side table {@code t} in an UPDATE or DELETE. With a plain equality on the index's
   * first column, a table that was last analyzed while empty is scanned as the outer relation, and
   * {@code u} once for each of its rows. {@code ANY} leaves the planner only the index probe.
   */
  public static final String KEY_MATCH =
      " WHERE t.table_id = ANY (ARRAY[u.table_id]) AND t.key = u.key";

  /** The new key of a key change, as the side tables store it. */
  public static final String NEW_KEY = "convert_from(u.new_key, 'UTF8')";

  private final List<Change> changes;
  private final List<String> names = new ArrayList<>();
  private final List<String> definitions = new ArrayList<>();
  private final List<Object> parameters = new ArrayList<>();

  public ChangeRelation(List<Change> changes) {
    this.changes = changes;
    BinaryArray indexes = addColumn("n", WireType.INT4);
    for (int index = 0; index < changes.size(); index++) {
      indexes.addNumber(index);
    }
  }

  /** Starts with {@link #withKeyColumns}. */
  public static ChangeRelation ofKeys(SchemaVersion table, List<Change> changes) {
    return new ChangeRelation(changes).withKeyColumns(table.keyColumns());
  }

  /** Starts with the key columns and {@link #withValueColumns}. */
  public static ChangeRelation ofRows(SchemaVersion table, List<Change> changes) {
    return ofKeys(table, changes).withValueColumns(table.valueColumns());
  }

  /** Returns the select list that gives the key columns the table's names and base types. */
  public static String selectTypedKey(SchemaVersion table) {
    List<String> items = new ArrayList<>();
    for (Column column : table.keyColumns()) {
      items.add(column.keyFromWire("u.k" + items.size()) + " AS " + column.getQuotedName());
    }
    return String.join(", ", items);
  }

  public ChangeRelation withNumber(String name, WireType type, ToLongFunction<Change> getter) {
    BinaryArray array = addColumn(name, type);
    for (Change change : changes) {
      array.addNumber(getter.applyAsLong(change));
    }
    return this;
  }

  public ChangeRelation withBytes(String name, Function<Change, byte @Nullable []> getter) {
    BinaryArray array = addColumn(name, WireType.BYTEA);
    for (Change change : changes) {
      array.addBytes(getter.apply(change));
    }
    return this;
  }

  /** Adds {@code table_id} and {@code key}, by which the side tables identify a row. */
  public ChangeRelation withRowKey() {
    return withNumber("table_id", WireType.INT4, change -> change.key().tableId())
        .withBytes("key", change -> change.key().image());
  }

  public ChangeRelation withId() {
    return withNumber("origin", WireType.INT8, change -> change.id().origin())
        .withNumber("counter", WireType.INT8, change -> change.id().counter());
  }

  public ChangeRelation withStamp() {
    return withId()
        .withNumber("version", WireType.INT8, change -> change.stamp().version())
        .withNumber("edited_at", WireType.TIMESTAMPTZ, change -> change.stamp().editedAtMicros())
        .withNumber("token_epoch", WireType.INT8, change -> change.stamp().tokenEpoch())
        .withNumber("token_holder", WireType.INT4, change -> change.stamp().tokenHolder());
  }

  /** Adds what {@link #NEW_KEY} reads. */
  public ChangeRelation withNewKey() {
    return withBytes("new_key", KindColumns::encodeNewKey);
  }

  public ChangeRelation withBase() {
    return withNumber("base_origin", WireType.INT8, change -> change.base().origin())
        .withNumber("base_counter", WireType.INT8, change -> change.base().counter());
  }

  /** Adds the key columns in their wire types, as {@code k0}, {@code k1} and so on. */
  public ChangeRelation withKeyColumns(List<Column> columns) {
    return withImage("k", columns, change -> change.key().image());
  }

  /** Adds the other columns as {@code v0}, {@code v1} and so on. They are null for a delete. */
  public ChangeRelation withValueColumns(List<Column> columns) {
    return withImage("v", columns, Change::values);
  }

  /** Returns the relation for a FROM clause. In a select list, unnest streams its rows. */
  public String toSql() {
    return "(SELECT unnest(?) AS " + String.join(", unnest(?) AS ", names) + ") u";
  }

  /** Returns a FROM clause that probes {@code sideTable}, as {@code t}, once for each row key. */
  String toLookupSql(String sideTable, String condition) {
    return "%s, LATERAL (SELECT * FROM %s t WHERE t.table_id = u.table_id AND t.key = u.key AND %s OFFSET 0) t"
        .formatted(toSql(), sideTable, condition);
  }

  /** Returns the column definition list of a function that returns a row of this relation. */
  String formatColumnDefinitions() {
    return String.join(", ", definitions);
  }

  public Object[] getParameters() {
    return parameters.toArray();
  }

  private ChangeRelation withImage(
      String prefix, List<Column> columns, Function<Change, byte @Nullable []> getter) {
    byte[][] images = new byte[changes.size()][];
    for (int row = 0; row < images.length; row++) {
      byte[] image = getter.apply(changes.get(row));
      if (image != null && RowImage.getColumnCount(image) != columns.size()) {
        throw new MalformedDataException(
            "change %s has %d columns, expected %d"
                .formatted(changes.get(row).id(), RowImage.getColumnCount(image), columns.size()));
      }
      images[row] = image;
    }
    int[] offsets = new int[images.length];
    Arrays.fill(offsets, RowImage.FIRST_COLUMN_OFFSET);
    for (int index = 0; index < columns.size(); index++) {
      addColumn(prefix + index, copyColumn(columns.get(index).wireType(), images, offsets));
    }
    return this;
  }

  /** Returns the column at {@code offsets} of each image, and advances them to the next. */
  private static BinaryArray copyColumn(WireType type, byte[][] images, int[] offsets) {
    int byteCount = 0;
    for (int row = 0; row < images.length; row++) {
      if (images[row] != null) {
        byteCount += Math.max(0, RowImage.getLength(images[row], offsets[row]));
      }
    }
    BinaryArray array = new BinaryArray(type, images.length, byteCount);
    for (int row = 0; row < images.length; row++) {
      byte[] image = images[row];
      int offset = offsets[row];
      if (image == null) {
        array.addBytes(null);
      } else {
        array.addBytes(
            image, offset + RowImage.COLUMN_HEADER_BYTES, RowImage.getLength(image, offset));
        offsets[row] = RowImage.getNextOffset(image, offset);
      }
    }
    return array;
  }

  private BinaryArray addColumn(String name, WireType type) {
    return addColumn(name, new BinaryArray(type, changes.size()));
  }

  private BinaryArray addColumn(String name, BinaryArray array) {
    names.add(name);
    definitions.add(name + " pg_catalog." + array.getElementType().getSqlName());
    parameters.add(array);
    return array;
  }
}

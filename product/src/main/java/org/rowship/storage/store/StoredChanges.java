package org.rowship.storage.store;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowImage;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.catalog.KindColumns;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.UnchangedColumns;

/**
 * Reads a stored row, tombstone or loser as a {@link Change}. Each is selected as one binary record
 * with the columns of the outbox, and has no base.
 */
public final class StoredChanges {
  public static final int COLUMN_COUNT = 12;

  /** The memory of a decoded change without its key and values. */
  public static final int STAMP_HEAP_BYTES = 256;

  /** Selects a table {@code t} with the stamp, key and values of {@code rowship.conflict_entry}. */
  public static final String LOSER_RECORD = getSideRecord("t.shape_id", "", "t.row_values");

  /** Selects {@code rowship.conflict_entry t}, also with the new key of a key change. */
  public static final String ENTRY_RECORD = getRecordWithNewKey("t.shape_id", "t.row_values");

  /** Matches the tombstone subquery {@code t} with the values in {@code rowship.violation e}. */
  public static final String IS_EVICTION =
      "e.table_id = t.table_id AND e.cause = 'eviction' AND e.key = t.key AND e.origin = t.origin AND e.counter = t.counter";

  private static final String OMITTED_VALUES = "''::bytea";

  private StoredChanges() {}

  /**
   * Selects a replicated table with the alias {@code t}. See {@link WinnerReader} for the memory.
   */
  public static String getRowRecord(SchemaVersion schemaVersion) {
    return getRowRecord(schemaVersion, schemaVersion.getValuesImage("t"));
  }

  /** Like {@link #getRowRecord}, with an empty array as the values. */
  public static String getRowStampRecord(SchemaVersion schemaVersion) {
    return getRowRecord(schemaVersion, OMITTED_VALUES);
  }

  private static String getRowRecord(SchemaVersion schemaVersion, String values) {
    return "record_send(ROW(t._origin, t._origin_counter, t._version, t._edited_at, t._token_epoch::int8, t._token_holder::int4, %s, 0::int8, 0::int8, %s, %s, %s))"
        .formatted(
            schemaVersion.tableId(), schemaVersion.id(), schemaVersion.getKeyImage("t"), values);
  }

  /** Selects the tombstone subquery {@code t}, with values if it stands for an evicted row. */
  public static String getTombstoneRecord(SchemaVersion schemaVersion) {
    return getTombstoneRecord(schemaVersion, "e.row_values");
  }

  /** Like {@link #getTombstoneRecord}, with an empty array as the values of an evicted row. */
  public static String getTombstoneStampRecord(SchemaVersion schemaVersion) {
    return getTombstoneRecord(schemaVersion, OMITTED_VALUES);
  }

  private static String getTombstoneRecord(SchemaVersion schemaVersion, String evictedValues) {
    return "coalesce((SELECT %s FROM %s.violation e WHERE %s), %s)"
        .formatted(
            getSideRecord("e.shape_id", "", evictedValues),
            schemaVersion.getSideSchema(),
            IS_EVICTION,
            getRecordWithNewKey(String.valueOf(schemaVersion.id()), "NULL"));
  }

  /** Returns the condition that {@code known} lacks the change ID in two columns. */
  public static String getUnknownCondition(VersionVector known, String origin, String counter) {
    return known.isEmpty()
        ? "true"
        : "NOT EXISTS (SELECT FROM %s WHERE k.origin = %s AND k.counters @> %s)"
            .formatted(getCounterRelation(known), origin, counter);
  }

  /** Returns {@code known} as the relation {@code k (origin, counters)}. */
  public static String getCounterRelation(VersionVector known) {
    String values =
        known.asMap().entrySet().stream()
            .map(
                entry ->
                    "(" + entry.getKey() + "::int8, '" + entry.getValue() + "'::int8multirange)")
            .collect(Collectors.joining(", "));
    return "(VALUES %s) k (origin, counters)"
        .formatted(values.isEmpty() ? "(0, int8multirange())" : values);
  }

  /** Decodes the first column of {@code row}. */
  public static Change readChange(ResultSet row) throws SQLException {
    return decodeRecord(row.getBytes(1));
  }

  public static Change decodeRecord(byte[] image) {
    byte[][] columns = new byte[COLUMN_COUNT][];
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    for (int index = 0; index < COLUMN_COUNT; index++) {
      int nextOffset = RowImage.getNextOffset(image, offset);
      if (RowImage.getLength(image, offset) >= 0) {
        columns[index] =
            Arrays.copyOfRange(image, offset + RowImage.COLUMN_HEADER_BYTES, nextOffset);
      }
      offset = nextOffset;
    }
    return decodeColumns(columns);
  }

  /** Takes the binary value of each column. Only the last, the row's values, may be null. */
  public static Change decodeColumns(byte[][] columns) {
    ChangeId id = new ChangeId(Longs.fromByteArray(columns[0]), Longs.fromByteArray(columns[1]));
    int tokenHolderColumn = Ints.fromByteArray(columns[5]);
    long tokenEpochColumn = Longs.fromByteArray(columns[4]);
    byte[] values = columns[11];
    Stamp stamp =
        new Stamp(
            id,
            Longs.fromByteArray(columns[2]),
            Longs.fromByteArray(columns[3]),
            KindColumns.removeFlags(tokenHolderColumn),
            values == null ? tokenEpochColumn : UnchangedColumns.removeMask(tokenEpochColumn));
    ChangeId base = new ChangeId(Longs.fromByteArray(columns[7]), Longs.fromByteArray(columns[8]));
    RowKey key = new RowKey(Ints.fromByteArray(columns[6]), requireNonNull(columns[10]));
    Change change =
        KindColumns.applyFlags(
            new Change(key, Ints.fromByteArray(columns[9]), values, stamp, base),
            tokenHolderColumn);
    return values == null || stamp.tokenEpoch() == tokenEpochColumn
        ? change
        : change.withUnchangedColumns(UnchangedColumns.readMask(tokenEpochColumn, values));
  }

  private static String getRecordWithNewKey(String schemaVersionId, String values) {
    return getSideRecord(
        schemaVersionId,
        KindColumns.getKeyChangeFlag("t.new_key"),
        "coalesce(%s, %s)".formatted(values, KindColumns.getDeleteValues("t.new_key")));
  }

  private static String getSideRecord(String schemaVersionId, String flag, String values) {
    return "record_send(ROW(t.origin, t.counter, t.version, t.edited_at, t.token_epoch, t.token_holder%s, t.table_id, 0::int8, 0::int8, %s, t.key, %s))"
        .formatted(flag, schemaVersionId, values);
  }
}

package org.rowship.storage.store;

import java.nio.ByteBuffer;
import java.sql.Array;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;

/**
 * Set-based statements on one replicated table. Each takes changes of one schema version with
 * distinct keys. A write happens only if the stored row is the change's base, and returns the
 * changes it skipped.
 */
public final class RowStore {
  static final String IS_BASE = "t._origin = u.base_origin AND t._origin_counter = u.base_counter";

  /** A stored row, with its unique columns as from {@link UniqueColumns#projectImage}. */
  public record LockedRow(ChangeId id, ByteBuffer uniqueImage) {}

  private final Supplier<Connection> connection;
  private final SchemaVersion schemaVersion;
  private final UniqueColumns uniqueColumns;
  private final RowSql rowSql;
  private final String keyMatch;
  private final @Nullable String arbiterName;

  /** Creates a store whose updates assign all columns. */
  public RowStore(Connection connection, SchemaVersion schemaVersion) {
    this(() -> connection, schemaVersion, UniqueColumns.NONE, false, null);
  }

  /** Asks for the connection only when a statement's parameters are ready. */
  public RowStore(Supplier<Connection> connection, Table table) {
    this(
        connection,
        table.schemaVersion(),
        UniqueColumns.of(table),
        false,
        table.writeTraits().arbiterName());
  }

  private RowStore(
      Supplier<Connection> connection,
      SchemaVersion schemaVersion,
      UniqueColumns uniqueColumns,
      boolean keepsEpoch,
      @Nullable String arbiterName) {
    this.arbiterName = arbiterName;
    this.connection = connection;
    this.schemaVersion = schemaVersion;
    this.uniqueColumns = uniqueColumns;
    rowSql = new RowSql(schemaVersion, uniqueColumns, keepsEpoch);
    keyMatch = rowSql.getKeyMatch();
  }

  /**
   * Returns a faster store for {@code changes}, each of which descends from the row that it
   * replaces.
   */
  public RowStore forSuccessors(List<Change> changes) {
    return new RowStore(
        connection, schemaVersion, uniqueColumns, RowSql.keepsEpoch(changes), arbiterName);
  }

  /**
   * Returns the stored rows with the keys of {@code changes}, and locks them if {@code lock}. Each
   * has an empty array as its values, which only a {@link WinnerReader} reads.
   */
  public List<Change> readStamps(List<Change> changes, boolean lock) throws SQLException {
    if (changes.isEmpty()) {
      return List.of();
    }
    ChangeRelation relation = ChangeRelation.ofKeys(schemaVersion, changes);
    return Sql.query(
        connection.get(),
        "SELECT %s FROM %s, %s"
            .formatted(
                StoredChanges.getRowStampRecord(schemaVersion), relation.toSql(), getLookup(lock)),
        StoredChanges::readChange,
        relation.getParameters());
  }

  List<Change> readRows(List<Change> changes, boolean lock, ReadLimit limit) throws SQLException {
    return limit.readRecords(
        connection.get(),
        changes,
        StoredChanges.getRowRecord(schemaVersion),
        ChangeRelation.ofKeys(schemaVersion, changes),
        getLookup(lock));
  }

  private String getLookup(boolean lock) {
    return schemaVersion.tableName()
        + " t WHERE "
        + keyMatch
        + (lock ? " FOR NO KEY UPDATE OF t" : "");
  }

  /** Locks the stored rows with the keys of {@code changes}. */
  public Map<RowKey, LockedRow> lockRows(List<Change> changes) throws SQLException {
    Map<RowKey, LockedRow> rows = new HashMap<>(changes.size() * 2);
    if (!changes.isEmpty()) {
      ChangeRelation relation =
          new ChangeRelation(changes).withKeyColumns(schemaVersion.keyColumns());
      Sql.forEachRow(
          connection.get(),
          "SELECT u.n, t._origin, t._origin_counter, %s FROM %s, %s t WHERE %s FOR NO KEY UPDATE OF t"
              .formatted(
                  uniqueColumns.getImageSql(),
                  relation.toSql(),
                  schemaVersion.tableName(),
                  keyMatch),
          row ->
              rows.put(
                  changes.get(row.getInt(1)).key(),
                  new LockedRow(
                      new ChangeId(row.getLong(2), row.getLong(3)),
                      ByteBuffer.wrap(row.getBytes(4)))),
          relation.getParameters());
    }
    return rows;
  }

  public List<Change> updateRows(List<Change> changes, Function<Change, Arrival> arrivals)
      throws SQLException {
    List<Change> remaining = changes;
    if (!uniqueColumns.columns().isEmpty()) {
      remaining =
          updateWhere(changes, createRowRelation(changes, arrivals).withBase(), IS_BASE, true);
    }
    return updateWhere(
        remaining, createRowRelation(remaining, arrivals).withBase(), IS_BASE, false);
  }

  /** Like {@link #updateRows}, but replaces each stored row whose change is in {@code replaced}. */
  public List<Change> replaceRows(
      List<Change> changes, Function<Change, Arrival> arrivals, VersionVector replaced)
      throws SQLException {
    StringBuilder isReplaced = new StringBuilder("CASE t._origin WHEN 0 THEN false");
    replaced
        .asMap()
        .forEach(
            (origin, counters) ->
                isReplaced.append(
                    " WHEN %s THEN t._origin_counter <@ '%s'::int8multirange"
                        .formatted(origin, counters)));
    return updateWhere(changes, createRowRelation(changes, arrivals), isReplaced + " END", false);
  }

  private List<Change> updateWhere(
      List<Change> changes, ChangeRelation relation, String condition, boolean keepsUniqueValues)
      throws SQLException {
    return changes.isEmpty()
        ? changes
        : findSkipped(changes, relation, rowSql.getUpdate(relation, condition, keepsUniqueValues));
  }

  /** Inserts rows whose keys are certainly free, which saves an index probe for each. */
  public void appendRows(List<Change> changes, Function<Change, Arrival> arrivals)
      throws SQLException {
    if (CopyCodec.canAppend(schemaVersion)) {
      ValueSupport.checkValues(connection.get(), schemaVersion, changes);
      CopyCodec.appendRows(connection.get(), schemaVersion, changes, arrivals);
      return;
    }
    ChangeRelation relation = createRowRelation(changes, arrivals);
    Sql.update(connection.get(), rowSql.getInsert(relation), relation.getParameters());
  }

  /** Like {@link #appendRows}, but has no effect and returns false if a key is not free. */
  public boolean tryAppendRows(List<Change> changes, Function<Change, Arrival> arrivals)
      throws SQLException {
    ChangeRelation relation = createRowRelation(changes, arrivals);
    return OptimisticInsert.tryInsert(connection.get(), rowSql.getInsert(relation), relation);
  }

  /** Inserts the rows whose keys are free. The caller deals with tombstones. */
  public List<Change> insertRows(List<Change> changes, Function<Change, Arrival> arrivals)
      throws SQLException {
    if (changes.isEmpty()) {
      return List.of();
    }
    ChangeRelation relation = createRowRelation(changes, arrivals);
    String arbiter =
        arbiterName == null
            ? "(" + schemaVersion.joinKeyColumns("%s", ", ") + ")"
            : "ON CONSTRAINT " + Sql.quoteIdentifier(arbiterName);
    String sql =
        "WITH written AS (%s ON CONFLICT %s DO NOTHING RETURNING 1) SELECT count(*) FROM written"
            .formatted(rowSql.getInsert(relation), arbiter);
    if (Sql.queryInt(connection.get(), sql, relation.getParameters()) == changes.size()) {
      return List.of();
    }
    // RETURNING cannot name the source row, so the rare partial insert is identified by a second
    // scan.
    ChangeRelation ids =
        new ChangeRelation(changes).withKeyColumns(schemaVersion.keyColumns()).withId();
    return findSkipped(
        changes,
        ids,
        "SELECT array_agg(u.n) FROM "
            + ids.toSql()
            + ", "
            + schemaVersion.tableName()
            + " t WHERE "
            + keyMatch
            + " AND t._origin = u.origin AND t._origin_counter = u.counter");
  }

  /** Returns the changes whose rows are not stored with their IDs and values. */
  public List<Change> findDifferentRows(List<Change> changes) throws SQLException {
    ChangeRelation relation = ChangeRelation.ofRows(schemaVersion, changes).withId();
    return findSkipped(
        changes,
        relation,
        "SELECT array_agg(u.n) FROM %s, LATERAL (SELECT * FROM %s OFFSET 0) t WHERE %s"
            .formatted(relation.toSql(), getLookup(false), rowSql.getRowMatch()));
  }

  /** Deletes rows. The caller writes their tombstones. */
  public List<Change> deleteRows(List<Change> changes) throws SQLException {
    if (changes.isEmpty()) {
      return List.of();
    }
    ChangeRelation relation =
        new ChangeRelation(changes).withKeyColumns(schemaVersion.keyColumns()).withBase();
    return findSkipped(changes, relation, rowSql.getDelete(relation, IS_BASE));
  }

  ChangeRelation createRowRelation(List<Change> changes, Function<Change, Arrival> arrivals)
      throws SQLException {
    ChangeRelation relation =
        new ChangeRelation(changes)
            .withKeyColumns(schemaVersion.keyColumns())
            .withValueColumns(schemaVersion.valueColumns())
            .withStamp()
            .withNumber("source", WireType.INT4, change -> arrivals.apply(change).sourceId())
            .withNumber("position", WireType.INT8, change -> arrivals.apply(change).position());
    ValueSupport.checkValues(connection.get(), schemaVersion, changes);
    return relation;
  }

  /** Runs {@code sql}, which returns an array of indexes, and returns the other changes. */
  private List<Change> findSkipped(List<Change> changes, ChangeRelation relation, String sql)
      throws SQLException {
    BitSet written = new BitSet(changes.size());
    Sql.forEachRow(
        connection.get(),
        sql,
        row -> {
          Array indexes = row.getArray(1);
          for (int index : indexes == null ? new Integer[0] : (Integer[]) indexes.getArray()) {
            written.set(index);
          }
        },
        relation.getParameters());
    List<Change> skipped = new ArrayList<>();
    for (int index = written.nextClearBit(0);
        index < changes.size();
        index = written.nextClearBit(index + 1)) {
      skipped.add(changes.get(index));
    }
    return skipped;
  }
}

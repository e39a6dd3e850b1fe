package org.rowship.storage.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.Loser;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.KindColumns;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * Set-based statements on the losers and the missing bases of rows. A missing base is passed as a
 * change of which only the key, the ID and the version are set.
 */
public final class ConflictStore {
  private static final String ID_MATCH = " AND t.origin = u.origin AND t.counter = u.counter";

  /** Selects {@code rowship.conflict_entry t} without its values. */
  public static final String STAMP_RECORD =
      StoredChanges.ENTRY_RECORD.replace(
          "t.row_values", "CASE WHEN t.row_values IS NOT NULL THEN ''::bytea END");

  private final Connection connection;
  private final String entryTable;
  private final String missingBaseTable;

  public ConflictStore(Connection connection) {
    this(connection, "rowship");
  }

  /** Uses the tables in {@code sideSchema}; see {@link SchemaVersion#getSideSchema()}. */
  public ConflictStore(Connection connection, String sideSchema) {
    this.connection = connection;
    entryTable = sideSchema + ".conflict_entry";
    missingBaseTable = sideSchema + ".missing_base";
  }

  public static Change createMissingBase(
      RowKey key, int schemaVersionId, ChangeId id, long version) {
    return new Change(key, schemaVersionId, null, new Stamp(id, version, 0, 0, 0), ChangeId.NONE);
  }

  /** Returns the memory that {@link #readHeadStamps} needs for each of {@code keys}. */
  public ToLongFunction<Change> measureHeadStamps(List<Change> keys) throws SQLException {
    return RowPartitioner.measureEntries(
        connection,
        keys,
        entryTable,
        "t.is_head",
        "length(t.key) + " + StoredChanges.STAMP_HEAP_BYTES);
  }

  /**
   * Returns the losers that are heads, for the keys of {@code changes}. Each that is no delete has
   * an empty array as its values.
   */
  public List<Loser> readHeadStamps(List<Change> changes) throws SQLException {
    if (changes.isEmpty()) {
      return List.of();
    }
    ChangeRelation relation = new ChangeRelation(changes).withRowKey();
    return readLosers(STAMP_RECORD, relation.toLookupSql(entryTable, "t.is_head"), relation);
  }

  /**
   * Like {@link #readHeadStamps}, for only the losers that {@code newChanges} can affect: their
   * bases, and the unreported losers that no base keeps unreported once they have arrived.
   *
   * @param missingBases the result of {@link #readAffectedBases}
   */
  public List<Loser> readAffectedStamps(List<Change> newChanges, List<Change> missingBases)
      throws SQLException {
    Set<ChangeId> newIds = newChanges.stream().map(Change::id).collect(Collectors.toSet());
    Map<RowKey, Change> arrivedByKey = new HashMap<>();
    Map<RowKey, Long> missingVersions = new HashMap<>();

    for (Change base : missingBases) {
      if (newIds.contains(base.id())) {
        arrivedByKey.put(base.key(), base);
      } else {
        missingVersions.merge(base.key(), base.stamp().version(), Math::max);
      }
    }
    List<Loser> affected = new ArrayList<>(readById(STAMP_RECORD, addBaseIds(newChanges)));
    if (!arrivedByKey.isEmpty()) {
      ChangeRelation relation =
          new ChangeRelation(List.copyOf(arrivedByKey.values()))
              .withRowKey()
              .withNumber(
                  "version", WireType.INT8, base -> missingVersions.getOrDefault(base.key(), 0L));
      affected.addAll(
          readLosers(
              STAMP_RECORD,
              relation.toLookupSql(entryTable, "NOT t.is_reported AND t.version >= u.version"),
              relation));
    }
    Map<Long, Loser> losers = new HashMap<>();
    affected.forEach(loser -> losers.put(computeConflictId(loser.change()), loser));
    return List.copyOf(losers.values());
  }

  /** Returns a change for each distinct row version that {@code changes} make or replace. */
  private static List<Change> addBaseIds(List<Change> changes) {
    Set<Change> named = new LinkedHashSet<>();
    for (Change change : changes) {
      named.add(createMissingBase(change.key(), change.schemaVersionId(), change.id(), 0));
      named.add(createMissingBase(change.key(), change.schemaVersionId(), change.base(), 0));
    }
    return List.copyOf(named);
  }

  /** Returns the heads with the key and the ID of one of {@code changes}, with their values. */
  public List<Loser> findHeads(List<Change> changes) throws SQLException {
    return readById(StoredChanges.ENTRY_RECORD, changes);
  }

  private List<Loser> readById(String record, List<Change> changes) throws SQLException {
    ChangeRelation relation = withConflictIds(changes).withId();
    return readLosers(
        record,
        relation.toSql()
            + ", LATERAL (SELECT * FROM "
            + entryTable
            + " t WHERE t.conflict_id = u.conflict_id"
            + ID_MATCH
            + " OFFSET 0) t WHERE t.is_head",
        relation);
  }

  private List<Loser> readLosers(String record, String fromClause, ChangeRelation relation)
      throws SQLException {
    return Sql.query(
        connection,
        "SELECT " + record + ", t.is_reported FROM " + fromClause,
        row -> new Loser(StoredChanges.readChange(row), row.getBoolean(2)),
        relation.getParameters());
  }

  public List<Change> readMissingBases(List<Change> changes) throws SQLException {
    ChangeRelation relation = new ChangeRelation(changes).withRowKey();
    return readBases(changes, relation.toLookupSql(missingBaseTable, "true"), relation);
  }

  /**
   * Returns the missing bases that decide the merge of {@code newChanges} into the rows of {@code
   * keys}: those that they name, and for each row the other one with the highest version.
   */
  public List<Change> readAffectedBases(List<Change> keys, List<Change> newChanges)
      throws SQLException {
    List<Change> named = addBaseIds(newChanges);
    ChangeRelation ids = new ChangeRelation(named).withRowKey().withId();
    List<Change> bases =
        new ArrayList<>(
            readBases(named, ids.toLookupSql(missingBaseTable, "true" + ID_MATCH), ids));

    Multiset<RowKey> namedCounts = HashMultiset.create(Lists.transform(bases, Change::key));
    ChangeRelation rows =
        new ChangeRelation(keys)
            .withRowKey()
            .withNumber("named_count", WireType.INT4, key -> namedCounts.count(key.key()));
    String highest = "t.version > 0 ORDER BY t.version DESC LIMIT u.named_count + 1";
    bases.addAll(readBases(keys, rows.toLookupSql(missingBaseTable, highest), rows));
    return bases.stream().distinct().toList();
  }

  private List<Change> readBases(List<Change> changes, String fromClause, ChangeRelation relation)
      throws SQLException {
    return Sql.query(
        connection,
        "SELECT u.n, t.origin, t.counter, t.version FROM " + fromClause,
        row -> {
          Change change = changes.get(row.getInt(1));
          return createMissingBase(
              change.key(),
              change.schemaVersionId(),
              new ChangeId(row.getLong(2), row.getLong(3)),
              row.getLong(4));
        },
        relation.getParameters());
  }

  public void insertMissingBases(List<Change> bases) throws SQLException {
    if (!bases.isEmpty()) {
      ChangeRelation relation = new ChangeRelation(bases).withRowKey().withStamp();
      Sql.update(
          connection,
          "INSERT INTO "
              + missingBaseTable
              + " SELECT origin, counter, version, table_id, key FROM "
              + relation.toSql(),
          relation.getParameters());
    }
  }

  public void deleteMissingBases(List<Change> bases) throws SQLException {
    if (!bases.isEmpty()) {
      ChangeRelation relation = new ChangeRelation(bases).withRowKey().withId();
      Sql.update(
          connection,
          "DELETE FROM "
              + missingBaseTable
              + " t USING "
              + relation.toSql()
              + ChangeRelation.KEY_MATCH
              + ID_MATCH,
          relation.getParameters());
    }
  }

  public void deleteEntries(List<Change> losers) throws SQLException {
    updateEntries(losers, "DELETE FROM " + entryTable + " t USING ");
  }

  public void markReported(List<Change> losers) throws SQLException {
    updateEntries(losers, "UPDATE " + entryTable + " t SET is_reported = true FROM ");
  }

  public void markSuperseded(List<Change> losers) throws SQLException {
    updateEntries(losers, "UPDATE " + entryTable + " t SET is_head = false FROM ");
  }

  /**
   * Logs heads of one schema version. An existing entry keeps its values, and becomes a head.
   *
   * @param winners returns a loser's winner
   */
  void insertHeads(
      SchemaVersion schemaVersion,
      List<Change> losers,
      boolean isReported,
      Function<Change, Change> winners)
      throws SQLException {
    if (losers.isEmpty()) {
      return;
    }
    ChangeRelation relation =
        withConflictIds(losers)
            .withNewKey()
            .withNumber("winner_origin", WireType.INT8, loser -> winners.apply(loser).id().origin())
            .withNumber(
                "winner_counter", WireType.INT8, loser -> winners.apply(loser).id().counter())
            .withBytes("winner_new_key", loser -> KindColumns.encodeNewKey(winners.apply(loser)));
    Map<String, String> columns = new LinkedHashMap<>(getEntryColumns(true, isReported));
    columns.put("first_winner_origin", "winner_origin");
    columns.put("first_winner_counter", "winner_counter");
    columns.put("first_winner_new_key", "convert_from(winner_new_key, 'UTF8')");
    columns.put("is_first_winner_local", "winner_origin = (SELECT rowship.get_origin())");
    if (insertEntries(entryTable, schemaVersion, relation, columns) < losers.size()) {
      updateEntries(
          losers,
          "UPDATE " + entryTable + " t SET is_head = true, is_reported = " + isReported + " FROM ");
    }
  }

  /** Logs losers of one schema version that are no heads. */
  public void insertSuperseded(SchemaVersion schemaVersion, List<Change> losers)
      throws SQLException {
    insertEntries(entryTable, schemaVersion, losers, false, true);
  }

  /** Logs losers in a table with the columns of {@code rowship.conflict_entry}. */
  public void insertEntries(
      String logName,
      SchemaVersion schemaVersion,
      List<Change> losers,
      boolean isHead,
      boolean isReported)
      throws SQLException {
    insertEntries(
        logName,
        schemaVersion,
        withConflictIds(losers).withNewKey(),
        getEntryColumns(isHead, isReported));
  }

  private static Map<String, String> getEntryColumns(boolean isHead, boolean isReported) {
    return ImmutableMap.of(
        "conflict_id",
        "conflict_id",
        "new_key",
        ChangeRelation.NEW_KEY,
        "is_head",
        String.valueOf(isHead),
        "is_reported",
        String.valueOf(isReported));
  }

  /**
   * Logs changes in a table like {@code rowship.conflict_entry}, with SQL for its other columns.
   */
  public void insertEntries(
      String logName,
      SchemaVersion schemaVersion,
      List<Change> losers,
      Map<String, String> otherColumns)
      throws SQLException {
    insertEntries(logName, schemaVersion, new ChangeRelation(losers), otherColumns);
  }

  private int insertEntries(
      String logName,
      SchemaVersion schemaVersion,
      ChangeRelation losers,
      Map<String, String> otherColumns)
      throws SQLException {
    ChangeRelation relation =
        losers
            .withRowKey()
            .withStamp()
            .withBytes("row_values", Change::values)
            .withKeyColumns(schemaVersion.keyColumns())
            .withValueColumns(schemaVersion.valueColumns());
    return Sql.update(
        connection,
        """
        INSERT INTO %1$s (%2$s, table_id, key, row_values, %3$s, shape_id, %6$s)
        SELECT %2$s, table_id, key, row_values, %4$s, %5$s, %7$s
        FROM %8$s ON CONFLICT DO NOTHING
        """
            .formatted(
                logName,
                ChangeRelation.STAMP,
                String.join(", ", otherColumns.keySet()),
                String.join(", ", otherColumns.values()),
                schemaVersion.id(),
                RowJson.COLUMNS,
                new RowJson(schemaVersion).toSelectList(),
                relation.toSql()),
        relation.getParameters());
  }

  private static ChangeRelation withConflictIds(List<Change> losers) {
    return new ChangeRelation(losers)
        .withNumber("conflict_id", WireType.INT8, ConflictStore::computeConflictId);
  }

  private static long computeConflictId(Change loser) {
    return computeConflictId(loser.key(), loser.id());
  }

  public static long computeConflictId(RowKey rowKey, ChangeId loserId) {
    byte[] key = rowKey.image();
    ByteBuffer input = ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES + key.length);
    input.putInt(rowKey.tableId()).putLong(loserId.origin()).putLong(loserId.counter());
    return Hashing.sha256().hashBytes(input.put(key).array()).asLong() & Long.MAX_VALUE;
  }

  private void updateEntries(List<Change> losers, String statementStart) throws SQLException {
    if (!losers.isEmpty()) {
      ChangeRelation relation = withConflictIds(losers).withId();
      // ANY forces an index probe for each change, as in ChangeRelation.KEY_MATCH.
      String condition = " WHERE t.conflict_id = ANY (ARRAY[u.conflict_id])" + ID_MATCH;
      Sql.update(
          connection, statementStart + relation.toSql() + condition, relation.getParameters());
    }
  }
}

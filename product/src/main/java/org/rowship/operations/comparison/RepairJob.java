package org.rowship.operations.comparison;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.verify.HeadUnion;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.apply.ApplyJob;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.replication.apply.SlowPath;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.Arrival;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.ComparisonRequests;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.OutboxStore;
import org.rowship.storage.store.RowPartitioner;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.TombstoneStore;
import org.rowship.storage.store.WinnerReader;

/**
 * Replaces the heads of some keys by another office's, or merges the two, and logs the replaced
 * values. It skips a key that has changed since the comparison.
 */
final class RepairJob implements ApplyJob {
  private static final String LOSERS =
      "SELECT %s FROM %s, LATERAL (SELECT * FROM rowship.conflict_entry t WHERE t.table_id = u.table_id AND t.key = u.key AND t.is_head OFFSET 0) t";
  private static final int MAX_LOSER_BYTES = Change.MAX_IMAGE_BYTES;

  private final HeadQueries queries;
  private final SchemaVersion schemaVersion;
  private final Map<String, List<HeadDigest>> expected;
  private final Map<RowKey, List<Change>> sourceHeads;
  private final int sourceId;
  private final @Nullable VersionVector unproven;
  private final Map<RowKey, List<Change>> newHeads = new HashMap<>();
  private final List<String> repairedKeys = new ArrayList<>();
  private final VersionVector.Builder deliveredIds = new VersionVector.Builder();

  /** Merges by {@link HeadUnion} if {@code unproven} is set, and replaces otherwise. */
  RepairJob(
      HeadQueries scanQueries,
      Map<String, List<HeadDigest>> expected,
      List<Change> sourceHeads,
      int sourceId,
      @Nullable VersionVector unproven) {
    this.unproven = unproven;
    queries = scanQueries.withoutScan();
    schemaVersion = queries.getSchemaVersion();
    this.expected = expected;
    this.sourceHeads = sourceHeads.stream().collect(Collectors.groupingBy(Change::key));
    this.sourceId = sourceId;
  }

  /** Returns the winner and the losers that are heads, for each key of {@code group}. */
  static List<Change> readHeads(Connection connection, WinnerReader.Group group)
      throws SQLException {
    List<Change> keys = group.keys();
    List<Change> heads = new ArrayList<>(group.rows());
    heads.addAll(group.tombstones());
    ChangeRelation relation = new ChangeRelation(keys).withRowKey();
    heads.addAll(
        Sql.query(
            connection,
            LOSERS.formatted(StoredChanges.ENTRY_RECORD, relation.toSql()),
            StoredChanges::readChange,
            relation.getParameters()));
    return heads;
  }

  /** Returns the memory that the losers of each key need. */
  static ToLongFunction<Change> measureLosers(
      Connection connection, SchemaVersion table, List<Change> keys) throws SQLException {
    ToLongFunction<Change> loserBytes =
        RowPartitioner.measureEntries(
            connection, keys, "rowship.conflict_entry", "t.is_head", "length(t.row_values)");
    if (keys.stream().anyMatch(key -> loserBytes.applyAsLong(key) > MAX_LOSER_BYTES)) {
      throw new SQLException(
          "the conflicts of one row of %s have more than %s bytes; rebuild the office instead"
              .formatted(table.tableName(), MAX_LOSER_BYTES));
    }
    ToLongFunction<Change> stampBytes = new ConflictStore(connection).measureHeadStamps(keys);
    return key -> loserBytes.applyAsLong(key) + stampBytes.applyAsLong(key);
  }

  List<String> getRepairedKeys() {
    return repairedKeys;
  }

  @Override
  public VersionVector getVersionVector() {
    return VersionVector.EMPTY;
  }

  @Override
  public Arrival getArrival(Change change) {
    return new Arrival(sourceId, 0);
  }

  @Override
  public void apply(ApplyTransaction transaction) throws SQLException {
    Connection connection = transaction.getConnection();
    repairedKeys.clear();
    List<Change> keys = queries.toChanges(List.copyOf(expected.keySet()));
    RowPartitioner.forEachGroup(
        keys,
        measureLosers(connection, schemaVersion, keys),
        group -> repairKeys(transaction, group));
    if (unproven != null && !repairedKeys.isEmpty()) {
      ComparisonRequests.recordRepair(
          connection, sourceId, repairedKeys.size(), deliveredIds.build());
    }
    // The log cannot replay this transaction, so its commit is flushed.
    Sql.execute(connection, "SET LOCAL synchronous_commit = local");
  }

  private void repairKeys(ApplyTransaction transaction, List<Change> candidates)
      throws SQLException {
    Connection connection = transaction.getConnection();
    new TombstoneStore(connection, schemaVersion).lockKeys(candidates);
    new RowStore(connection, schemaVersion).readStamps(candidates, true);
    new WinnerReader(connection, schemaVersion)
        .forEachGroup(
            filterKeys(connection, candidates, true), group -> repairGroup(transaction, group));
  }

  private void repairGroup(ApplyTransaction transaction, WinnerReader.Group group)
      throws SQLException {
    Connection connection = transaction.getConnection();
    List<Change> keys = group.keys();
    List<Change> heads = readHeads(connection, group);
    newHeads.clear();
    newHeads.putAll(sourceHeads);
    if (unproven != null) {
      for (var row : heads.stream().collect(Collectors.groupingBy(Change::key)).entrySet()) {
        newHeads.put(
            row.getKey(),
            HeadUnion.mergeHeads(
                row.getValue(), sourceHeads.getOrDefault(row.getKey(), List.of()), unproven));
      }
    }
    logReplacedHeads(transaction, heads);
    clearKeys(transaction, group);
    transaction
        .getChecks()
        .applyBisecting(
            keys.stream().filter(key -> newHeads.containsKey(key.key())).toList(),
            Change::key,
            part ->
                SlowPath.mergeRows(
                    transaction,
                    part,
                    (key, stored, isKnown) ->
                        stored.mergeSnapshot(
                            new RowHeads(requireNonNull(newHeads.get(key)), Map.of()),
                            id -> true,
                            id -> false)));
    // After a rollback, another key can have a head with the same ID.
    Set<Map.Entry<RowKey, ChangeId>> earlierHeads =
        heads.stream().map(head -> Map.entry(head.key(), head.id())).collect(Collectors.toSet());
    for (Change key : filterKeys(connection, keys, false)) {
      repairedKeys.add(encodeKey(key));
      sourceHeads.getOrDefault(key.key(), List.of()).stream()
          .filter(head -> !earlierHeads.contains(Map.entry(head.key(), head.id())))
          .forEach(head -> deliveredIds.add(VersionVector.of(head.id())));
    }
  }

  /** Returns the keys whose heads are, or are not, those that the comparison saw. */
  private List<Change> filterKeys(Connection connection, List<Change> keys, boolean isExpected)
      throws SQLException {
    Map<String, List<HeadDigest>> actual =
        queries.readDigests(connection, keys.stream().map(RepairJob::encodeKey).toList());
    return keys.stream()
        .filter(key -> getDigests(actual, key).equals(getDigests(expected, key)) == isExpected)
        .toList();
  }

  private static Set<HeadDigest> getDigests(Map<String, List<HeadDigest>> digests, Change key) {
    return digests.getOrDefault(encodeKey(key), List.of()).stream()
        .map(HeadDigest::withoutDetail)
        .collect(Collectors.toSet());
  }

  private static String encodeKey(Change key) {
    return HeadQueries.encodeKey(key.key().image());
  }

  /** A replaced row's change ID belongs to the source's row, so its entry gets a new one. */
  private void logReplacedHeads(ApplyTransaction transaction, List<Change> heads)
      throws SQLException {
    Connection connection = transaction.getConnection();
    List<Change> replaced = new ArrayList<>();
    for (Change head : heads) {
      boolean isKept =
          newHeads.getOrDefault(head.key(), List.of()).stream()
              .anyMatch(other -> Arrays.equals(other.values(), head.values()));
      if (!head.isDelete() && !isKept) {
        replaced.add(withNewId(connection, head));
      }
    }
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(replaced).entrySet()) {
      new ConflictStore(connection)
          .insertEntries(
              "rowship.violation",
              group.getKey(),
              group.getValue(),
              Map.of("cause", "'repair'", "is_head", "false", "is_reported", "true"));
    }
  }

  /**
   * Leaves no head that the merge would keep. A row that stays gets an ID that the source lacks and
   * is not deleted, because an application that waits for its lock would then miss it.
   */
  private void clearKeys(ApplyTransaction transaction, WinnerReader.Group group)
      throws SQLException {
    List<Change> keys = group.keys();
    Connection connection = transaction.getConnection();
    RowStore rows = new RowStore(connection, schemaVersion);
    List<Change> updates = new ArrayList<>();
    List<Change> deletes = new ArrayList<>();
    for (Change row : group.rows()) {
      if (newHeads.containsKey(row.key())) {
        updates.add(withNewId(connection, row));
      } else {
        deletes.add(new Change(row.key(), row.schemaVersionId(), null, row.stamp(), row.id()));
      }
    }
    transaction.getChecks().recordWrites(deletes);
    rows.deleteRows(deletes);
    rows.updateRows(updates, this::getArrival);
    new TombstoneStore(connection, schemaVersion).deleteTombstones(keys);
    ChangeRelation relation = new ChangeRelation(keys).withRowKey();
    for (String log : List.of("rowship.conflict_entry", "rowship.violation")) {
      Sql.update(
          connection,
          "DELETE FROM "
              + log
              + " t USING "
              + relation.toSql()
              + " WHERE t.table_id = u.table_id AND t.key = u.key AND t.is_head",
          relation.getParameters());
    }
  }

  private static Change withNewId(Connection connection, Change change) throws SQLException {
    ChangeId id = OutboxStore.drawChangeId(connection);
    Stamp old = change.stamp();
    return new Change(
        change.key(),
        change.schemaVersionId(),
        change.values(),
        new Stamp(id, old.version(), old.editedAtMicros(), old.tokenHolder(), old.tokenEpoch()),
        change.id());
  }
}

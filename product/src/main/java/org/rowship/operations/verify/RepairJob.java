package org.rowship.operations.verify;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.apply.ApplyJob;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.replication.apply.SlowPath;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.Arrival;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.TombstoneStore;

/**
 * Replaces the heads of some keys by another office's, and logs the replaced values. It skips a key
 * that has changed since the comparison.
 */
final class RepairJob implements ApplyJob {
  private final SchemaVersion schemaVersion;
  private final Map<String, List<HeadDigest>> expected;
  private final Map<RowKey, List<Change>> sourceHeads;
  private final int sourceId;
  private List<String> repairedKeys = List.of();

  RepairJob(
      SchemaVersion schemaVersion,
      Map<String, List<HeadDigest>> expected,
      List<Change> sourceHeads,
      int sourceId) {
    this.schemaVersion = schemaVersion;
    this.expected = expected;
    this.sourceHeads = sourceHeads.stream().collect(Collectors.groupingBy(Change::key));
    this.sourceId = sourceId;
  }

  /** Returns the winner and the open losers of each key. */
  static List<Change> readHeads(
      Connection connection, SchemaVersion schemaVersion, List<Change> keys) throws SQLException {
    List<Change> heads =
        new ArrayList<>(new RowStore(connection, schemaVersion).readRows(keys, false));
    heads.addAll(new TombstoneStore(connection, schemaVersion).readTombstones(keys));
    new ConflictStore(connection).readHeads(keys).forEach(loser -> heads.add(loser.change()));
    return heads;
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
    HeadQueries queries = new HeadQueries(schemaVersion, VersionVector.EMPTY);
    List<String> candidates = List.copyOf(expected.keySet());
    new TombstoneStore(connection, schemaVersion).lockKeys(queries.toChanges(candidates));
    new RowStore(connection, schemaVersion).readRows(queries.toChanges(candidates), true);
    Map<String, List<HeadDigest>> actual = queries.readDigests(connection, candidates);
    repairedKeys =
        candidates.stream()
            .filter(
                key ->
                    Set.copyOf(actual.getOrDefault(key, List.of()))
                        .equals(Set.copyOf(requireNonNull(expected.get(key)))))
            .toList();
    List<Change> keys = queries.toChanges(repairedKeys);
    logReplacedHeads(transaction, keys);
    clearKeys(transaction, keys);
    transaction
        .getChecks()
        .applyBisecting(
            keys.stream().filter(key -> sourceHeads.containsKey(key.key())).toList(),
            Change::key,
            part ->
                SlowPath.mergeRows(
                    transaction,
                    part,
                    (key, heads, isKnown) ->
                        heads.mergeSnapshot(
                            new RowHeads(requireNonNull(sourceHeads.get(key)), Map.of()),
                            id -> true,
                            id -> false)));
    // The log cannot replay this transaction, so its commit is flushed.
    Sql.execute(connection, "SET LOCAL synchronous_commit = on");
  }

  /** A replaced row's change ID belongs to the source's row, so its entry gets a new one. */
  private void logReplacedHeads(ApplyTransaction transaction, List<Change> keys)
      throws SQLException {
    Connection connection = transaction.getConnection();
    List<Change> replaced = new ArrayList<>();
    for (Change head : readHeads(connection, schemaVersion, keys)) {
      boolean isKept =
          sourceHeads.getOrDefault(head.key(), List.of()).stream()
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
  private void clearKeys(ApplyTransaction transaction, List<Change> keys) throws SQLException {
    Connection connection = transaction.getConnection();
    RowStore rows = new RowStore(connection, schemaVersion);
    List<Change> updates = new ArrayList<>();
    List<Change> deletes = new ArrayList<>();
    for (Change row : rows.readRows(keys, false)) {
      if (sourceHeads.containsKey(row.key())) {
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
    ChangeId id =
        Sql.queryOne(
            connection,
            "SELECT rowship.get_origin(), nextval('rowship.change_counter')",
            row -> new ChangeId(row.getLong(1), row.getLong(2)));
    Stamp old = change.stamp();
    return new Change(
        change.key(),
        change.schemaVersionId(),
        change.values(),
        new Stamp(id, old.version(), old.editedAtMicros(), old.tokenHolder(), old.tokenEpoch()),
        change.id());
  }
}

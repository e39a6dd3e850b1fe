package org.rowship.verify;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rowship.apply.ApplyJob;
import org.rowship.apply.ApplyTransaction;
import org.rowship.apply.SlowPath;
import org.rowship.catalog.Shape;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.verify.HeadDigest;
import org.rowship.database.Sql;
import org.rowship.store.Arrival;
import org.rowship.store.ChangeRelation;
import org.rowship.store.ConflictStore;
import org.rowship.store.RowStore;
import org.rowship.store.TombstoneStore;

/**
 * Replaces the heads of some keys by another office's, and logs the replaced values. It skips a key
 * that has changed since the comparison.
 */
final class RepairJob implements ApplyJob {
  private final Shape shape;
  private final Map<String, List<HeadDigest>> expected;
  private final Map<RowKey, List<Change>> sourceHeads;
  private final int sourceId;
  private List<String> repairedKeys = List.of();

  RepairJob(
      Shape shape, Map<String, List<HeadDigest>> expected, List<Change> sourceHeads, int sourceId) {
    this.shape = shape;
    this.expected = expected;
    this.sourceHeads = sourceHeads.stream().collect(Collectors.groupingBy(Change::key));
    this.sourceId = sourceId;
  }

  /** Returns the winner and the open losers of each key. */
  static List<Change> readHeads(Connection connection, Shape shape, List<Change> keys)
      throws SQLException {
    List<Change> heads = new ArrayList<>(new RowStore(connection, shape).readRows(keys, false));
    heads.addAll(new TombstoneStore(connection, shape).readTombstones(keys));
    new ConflictStore(connection).readHeads(keys).forEach(loser -> heads.add(loser.change()));
    return heads;
  }

  List<String> getRepairedKeys() {
    return repairedKeys;
  }

  @Override
  public Knowledge getKnowledge() {
    return Knowledge.EMPTY;
  }

  @Override
  public Arrival getArrival(Change change) {
    return new Arrival(sourceId, 0);
  }

  @Override
  public void apply(ApplyTransaction transaction) throws SQLException {
    Connection connection = transaction.getConnection();
    HeadQueries queries = new HeadQueries(shape, Knowledge.EMPTY);
    List<String> candidates = List.copyOf(expected.keySet());
    new TombstoneStore(connection, shape).lockKeys(queries.toChanges(candidates));
    new RowStore(connection, shape).readRows(queries.toChanges(candidates), true);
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
                        heads.mergeState(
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
    for (Change head : readHeads(connection, shape, keys)) {
      boolean isKept =
          sourceHeads.getOrDefault(head.key(), List.of()).stream()
              .anyMatch(other -> Arrays.equals(other.values(), head.values()));
      if (!head.isDelete() && !isKept) {
        replaced.add(withNewId(connection, head));
      }
    }
    for (Map.Entry<Shape, List<Change>> group : transaction.groupByShape(replaced).entrySet()) {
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
    RowStore rows = new RowStore(connection, shape);
    List<Change> updates = new ArrayList<>();
    List<Change> deletes = new ArrayList<>();
    for (Change row : rows.readRows(keys, false)) {
      if (sourceHeads.containsKey(row.key())) {
        updates.add(withNewId(connection, row));
      } else {
        deletes.add(new Change(row.key(), row.shapeId(), null, row.stamp(), row.id()));
      }
    }
    transaction.getChecks().recordWrites(deletes);
    rows.deleteRows(deletes);
    rows.updateRows(updates, this::getArrival);
    new TombstoneStore(connection, shape).deleteTombstones(keys);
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
        change.shapeId(),
        change.values(),
        new Stamp(id, old.version(), old.editedAtMicros(), old.tokenHolder(), old.tokenEpoch()),
        change.id());
  }
}

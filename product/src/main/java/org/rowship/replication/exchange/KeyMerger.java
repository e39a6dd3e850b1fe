package org.rowship.replication.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.segment.SnapshotRole;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.replication.apply.StoredRow;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.store.AbsentBases;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.ConflictWriter;
import org.rowship.storage.store.RowPartitioner;
import org.rowship.storage.store.WinnerReader;

/**
 * Sets the shadows of some keys to the merge of the live tables and the snapshot. The result does
 * not depend on what the shadows held, so a key can be merged any number of times. The caller's
 * transaction must see one consistent state of these keys.
 */
record KeyMerger(
    ShadowSet shadows,
    ExchangeSource source,
    VersionVector replaced,
    AppliedVersionVector applied,
    ShadowConstraints constraints) {
  static final String COPY_RECEIVED_LOSERS =
      "INSERT INTO rowship_shadow.conflict_entry SELECT * FROM rowship_shadow.received_loser";

  /**
   * Takes distinct keys of one table, and the IDs of their conflict entries that were written.
   *
   * @return whether a row of the shadow had to be written, which older MVCC snapshots do not see
   */
  boolean mergeKeys(
      Connection connection, SchemaVersion live, List<Change> keys, long[] conflictIds)
      throws SQLException {
    Sql.execute(
        connection,
        "SET LOCAL enable_seqscan = off; SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off; SET LOCAL enable_bitmapscan = off");
    ShadowSet.ShadowTable table = shadows.findTable(live.tableId());
    copyConflicts(connection, keys, conflictIds, table != null);
    copyReceivedLosers(connection, keys);
    if (table == null) {
      return false;
    }
    AtomicBoolean hasWritten = new AtomicBoolean();
    ToLongFunction<Change> savedBytes = new SavedVersions(connection).measureChanges(keys);
    ToLongFunction<Change> loserBytes =
        new ConflictStore(connection, "rowship_shadow").measureHeadStamps(keys);
    RowPartitioner.forEachGroup(
        keys,
        key -> savedBytes.applyAsLong(key) + loserBytes.applyAsLong(key),
        group ->
            new WinnerReader(connection, live)
                .forEachGroup(
                    group, liveGroup -> mergeLiveGroup(connection, table, liveGroup, hasWritten)));
    // The merge can have deleted an unreported entry that the sender has reported.
    copyReceivedLosers(connection, keys);
    return hasWritten.get();
  }

  private void mergeLiveGroup(
      Connection connection,
      ShadowSet.ShadowTable table,
      WinnerReader.Group liveGroup,
      AtomicBoolean hasWritten)
      throws SQLException {
    Map<RowKey, StoredRow> liveRows = readLiveRows(connection, liveGroup);
    new WinnerReader(connection, table.getShadow())
        .forEachGroup(
            liveGroup.keys(),
            shadowGroup -> {
              if (mergeGroup(connection, table, liveRows, shadowGroup)) {
                hasWritten.set(true);
              }
            });
  }

  private static void copyReceivedLosers(Connection connection, List<Change> keys)
      throws SQLException {
    Sql.update(
        connection,
        COPY_RECEIVED_LOSERS + " WHERE table_id = ? AND key = ANY (?) ON CONFLICT DO NOTHING",
        keys.get(0).key().tableId(),
        toImages(keys));
  }

  private static BinaryArray toImages(List<Change> keys) {
    BinaryArray images = new BinaryArray(WireType.BYTEA, keys.size());
    keys.forEach(key -> images.addBytes(key.key().image()));
    return images;
  }

  /** The evictions of an exchanged table follow from the shadow's own rows. */
  private void copyConflicts(
      Connection connection, List<Change> keys, long[] conflictIds, boolean isExchanged)
      throws SQLException {
    BinaryArray images = toImages(keys);
    String hasKey = "table_id = " + keys.get(0).key().tableId() + " AND key = ANY (?)";
    Sql.update(
        connection,
        "DELETE FROM rowship_shadow.conflict_entry WHERE is_head AND " + hasKey,
        images);
    copyEntries(
        connection,
        "conflict_entry",
        "conflict_id = ANY (?::int8[] || ARRAY(SELECT conflict_id FROM rowship.conflict_entry WHERE is_head AND "
            + hasKey
            + "))",
        conflictIds,
        images);
    copyEntries(connection, "missing_base", hasKey, images);
    copyEntries(
        connection, "violation", hasKey + (isExchanged ? " AND cause <> 'eviction'" : ""), images);
  }

  private void copyEntries(
      Connection connection, String tableName, String condition, Object... parameters)
      throws SQLException {
    Sql.update(
        connection, "DELETE FROM rowship_shadow." + tableName + " WHERE " + condition, parameters);
    Sql.update(
        connection,
        "INSERT INTO rowship_shadow.%1$s (%2$s) SELECT %2$s FROM rowship.%1$s WHERE %3$s"
            .formatted(
                tableName,
                shadows.getSideRelation(tableName).getRoot().writableColumns(),
                condition),
        parameters);
  }

  private boolean mergeGroup(
      Connection connection,
      ShadowSet.ShadowTable table,
      Map<RowKey, StoredRow> liveRows,
      WinnerReader.Group shadowGroup)
      throws SQLException {
    List<Change> keys = shadowGroup.keys();
    ConflictStore conflicts = new ConflictStore(connection, "rowship_shadow");

    ShadowWriter writer =
        new ShadowWriter(connection, table.getShadow(), source, constraints, shadowGroup);
    ListMultimap<RowKey, Change> received = readReceivedChanges(connection, keys, writer);
    VersionVector known = applied.getAfterCommits();
    Predicate<ChangeId> isKnown = id -> id.origin() == source.localOrigin() || known.contains(id);
    Map<RowKey, ChangeId> bases =
        source.isTransaction()
            ? new TransactionBases(connection).readContestedBases(keys)
            : Map.of();
    ConflictWriter conflictWriter = new ConflictWriter();
    VersionVector.Builder absentBases = new VersionVector.Builder();
    for (Change key : keys) {
      StoredRow stored = requireNonNull(liveRows.get(key.key()));
      RowHeads heads = stored.toHeads();
      RowHeads sender = SnapshotRole.toHeads(received.get(key.key()));
      Change winner = stored.winner;
      if (!sender.getHeads().isEmpty()) {
        // A change outranks its ancestors, so the winner needs no version vector.
        for (Change head : sender.getHeads()) {
          if (!source.mayLackValues(head)
              && (winner == null || head.stamp().compareTo(winner.stamp()) > 0)) {
            winner = head;
          }
        }
        ChangeId base = bases.get(key.key());
        if (base == null) {
          heads.mergeSnapshot(sender, replaced::contains, isKnown);
        } else {
          Change change = sender.getWinner().withBase(base);
          if (heads.lacksKnownBase(change, isKnown)) {
            absentBases.add(VersionVector.of(base));
          }
          heads.applyChange(change, isKnown);
        }
        // known can be newer than this transaction's MVCC snapshot. Such a key is merged again.
        if (!heads.getHeads().isEmpty()) {
          conflictWriter.addRow(stored.losers, stored.missingBases, heads);
        }
      }
      writer.setWinner(key.key(), winner);
    }
    conflictWriter.writeDifferences(conflicts, table.getLive());
    AbsentBases.recordBases(connection, table.getLive().tableId(), absentBases.build());

    return writer.writeDifferences(
        version ->
            received.get(version.key()).stream()
                .anyMatch(
                    change ->
                        SnapshotRole.of(change) == SnapshotRole.HEAD
                            && change.id().equals(version.id())));
  }

  /**
   * Replay can mirror other changes that the snapshot covers, such as a tombstone beside its
   * successor. The snapshot's winner outranks them all, and its losers were saved by the load.
   */
  private ListMultimap<RowKey, Change> readReceivedChanges(
      Connection connection, List<Change> keys, ShadowWriter writer) throws SQLException {
    List<Change> versions = Lists.newArrayList(writer.getStoredVersions());
    ListMultimap<RowKey, Change> received = ArrayListMultimap.create();
    new SavedVersions(connection)
        .readChanges(keys, versions::add)
        .forEach(change -> received.put(change.key(), change));
    versions.sort(Comparator.comparing(Change::stamp).reversed());
    for (Change version : versions) {
      if (source.isNew(version.id()) && !received.containsKey(version.key())) {
        received.put(version.key(), version);
      }
    }
    return received;
  }

  /** The shadow's conflict entries equal the live ones at this point. */
  private static Map<RowKey, StoredRow> readLiveRows(
      Connection connection, WinnerReader.Group group) throws SQLException {
    Map<RowKey, StoredRow> rows = StoredRow.indexWinners(group);
    List<Change> keys = group.keys();
    ConflictStore conflicts = new ConflictStore(connection, "rowship_shadow");
    conflicts
        .readHeadStamps(keys)
        .forEach(loser -> requireNonNull(rows.get(loser.change().key())).losers.add(loser));
    conflicts
        .readMissingBases(keys)
        .forEach(base -> requireNonNull(rows.get(base.key())).missingBases.add(base));
    return rows;
  }
}

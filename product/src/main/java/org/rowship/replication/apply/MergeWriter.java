package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.conflict.SetAsideRule;
import org.rowship.core.token.EmptyToken;
import org.rowship.platform.database.RetryException;
import org.rowship.replication.constraint.TransactionChecks;
import org.rowship.storage.catalog.InternalWrite;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.ConflictWriter;
import org.rowship.storage.store.TombstoneStore;

/** Collects the differences between locked rows and their merged heads, and writes them in sets. */
final class MergeWriter {
  private final ApplyTransaction transaction;
  private final List<Change> deletes = new ArrayList<>();

  /** The deletes by an {@link EmptyToken} or the {@link SetAsideRule}, whose rows can return. */
  private final List<Change> removals = new ArrayList<>();

  private final List<Change> updates = new ArrayList<>();

  /** The keys of the updates that change only the stamp, which no replica trigger may refuse. */
  private final Set<RowKey> restampedKeys = new HashSet<>();

  private final List<Change> inserts = new ArrayList<>();
  private final List<Change> tombstones = new ArrayList<>();
  private final ConflictWriter conflicts = new ConflictWriter();
  private long promotedBytes;

  MergeWriter(ApplyTransaction transaction) {
    this.transaction = transaction;
  }

  void addRow(StoredRow stored, RowHeads merged) throws SQLException {
    Change winner = readValues(stored, merged.getWinner());
    addWinner(stored.winner, stored.isInTable, winner, merged);
    conflicts.addRow(stored.losers, stored.missingBases, merged);
  }

  /** Returns the size of the stored losers that it has read because they became winners. */
  long getPromotedBytes() {
    return promotedBytes;
  }

  /** Stored losers are read without their values, which only a promoted one needs. */
  private Change readValues(StoredRow stored, Change winner) throws SQLException {
    if (stored.losers.stream().noneMatch(loser -> loser.change().id().equals(winner.id()))) {
      return winner;
    }
    Change promoted =
        new ConflictStore(transaction.getConnection())
            .findHeads(List.of(winner)).stream()
                .findAny()
                .orElseThrow(
                    () -> new RetryException("loser " + winner.id() + " expired meanwhile"))
                .change();
    promotedBytes += promoted.getByteCount();
    return promoted;
  }

  private void addWinner(@Nullable Change stored, boolean isInTable, Change winner, RowHeads merged)
      throws RetryException {
    if (stored != null && stored.id().equals(winner.id())) {
      return;
    }
    if (winner.isDelete() || transaction.getChecks().isEvicting()) {
      if (stored == null && transaction.overlapsStream()) {
        // The stream inserts new keys without locking their tombstone entries.
        throw new RetryException(
            "a large transaction that may insert the same key is being applied");
      }
    }
    if (winner.isDelete()) {
      tombstones.add(winner);
    }
    if (stored != null
        && isInTable
        && (EmptyToken.hidesRow(winner, stored)
            || SetAsideRule.removesLoser(winner, merged.getLosers()))) {
      removals.add(winner.withBase(stored.id()));
    } else if (stored != null && isInTable) {
      (winner.isDelete() ? deletes : updates).add(winner.withBase(stored.id()));
      if (SetAsideRule.repeatsReplacement(winner, stored)) {
        restampedKeys.add(winner.key());
      }
    } else if (!winner.isDelete()) {
      inserts.add(winner);
    }
  }

  void write(SchemaVersion schemaVersion) throws SQLException {
    TransactionChecks checks = transaction.getChecks();
    if (checks.isEvicting()) {
      checks.evictCollisions(updates, true);
      checks.evictCollisions(inserts, false);
    }
    for (List<Change> writes : List.of(deletes, removals, updates, inserts)) {
      checks.recordWrites(writes);
    }
    deleteRows(deletes);
    if (!removals.isEmpty()) {
      InternalWrite.REMOVAL.runMarked(transaction.getConnection(), () -> deleteRows(removals));
    }
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(tombstones).entrySet()) {
      new TombstoneStore(transaction.getConnection(), group.getKey())
          .writeTombstones(group.getValue());
    }
    Map<Boolean, List<Change>> updatesByIsRestamp =
        updates.stream()
            .collect(Collectors.partitioningBy(update -> restampedKeys.contains(update.key())));
    updateRows(requireNonNull(updatesByIsRestamp.get(false)));
    List<Change> restamps = requireNonNull(updatesByIsRestamp.get(true));
    if (!restamps.isEmpty()) {
      InternalWrite.STAMP.runMarked(transaction.getConnection(), () -> updateRows(restamps));
    }
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(inserts).entrySet()) {
      new TombstoneStore(transaction.getConnection(), group.getKey())
          .deleteTombstones(group.getValue());
      checkWritten(
          transaction
              .getRowStore(group.getKey())
              .insertRows(group.getValue(), transaction.getArrivals()));
    }
    for (Change loser : conflicts.getNewLosers()) {
      // This throws if the loser's migration has not run here.
      transaction.getCatalog().getSchemaVersion(schemaVersion.tableId(), loser.schemaVersionId());
    }
    conflicts.writeDifferences(new ConflictStore(transaction.getConnection()), schemaVersion);
  }

  private void updateRows(List<Change> changes) throws SQLException {
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(changes).entrySet()) {
      checkWritten(
          transaction
              .getRowStore(group.getKey())
              .updateRows(group.getValue(), transaction.getArrivals()));
    }
  }

  private void deleteRows(List<Change> changes) throws SQLException {
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(changes).entrySet()) {
      checkWritten(transaction.getRowStore(group.getKey()).deleteRows(group.getValue()));
    }
  }

  private static void checkWritten(List<Change> skipped) throws RetryException {
    if (!skipped.isEmpty()) {
      throw new RetryException(
          "change "
              + skipped.get(0).id()
              + " was not written: its key was taken meanwhile, or a trigger skipped it");
    }
  }
}

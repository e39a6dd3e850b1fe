package org.rowship.coordination.token;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.Loser;
import org.rowship.core.token.EmptyToken;
import org.rowship.core.token.StaleRevocation;
import org.rowship.core.token.StaleTransfer;
import org.rowship.core.token.Token;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.replication.apply.LocalJob;
import org.rowship.replication.apply.RetirementCheck;
import org.rowship.replication.apply.SlowPath;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.OutboxStore;
import org.rowship.storage.store.RevokedRows;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.TombstoneStore;

/**
 * Restores the edits that a {@link StaleTransfer}, a {@link StaleRevocation} or an {@link
 * EmptyToken} of this office has put in the conflict log.
 */
record HiddenEdits(List<Entry> entries) implements LocalJob {
  private static final int BATCH_KEY_COUNT = 100;
  private static final int JOB_ENTRY_COUNT = 500;

  enum Cause {
    STALE_TRANSFER,
    STALE_REVOCATION,
    /** A stale revocation of which this office has no record. */
    STALE_GRANT,
    EMPTY_TOKEN
  }

  /** {@code edit} is without its values. */
  record Entry(Stamp transfer, Change edit, Cause cause) {
    Change createRestoration(Change editWithValues, ChangeId id) {
      return cause == Cause.STALE_TRANSFER
          ? StaleTransfer.repeatTransfer(transfer, editWithValues, id)
          : EmptyToken.restoreRow(transfer, editWithValues, id);
    }
  }

  /**
   * Finds the entries of one table whose tokens are usable here, for {@code keys}. For null, it
   * searches all keys until one job is full.
   */
  static List<Entry> findEntries(
      Connection connection, SchemaVersion table, @Nullable Collection<RowKey> keys)
      throws SQLException {
    List<Change> losers =
        Sql.query(
            connection,
            """
            SELECT %s FROM rowship.conflict_entry t
            WHERE t.table_id = ? AND t.is_head AND t.is_reported AND %s
              AND t.token_holder <> 0
              AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = t.conflict_id)
            """
                .formatted(
                    ConflictStore.STAMP_RECORD,
                    keys == null ? "?::bytea[] IS NULL" : "t.key = ANY (?)"),
            StoredChanges::readChange,
            table.tableId(),
            keys == null ? null : keys.stream().map(RowKey::image).toArray(byte[][]::new));
    List<Entry> entries = new ArrayList<>();
    Multimap<RowKey, Change> losersByKey =
        Multimaps.index(RetirementCheck.omitLateEdits(connection, losers), Change::key);
    for (List<RowKey> batch : Iterables.partition(losersByKey.keySet(), BATCH_KEY_COUNT)) {
      if (keys == null && entries.size() >= JOB_ENTRY_COUNT) {
        break;
      }
      Map<RowKey, Token> tokens = new TokenTable(connection, table).readTokens(batch);
      tokens.values().removeIf(token -> !token.isUsable());
      List<Change> candidates =
          tokens.keySet().stream().map(key -> Iterables.get(losersByKey.get(key), 0)).toList();
      List<Change> winners =
          new ArrayList<>(new RowStore(connection, table).readStamps(candidates, false));
      winners.addAll(new TombstoneStore(connection, table).readStamps(candidates));
      List<Change> revoked = new ArrayList<>();
      for (Change winner : winners) {
        for (Change loser : losersByKey.get(winner.key())) {
          if (StaleRevocation.outranksEdit(winner.stamp(), loser.stamp())) {
            revoked.add(
                loser.withStamp(StaleRevocation.getRevokedStamp(winner.stamp(), loser.stamp())));
          }
        }
      }
      Set<ChangeId> hiddenIds = Set.copyOf(RevokedRows.findRecordedIds(connection, revoked));
      Map<Integer, Long> retirementTimes =
          revoked.isEmpty() ? Map.of() : RevokedRows.readRetirementTimes(connection);
      for (Change winner : winners) {
        losersByKey.get(winner.key()).stream()
            .map(loser -> findEntry(winner, loser, hiddenIds.contains(loser.id()), retirementTimes))
            .flatMap(Optional::stream)
            .max(Comparator.comparing(entry -> entry.edit().stamp()))
            .ifPresent(entries::add);
      }
    }
    return entries;
  }

  /** {@code isHiddenByRevocation} is whether {@link RevokedRows} shows that for {@code loser}. */
  private static Optional<Entry> findEntry(
      Change winner,
      Change loser,
      boolean isHiddenByRevocation,
      Map<Integer, Long> retirementTimes) {
    Stamp transfer = winner.stamp();
    if (isHiddenByRevocation) {
      return Optional.of(new Entry(transfer, loser, Cause.STALE_REVOCATION));
    } else if (StaleRevocation.outranksEdit(transfer, loser.stamp())
        && (StaleRevocation.grantsOlderRow(transfer, loser.stamp())
            || StaleRevocation.predatesRetirement(
                transfer,
                loser.stamp(),
                retirementTimes.getOrDefault(loser.id().getOfficeId(), Long.MIN_VALUE)))) {
      return Optional.of(new Entry(transfer, loser, Cause.STALE_GRANT));
    } else if (EmptyToken.hidesRow(winner, loser)) {
      return Optional.of(new Entry(transfer, loser, Cause.EMPTY_TOKEN));
    }
    return StaleTransfer.hidesEdit(transfer, loser.stamp())
        ? Optional.of(new Entry(transfer, loser, Cause.STALE_TRANSFER))
        : Optional.empty();
  }

  /**
   * Resolves the conflicts whose loser is an empty token or a bare revocation of this office, and
   * returns their number.
   */
  static int resolveTransfers(Connection connection) throws SQLException {
    return Sql.update(
        connection,
        """
        INSERT INTO rowship.resolution (conflict_id, keep, resolved_by)
        SELECT e.conflict_id, 'winner', 'rowship' FROM rowship.conflict_entry e
        WHERE e.table_id = ANY (ARRAY(SELECT table_id FROM rowship.replicated_table WHERE token)) AND e.is_head AND e.is_reported
          AND (e.row_values IS NULL AND e.edited_at = 'epoch' AND e.token_holder = rowship.get_office_id() OR e.token_epoch >= %d AND %s)
          AND NOT rowship.is_retired()
          AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id)
        ON CONFLICT DO NOTHING
        """
            .formatted(Stamp.REVOCATION_EPOCH_STEP, RevokedRows.getStampCondition()));
  }

  @Override
  public void apply(ApplyTransaction transaction) throws SQLException {
    Connection connection = transaction.getConnection();
    for (Entry entry : Iterables.limit(entries, JOB_ENTRY_COUNT)) {
      for (Loser loser : new ConflictStore(connection).findHeads(List.of(entry.edit()))) {
        Change edit = transaction.getCatalog().upgradeChanges(List.of(loser.change())).get(0);
        Change change = entry.createRestoration(edit, OutboxStore.drawChangeId(connection));
        AtomicBoolean isApplied = new AtomicBoolean();
        SlowPath.Merger merger =
            (key, heads, isKnown) -> {
              isApplied.set(heads.getWinner().id().equals(entry.transfer().id()));
              if (isApplied.get()) {
                heads.applyChange(change, isKnown);
              }
            };
        transaction
            .getChecks()
            .applyBisecting(
                List.of(change),
                Change::key,
                part -> SlowPath.mergeRows(transaction, part, merger));
        if (isApplied.get()) {
          OutboxStore.appendChanges(connection, List.of(change));
          // The retired holder's next edit can follow. A grant can repeat an edit of the head
          // office, so only that office resolves it.
          if (entry.cause() == Cause.STALE_REVOCATION) {
            RevokedRows.insertStamps(connection, List.of(edit, edit.withStamp(entry.transfer())));
          } else if (entry.cause() == Cause.STALE_GRANT) {
            RevokedRows.insertStamps(connection, List.of(edit));
          }
        }
      }
    }
  }
}

package org.rowship.coordination.token;

import com.google.common.base.Ticker;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.Transfer;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TokenSql;

/** Returns all tokens of retired offices to the manager, without waiting for a request. */
final class RetiredHolders {
  private static final int BATCH_SIZE = 2000;
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(100);

  /** A revocation outranks the retired office's later edits, so a rescan waits for their end. */
  private static final int RESCAN_DELAY_RUN_COUNT = 20;

  private final TokenContext context;
  private final EditRestorer restorer;
  private final FailedTransfers failures = new FailedTransfers(Ticker.systemTicker());
  private final Set<Integer> finishedIds = new HashSet<>();
  private VersionVector retiredChanges = VersionVector.EMPTY;
  private int runCountUntilRescan;

  RetiredHolders(TokenContext context, EditRestorer restorer) {
    this.restorer = restorer;
    this.context = context;
  }

  static Set<Integer> getRetiredIds(Topology topology) {
    return topology.offices().stream()
        .filter(Office::retired)
        .map(Office::id)
        .collect(Collectors.toSet());
  }

  /** Runs at the head office. {@code retiredIds} are those whose tokens it may revoke now. */
  void returnTokens(Connection connection, Set<Integer> retiredIds) throws SQLException {
    scheduleRescan(getRetiredIds(context.replication().getTopology()));
    boolean isScanDue = !finishedIds.containsAll(retiredIds);
    if (!isScanDue && !hasTableToken(connection, retiredIds)) {
      return;
    }
    try (TokenStore store = new TokenStore(context, failures)) {
      boolean isFinished = true;
      for (Table table : context.getCatalog().getTables()) {
        Set<Integer> holderIds =
            table.id() == TokenSql.TABLE_TOKEN_ID ? retiredIds : excludeFormerHeads(retiredIds);
        isFinished &=
            !TableTokens.hasTokens(table)
                || !(isScanDue || table.id() == TokenSql.TABLE_TOKEN_ID)
                || holderIds.isEmpty()
                || returnTokens(store, table, holderIds);
      }
      if (isFinished) {
        finishedIds.addAll(retiredIds);
      }
    }
  }

  /** An office that has missed a promotion returns a table token to the former head office. */
  private boolean hasTableToken(Connection connection, Set<Integer> retiredIds)
      throws SQLException {
    return !retiredIds.isEmpty()
        && !new TokenTable(
                connection, context.getCatalog().getTable(TokenSql.TABLE_TOKEN_ID).schemaVersion())
            .findKeysHeldBy(Ints.toArray(retiredIds), 1)
            .isEmpty();
  }

  /**
   * A former head office holds each row that no office has requested. Its tokens are revoked on
   * request, because every grant would wait behind the changes of whole tables.
   */
  private Set<Integer> excludeFormerHeads(Set<Integer> retiredIds) {
    return Set.copyOf(
        Sets.difference(retiredIds, context.replication().getPromotions().getFormerHeadIds()));
  }

  /** A hub can deliver a retired office's rows after the scan. */
  private void scheduleRescan(Set<Integer> retiredIds) {
    VersionVector applied =
        context.replication().getAppliedVersionVector().filterOffices(retiredIds::contains);
    if (!retiredChanges.containsAll(applied.filterOffices(finishedIds::contains))) {
      runCountUntilRescan = RESCAN_DELAY_RUN_COUNT;
    } else if (runCountUntilRescan > 0
        && applied.containsAll(
            context.replication().getLoggedVersionVector().filterOffices(retiredIds::contains))
        && --runCountUntilRescan == 0) {
      finishedIds.clear();
    }
    retiredChanges = applied;
  }

  /** Returns false if some rows were locked, or their transfers failed. */
  private boolean returnTokens(TokenStore store, Table table, Set<Integer> retiredIds)
      throws SQLException {
    int[] officeIds = Ints.toArray(retiredIds);
    int managerId = context.replication().getOfficeId();
    while (true) {
      store.setLockTimeout(Duration.ZERO);
      List<RowKey> keys =
          new TokenTable(store.getConnection(), table.schemaVersion())
              .findKeysHeldBy(officeIds, BATCH_SIZE);
      store.setLockTimeout(LOCK_TIMEOUT);
      List<Transfer> transfers =
          store.readTokens(keys, restorer).entrySet().stream()
              .filter(entry -> retiredIds.contains(entry.getValue().holderId()))
              .map(entry -> new Transfer(entry.getKey(), entry.getValue(), managerId, true))
              .toList();
      if (!revokeTokens(store, transfers)) {
        return keys.isEmpty();
      }
    }
  }

  /** Returns whether any was committed. After an error, it attempts each transfer alone. */
  private boolean revokeTokens(TokenStore store, List<Transfer> transfers) throws SQLException {
    long errorCount = store.getErrorCount();
    if (!store.transferTokens(transfers, false).isEmpty()) {
      return true;
    }
    boolean hasBatchFailed = store.getErrorCount() > errorCount;
    boolean hasCommitted = false;
    for (Transfer transfer : transfers) {
      if (hasBatchFailed || failures.getTransfers().contains(transfer)) {
        hasCommitted |= !store.transferTokens(List.of(transfer), false).isEmpty();
      }
    }
    return hasCommitted;
  }
}

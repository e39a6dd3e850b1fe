package org.rowship.replication.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.core.segment.SnapshotRole;
import org.rowship.platform.database.ConnectionWorkers;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.RowStore;

/**
 * Appends the snapshot's winners to the shadows while they arrive. It reads no live row, so it
 * holds no MVCC snapshot however slow the link is. A table gets a shadow with its first new
 * version.
 */
final class ShadowLoader {
  private final Connection control;
  private final ShadowSet shadows;
  private final Catalog catalog;
  private final ExchangeSource source;

  /** Only in these tables can the snapshot change a key whose heads are all known here. */
  private final Set<Integer> tableIdsWithMissingBases;

  ShadowLoader(Connection control, ShadowSet shadows, Catalog catalog, ExchangeSource source)
      throws SQLException {
    this.control = control;
    this.shadows = shadows;
    this.catalog = catalog;
    this.source = source;

    tableIdsWithMissingBases =
        Set.copyOf(Sql.queryInts(control, "SELECT DISTINCT table_id FROM rowship.missing_base"));
  }

  /** The heads and missing bases of one key are consecutive, and all in one call. */
  void loadChanges(List<Change> batch, ConnectionWorkers workers)
      throws SQLException, InterruptedException {
    List<Change> heads = new ArrayList<>(batch.size());
    ListMultimap<SchemaVersion, Change> losers = ArrayListMultimap.create();
    for (Change change : batch) {
      if (SnapshotRole.of(change) == SnapshotRole.SUPERSEDED_LOSER) {
        losers.put(
            catalog.getSchemaVersion(change.key().tableId(), change.schemaVersionId()), change);
      } else {
        heads.add(change);
      }
    }
    for (SchemaVersion live : losers.keySet()) {
      workers.submit(
          Change.sumByteCounts(losers.get(live)),
          connection ->
              new ConflictStore(connection)
                  .insertEntries(
                      "rowship_shadow.received_loser", live, losers.get(live), false, true));
    }
    loadHeads(heads, workers);
  }

  private void loadHeads(List<Change> changes, ConnectionWorkers workers)
      throws SQLException, InterruptedException {
    ListMultimap<Integer, Change> winnersByTable = ArrayListMultimap.create();
    List<Change> saved = new ArrayList<>();
    int start = 0;
    for (int index = 1; index <= changes.size(); index++) {
      if (index == changes.size() || !changes.get(index).key().equals(changes.get(start).key())) {
        classifyKey(changes.subList(start, index), winnersByTable, saved);
        start = index;
      }
    }
    for (int tableId : winnersByTable.keySet()) {
      SchemaVersion shadow = requireNonNull(shadows.findTable(tableId)).getShadow();
      List<Change> winners = winnersByTable.get(tableId);
      workers.submit(
          Change.sumByteCounts(winners), connection -> appendWinners(connection, shadow, winners));
    }
    for (Change change : saved) {
      catalog.getSchemaVersion(change.key().tableId(), change.schemaVersionId());
    }
    if (!saved.isEmpty()) {
      workers.submit(
          Change.sumByteCounts(saved),
          connection -> new SavedVersions(connection).saveChanges(saved));
    }
  }

  private void classifyKey(
      List<Change> changes, ListMultimap<Integer, Change> winnersByTable, List<Change> saved)
      throws SQLException {
    int tableId = changes.get(0).key().tableId();
    Change winner = null;
    boolean hasEffect = tableIdsWithMissingBases.contains(tableId);
    for (Change change : changes) {
      SnapshotRole role = SnapshotRole.of(change);
      hasEffect |= role == SnapshotRole.MISSING_BASE || source.isNew(change.id());
      if (role == SnapshotRole.HEAD
          && (winner == null || change.stamp().compareTo(winner.stamp()) > 0)) {
        winner = change;
      }
    }
    if (winner == null || !hasEffect) {

      return;
    }
    catalog.getSchemaVersion(tableId, winner.schemaVersionId());
    if (shadows.findTable(tableId) == null) {
      addTable(catalog.getTable(tableId));
    }
    boolean isNew = source.isNew(winner.id());
    if (isNew) {
      winnersByTable.put(tableId, winner);
    }
    if (!isNew || changes.size() > 1) {
      saved.addAll(changes);
    }
  }

  private void addTable(Table table) throws SQLException {
    shadows.addTable(control, table);
    ExchangeConditions.checkTables(control, shadows.getLiveNames());
    ExchangeConditions.checkSpace(control, shadows.getLiveNames());
    if (source.isTransaction()) {
      ExchangeConditions.checkChangedShare(
          control, shadows.getLiveNames(), source.covered().getCount());
    }
    if (!source.isFirstCopy()) {
      ExchangeConditions.checkConnections(control, ExchangeLock.getBarrierTables(shadows).size());
    }
  }

  private void appendWinners(Connection connection, SchemaVersion shadow, List<Change> winners)
      throws SQLException {
    List<Change> rows = winners.stream().filter(winner -> !winner.isDelete()).toList();
    if (!rows.isEmpty()) {
      new RowStore(connection, shadow).appendRows(rows, source::getArrival);
    }
    if (rows.size() < winners.size()) {
      ChangeRelation deletes =
          new ChangeRelation(winners.stream().filter(Change::isDelete).toList())
              .withRowKey()
              .withStamp()
              .withNewKey();
      Sql.update(
          connection,
          new TombstoneTable(shadow).getInsert(deletes.toSql(), ChangeRelation.NEW_KEY),
          deletes.getParameters());
    }
  }
}

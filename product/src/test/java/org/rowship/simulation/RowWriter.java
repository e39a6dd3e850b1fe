package org.rowship.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowEdit;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.Loser;
import org.rowship.core.conflict.LoserAction;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * Models the SQL of one apply transaction. {@link RowHeads} and {@link LoserAction} decide what it
 * writes.
 */
final class RowWriter {
  private final Server server;
  private final Environment environment;
  private final Map<RowKey, Row> writtenRows = new LinkedHashMap<>();

  RowWriter(Server server) {
    this.server = server;
    environment = server.environment;
  }

  void applyEdit(RowEdit edit) {
    Row row = findRow(edit.getKey());
    if (edit.isChain()
        && row != null
        && (row.winner().id().equals(edit.getBase())
            || environment.hasFault(Fault.SKIP_BASE_CHECK))) {
      writtenRows.put(edit.getKey(), row.withWinner(edit.getLast()));
    } else {
      mergeRow(
          edit.getKey(),
          heads -> edit.getChanges().forEach(change -> heads.applyChange(change, this::isKnown)));
    }
  }

  void mergeRow(RowKey key, Consumer<RowHeads> merger) {
    Row stored = findRow(key);
    RowHeads heads = stored == null ? new RowHeads(List.of(), Map.of()) : stored.toHeads();
    merger.accept(heads);
    if (heads.getHeads().isEmpty()) {
      return;
    }
    Row before = stored == null ? Row.create(heads.getWinner()) : stored;
    List<Loser> losers = new ArrayList<>(before.losers());
    Set<ChangeId> supersededIds = new TreeSet<>(before.supersededIds());
    LoserAction.computeActions(
        before.losers(),
        heads,
        (action, change) -> {
          losers.removeIf(loser -> loser.change().id().equals(change.id()));
          switch (action) {
            case INSERT_REPORTED, REPORT -> losers.add(new Loser(change, true));
            case INSERT_UNREPORTED ->
                losers.add(new Loser(change, environment.hasFault(Fault.REPORT_INCOMPLETE_ROWS)));
            case SUPERSEDE -> {
              if (!environment.hasFault(Fault.DELETE_SUPERSEDED_LOSERS)) {
                supersededIds.add(change.id());
              }
            }
            case DELETE -> {}
          }
        });
    Row after =
        new Row(heads.getWinner(), losers, new TreeMap<>(heads.getMissingBases()), supersededIds);
    environment.history().checkLoserRetention(before, after);
    losers.stream()
        .filter(Loser::isReported)
        .map(Loser::change)
        .forEach(environment.history().edits::recordConflict);
    writtenRows.put(key, after);
  }

  void insertSupersededLoser(Change loser) {
    Row row = findRow(loser.key());
    if (row == null) {
      return;
    }
    Set<ChangeId> supersededIds = new TreeSet<>(row.supersededIds());
    supersededIds.add(loser.id());
    writtenRows.put(
        loser.key(), new Row(row.winner(), row.losers(), row.missingBases(), supersededIds));
  }

  boolean isKnown(ChangeId id) {
    return id.origin() == server.origin || server.getDisk().applied.contains(id);
  }

  /**
   * Commits the rows, which show the changes {@code ids}, with the additions to both stored version
   * vectors.
   */
  void commitRows(Collection<ChangeId> ids, VersionVector applied, VersionVector logStart) {
    List<ChangeId> newIds =
        ids.stream().filter(id -> !server.getDisk().visibleIds.contains(id)).toList();
    server.database.commitAsynchronously(
        disk -> {
          disk.rows.putAll(writtenRows);
          disk.visibleIds.addAll(newIds);
          disk.applied = disk.applied.union(applied);
          disk.logStart = disk.logStart.union(logStart);
          disk.hasRows = true;
        });
    environment.history().checkHeldRows(server.getDisk());
    environment.history().checkAppliedVersionVector(server.getDisk());
    environment.history().checkCommitOrder(server.getDisk(), newIds);
    environment.history().checkConflictDetection(server.getDisk(), writtenRows.keySet(), newIds);
  }

  private Row findRow(RowKey key) {
    return writtenRows.getOrDefault(key, server.getDisk().rows.get(key));
  }
}

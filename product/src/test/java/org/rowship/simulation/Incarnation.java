package org.rowship.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowEdit;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.Loser;
import org.rowship.core.conflict.LoserAction;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** One office from a start of its database to the next, and its applier. */
final class Incarnation {
  final long origin;
  final Disk disk;
  final Capture capture;
  private final Environment environment;

  /** The state that has arrived and is not merged. */
  State receivedSnapshot;

  Incarnation(int officeId, Disk disk, Environment environment) {
    this.disk = disk;
    this.environment = environment;
    origin = (long) officeId << 48 | environment.random().nextLong(1L << 48);
    capture = new Capture(origin, disk, environment);
    capture.captureTransactions(Integer.MAX_VALUE);
  }

  int getOfficeId() {
    return ChangeId.getOfficeId(origin);
  }

  /**
   * Applies a few segments of each of {@code channels} as net effects, and returns whether it did.
   */
  boolean applyBatch(List<Integer> channels) {
    List<Change> changes = new ArrayList<>();
    Map<Integer, Long> positions = new HashMap<>();
    VersionVector known = disk.applied;
    for (int channel : channels) {
      for (var entry :
          com.google.common.collect.Iterables.limit(
              disk.channels
                  .get(channel)
                  .tailMap(disk.appliedPositions.getOrDefault(channel, 0L), false)
                  .entrySet(),
              1 + environment.random().nextInt(3))) {
        for (Change change : entry.getValue().decodeBlock()) {
          if (!known.contains(change.id())
              || (environment.fault() == Fault.SKIP_DUPLICATE_CHECK && channel != getOfficeId())) {
            changes.add(change);
          }
        }
        known = known.union(entry.getValue().getVersionVector());
        positions.put(channel, entry.getKey());
      }
    }
    if (positions.isEmpty() || changes.stream().map(Change::key).anyMatch(capture::isLocked)) {
      return false;
    }
    for (Change change : changes) {
      environment.history().checkExactlyOnce(disk, change);
      disk.visibleIds.add(change.id());
    }
    RowEdit.groupByRow(changes).forEach(this::applyEdit);
    disk.appliedPositions.putAll(positions);
    disk.applied = known;
    checkRows();
    return true;
  }

  /**
   * Merges the received state unless a local transaction is in its way, and returns whether it did.
   */
  boolean mergeSnapshot() {
    State state = receivedSnapshot;
    if (state == null) {
      return false;
    }
    List<RowKey> omittedKeys =
        disk.rows.keySet().stream()
            .filter(
                key ->
                    !state.rows().containsKey(key)
                        && disk.rows.get(key).missingBases().keySet().stream()
                            .anyMatch(state.covered()::contains))
            .toList();
    if (Stream.concat(state.rows().keySet().stream(), omittedKeys.stream())
        .anyMatch(capture::isLocked)) {
      return false;
    }
    state
        .rows()
        .forEach(
            (key, row) ->
                mergeRow(
                    key,
                    heads ->
                        heads.mergeSnapshot(
                            row.toHeads(), state.covered()::contains, this::isKnown)));
    if (environment.fault() != Fault.SKIP_OMITTED_ROWS) {
      omittedKeys.forEach(
          key -> mergeRow(key, heads -> heads.mergeOmittedSnapshot(state.covered()::contains)));
    }
    state
        .supersededIds()
        .forEach(
            (key, ids) ->
                disk.rows.computeIfPresent(
                    key,
                    (unused, row) ->
                        new Row(
                            row.winner(),
                            row.losers(),
                            row.missingBases(),
                            Set.copyOf(
                                com.google.common.collect.Sets.union(ids, row.supersededIds())))));
    disk.visibleIds.addAll(state.visibleIds());
    disk.applied = disk.applied.union(state.covered());
    disk.raiseLogStart(state.covered().subtract(disk.logged));
    disk.hasRows = true;
    receivedSnapshot = null;
    checkRows();
    return true;
  }

  private void applyEdit(RowEdit edit) {
    Row row = disk.rows.get(edit.getKey());
    if (edit.isChain()
        && row != null
        && (row.winner().id().equals(edit.getBase())
            || environment.fault() == Fault.SKIP_BASE_CHECK)) {
      disk.rows.put(edit.getKey(), row.withWinner(edit.getLast()));
    } else {
      mergeRow(
          edit.getKey(),
          heads -> edit.getChanges().forEach(change -> heads.applyChange(change, this::isKnown)));
    }
  }

  private void mergeRow(RowKey key, Consumer<RowHeads> merger) {
    Row stored = disk.rows.get(key);
    RowHeads heads = stored == null ? new RowHeads(List.of(), Map.of()) : stored.toHeads();
    merger.accept(heads);
    Row before = stored == null ? Row.create(heads.getWinner()) : stored;
    List<Loser> losers = new ArrayList<>(before.losers());
    Set<ChangeId> supersededIds = new HashSet<>(before.supersededIds());
    LoserAction.computeActions(
        before.losers(),
        heads,
        (action, change) -> {
          losers.removeIf(loser -> loser.change().id().equals(change.id()));
          switch (action) {
            case INSERT_REPORTED, REPORT -> losers.add(new Loser(change, true));
            case INSERT_UNREPORTED ->
                losers.add(new Loser(change, environment.fault() == Fault.REPORT_INCOMPLETE_ROWS));
            case SUPERSEDE -> {
              if (environment.fault() != Fault.DELETE_SUPERSEDED_LOSERS) {
                supersededIds.add(change.id());
              }
            }
            case DELETE -> {}
          }
        });
    Row after =
        new Row(heads.getWinner(), losers, Map.copyOf(heads.getMissingBases()), supersededIds);
    environment.history().checkLoserRetention(before, after);
    disk.rows.put(key, after);
  }

  private boolean isKnown(ChangeId id) {
    return id.origin() == origin || disk.applied.contains(id);
  }

  private void checkRows() {
    environment.history().checkCommitOrder(disk);
    environment.history().checkConflictDetection(disk);
  }
}

package org.rowship.simulation;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.Loser;
import org.rowship.core.version.ChangeId;

/**
 * Records what applications saved, and checks the offices against it without using version vector.
 */
final class History {
  private final Set<Promise> promises;
  private final Map<ChangeId, Change> savedChanges = new HashMap<>();

  /** For each change, the changes of its own and of its origin's previous transaction. */
  private final Map<ChangeId, List<ChangeId>> requiredIds = new HashMap<>();

  History(Set<Promise> promises) {
    this.promises = promises;
  }

  void recordCommit(List<Change> transaction, List<Change> previousTransaction) {
    List<ChangeId> ids =
        Stream.concat(transaction.stream(), previousTransaction.stream()).map(Change::id).toList();
    for (Change change : transaction) {
      savedChanges.put(change.id(), change);
      requiredIds.put(change.id(), ids);
    }
  }

  /**
   * Returns whether {@code ids} contains the base and the earlier commits of each of its changes.
   */
  boolean isClosed(Set<ChangeId> ids) {
    return ids.stream()
        .allMatch(
            id -> {
              ChangeId base = savedChanges.get(id).base();
              return ids.containsAll(requiredIds.get(id))
                  && (base.equals(ChangeId.NONE) || ids.contains(base));
            });
  }

  void checkNoLoss(Disk disk, Set<ChangeId> expectedIds) {
    expectedIds.forEach(
        id -> check(Promise.NO_LOSS, disk.visibleIds.contains(id), () -> id + " is missing"));
  }

  void checkExactlyOnce(Disk disk, Change change) {
    check(
        Promise.EXACTLY_ONCE,
        !disk.visibleIds.contains(change.id()),
        () -> change.id() + " is applied again");
  }

  void checkNoEcho(Set<ChangeId> sentIds, Set<ChangeId> receivedIds) {
    check(
        Promise.NO_ECHO,
        !receivedIds.containsAll(sentIds),
        () -> sentIds + " return to their source");
  }

  void checkSilence(boolean isSilent) {
    check(Promise.NO_ECHO, isSilent, () -> "the healed network keeps sending");
  }

  void checkCommitOrder(Disk disk) {
    for (ChangeId id : disk.visibleIds) {
      check(
          Promise.COMMIT_ORDER,
          disk.visibleIds.containsAll(requiredIds.get(id)),
          () -> id + " is visible without all of " + requiredIds.get(id));
    }
  }

  void checkConvergence(Disk disk, Disk other) {
    Function<Disk, Map<RowKey, List<?>>> describe =
        source ->
            com.google.common.collect.Maps.transformValues(
                source.rows,
                row ->
                    List.of(
                        row.winner().stamp(),
                        Arrays.toString(row.winner().values()),
                        row.getLoserIds(Loser::isReported)));
    check(
        Promise.CONVERGENCE,
        describe.apply(disk).equals(describe.apply(other)),
        () -> describe.apply(disk) + " differs from " + describe.apply(other));
  }

  void checkConflictDetection(Disk disk) {
    disk.visibleIds.stream()
        .map(savedChanges::get)
        .collect(Collectors.groupingBy(Change::key))
        .forEach((key, changes) -> checkRow(disk.rows.get(key), changes, disk.visibleIds));
  }

  void checkLoserRetention(Row before, Row after) {
    Set<ChangeId> loggedIds = new HashSet<>(after.supersededIds());
    loggedIds.addAll(after.getLoserIds(Loser::isReported));
    check(
        Promise.LOSER_RETENTION,
        loggedIds.containsAll(before.getLoserIds(Loser::isReported))
            && loggedIds.containsAll(before.supersededIds()),
        () -> before + " became " + after);
  }

  private void checkRow(Row row, List<Change> changes, Set<ChangeId> visibleIds) {
    Set<ChangeId> bases =
        changes.stream()
            .map(Change::base)
            .filter(base -> !base.equals(ChangeId.NONE))
            .collect(Collectors.toSet());
    List<ChangeId> heads =
        changes.stream()
            .filter(change -> !bases.contains(change.id()))
            .sorted(
                Comparator.<Change>comparingLong(change -> change.stamp().version())
                    .thenComparingLong(change -> change.stamp().editedAtMicros())
                    .thenComparingLong(change -> change.id().origin())
                    .thenComparingLong(change -> change.id().counter())
                    .reversed())
            .map(Change::id)
            .toList();
    Set<ChangeId> losers = Set.copyOf(heads.subList(1, heads.size()));
    check(
        Promise.CONFLICT_DETECTION,
        row != null
            && row.winner().id().equals(heads.get(0))
            && row.getLoserIds(visibleIds.containsAll(bases) ? Loser::isReported : loser -> true)
                .equals(losers),
        () -> "expected the heads " + heads + " in " + row);
    if (row != null) {
      Set<ChangeId> reportedIds = row.getLoserIds(Loser::isReported);
      for (ChangeId id : com.google.common.collect.Sets.union(reportedIds, row.supersededIds())) {
        check(
            Promise.CONFLICT_DETECTION,
            savedChanges.values().stream()
                .anyMatch(
                    other ->
                        other.key().equals(row.winner().key())
                            && !descendsFrom(other.id(), id)
                            && !descendsFrom(id, other.id())),
            () -> id + " is reported, but is concurrent with no change");
      }
    }
  }

  private boolean descendsFrom(ChangeId id, ChangeId ancestor) {
    return id.equals(ancestor)
        || (!id.equals(ChangeId.NONE) && descendsFrom(savedChanges.get(id).base(), ancestor));
  }

  private void check(Promise promise, boolean holds, Supplier<String> message) {
    if (!holds && promises.contains(promise)) {
      throw new Promise.Violation(promise + ": " + message.get());
    }
  }
}

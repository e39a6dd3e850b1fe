package org.rowship.simulation;

import com.google.common.collect.Maps;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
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
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * Records what applications saved, and checks the offices against it and not against their version
 * vectors.
 */
final class History {
  final EditHistory edits = new EditHistory();
  private final Set<Promise> promises;
  private final Map<ChangeId, Change> savedChanges = new HashMap<>();
  private final Map<RowKey, List<Change>> changesByKey = new HashMap<>();

  /** For each change, the changes of its own and of its origin's previous transaction. */
  private final Map<ChangeId, List<ChangeId>> requiredIds = new HashMap<>();

  /** The changes that were visible when each snapshot was built, by its payload ID. */
  private final Map<Long, Set<ChangeId>> snapshotIds = new HashMap<>();

  /** The changes that only a backup had for a while, so that no office could wait for them. */
  private final Set<ChangeId> restoredIds = new HashSet<>();

  /** The changes that may become false conflicts, because a memory rollback would look the same. */
  private final Set<ChangeId> ambiguousIds = new HashSet<>();

  private final Map<Integer, VersionVector> lostByOfficeId = new HashMap<>();

  private VersionVector closed = VersionVector.EMPTY;
  private boolean hasPartialOffices;
  private boolean hasRecoveredRows;

  History(Set<Promise> promises) {
    this.promises = new HashSet<>(promises);
  }

  /** From now on, a disk can have a change without the earlier commits of its origin. */
  void recordPartialOffices() {
    hasPartialOffices = true;
  }

  /** Recovered rows lose their transactions, and an ancestor can become a loser. */
  void recordRowRecovery() {
    check(
        Promise.COMMIT_ORDER,
        edits.hasRollback() || !lostByOfficeId.isEmpty(),
        () -> "rows are recovered, although no write was lost");
    hasRecoveredRows = true;
    promises.removeAll(
        EnumSet.of(
            Promise.COMMIT_ORDER,
            Promise.EXACTLY_ONCE,
            Promise.CONFLICT_DETECTION,
            Promise.NO_FALSE_CONFLICT,
            Promise.MERGE_RESULT,
            Promise.MERGE_RETENTION));
  }

  boolean hasRecoveredRows() {
    return hasRecoveredRows;
  }

  /** Row recovery has added {@code counters} to the version vector without their changes. */
  void recordClosedCounters(VersionVector counters) {
    closed = closed.union(counters);
  }

  private boolean isHeld(Disk disk, ChangeId id) {
    return disk.holdsKey(savedChanges.get(id).key());
  }

  void recordCommit(List<Change> transaction, List<Change> previousTransaction) {
    edits.recordCommit(transaction);
    List<ChangeId> ids =
        Stream.concat(transaction.stream(), previousTransaction.stream()).map(Change::id).toList();
    for (Change change : transaction) {
      savedChanges.put(change.id(), change);
      changesByKey.computeIfAbsent(change.key(), key -> new ArrayList<>()).add(change);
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
              return (hasPartialOffices || ids.containsAll(requiredIds.get(id)))
                  && (base.equals(ChangeId.NONE) || ids.contains(base));
            });
  }

  void recordSnapshot(long payloadId, Disk disk, Subscription subscription) {
    snapshotIds.put(
        payloadId,
        new HashSet<>(
            Sets.filter(
                disk.visibleIds,
                id -> TableId.holdsKey(subscription, savedChanges.get(id).key()))));
  }

  void recordRestore(Disk restored, List<Disk> earlierDisks) {
    restoredIds.addAll(
        Sets.difference(collectHeldIds(List.of(restored)), collectHeldIds(earlierDisks)));
  }

  /**
   * Records changes that a neighbor claims, and whose own office has no record of their delivery.
   */
  void recordAmbiguousChanges(VersionVector changes) {
    if (!changes.isEmpty()) {
      savedChanges.keySet().stream().filter(changes::contains).forEach(ambiguousIds::add);
    }
  }

  void recordLostChanges(int officeId, VersionVector changes) {
    lostByOfficeId.merge(officeId, changes, VersionVector::union);
  }

  /** A neighbor offers {@code changes} to {@code officeId}, and has no record of their delivery. */
  void recordRedelivery(int officeId, VersionVector changes) {
    recordAmbiguousChanges(
        changes.intersect(lostByOfficeId.getOrDefault(officeId, VersionVector.EMPTY)));
  }

  Set<ChangeId> getSnapshotIds(long payloadId) {
    return snapshotIds.getOrDefault(payloadId, Set.of());
  }

  Set<ChangeId> collectHeldIds(List<Disk> disks) {
    return savedChanges.keySet().stream()
        .filter(id -> disks.stream().anyMatch(disk -> disk.holdsChange(savedChanges.get(id))))
        .collect(Collectors.toSet());
  }

  void checkAppliedVersionVector(Disk disk) {
    if (promises.contains(Promise.NO_FALSE_CLAIM)) {
      for (ChangeId id : Sets.difference(savedChanges.keySet(), disk.visibleIds)) {
        check(
            Promise.NO_FALSE_CLAIM,
            !disk.applied.contains(id) || !isHeld(disk, id) || closed.contains(id),
            () -> id + " is in the applied version vector, but not in the tables");
      }
    }
  }

  void checkNoLoss(Disk disk, Set<ChangeId> expectedIds) {
    expectedIds.forEach(
        id ->
            check(
                Promise.NO_LOSS,
                !isHeld(disk, id)
                    || (hasRecoveredRows
                        ? isStoredOrReplaced(disk, id)
                        : disk.visibleIds.contains(id)),
                () -> id + " is missing"));
  }

  private boolean isStoredOrReplaced(Disk disk, ChangeId id) {
    Row row = disk.rows.get(savedChanges.get(id).key());
    return row != null
        && row.toHeads().getHeads().stream().anyMatch(head -> descendsFrom(head.id(), id));
  }

  void checkHeldRows(Disk disk) {
    check(
        Promise.HELD_ROWS,
        disk.rows.keySet().stream().allMatch(disk::holdsKey),
        () -> disk.rows.keySet() + " are not all in the subscription " + disk.subscription);
  }

  void checkExactlyOnce(Disk disk, List<Change> changes) {
    Set<ChangeId> batchIds = new HashSet<>();
    for (Change change : changes) {
      check(
          Promise.EXACTLY_ONCE,
          batchIds.add(change.id()) && !disk.visibleIds.contains(change.id()),
          () -> change.id() + " is applied again");
    }
  }

  void checkNoEcho(RangeSet<ChangeId> sentIds, RangeSet<ChangeId> receivedIds) {
    check(
        Promise.NO_ECHO,
        !receivedIds.enclosesAll(sentIds),
        () -> sentIds + " return to their source");
  }

  void checkConfirmation(VersionVector confirmed, Disk durable) {
    for (ChangeId id : savedChanges.keySet()) {
      check(
          Promise.DURABLE_CONFIRMATION,
          durable.visibleIds.contains(id) || !confirmed.contains(id) || closed.contains(id),
          () -> id + " is confirmed, but the parent's durable tables lack it");
    }
  }

  /**
   * Any change of an office can have released a token, so it needs all of them to use its tokens.
   */
  void checkResumption(int officeId, FakeDatabase database, List<Disk> allDisks) {
    for (ChangeId id : savedChanges.keySet()) {
      if (id.getOfficeId() == officeId
          && !restoredIds.contains(id)
          && !closed.contains(id)
          && !database.visible.visibleIds.contains(id)
          && !database.durable.visibleIds.contains(id)) {
        check(
            Promise.TOKEN_SUSPENSION,
            allDisks.stream().noneMatch(other -> other.holdsChange(savedChanges.get(id))),
            () -> "office " + officeId + " uses its tokens without its surviving change " + id);
      }
    }
  }

  /** {@code staged} is published as a conflict, and {@code isLoser} if its original is one too. */
  void checkPublication(Change staged, boolean isLoser) {
    check(Promise.NO_FALSE_CONFLICT, !isLoser, () -> staged.id() + " is listed twice");
    check(
        Promise.NO_FALSE_CONFLICT,
        ambiguousIds.contains(staged.id()),
        () -> staged.id() + " is published as a conflict");
  }

  /** Only a later sample keeps {@code staged} from becoming a conflict, and it can be gone. */
  void checkStaging(Change staged) {
    check(
        Promise.NO_FALSE_CONFLICT,
        !lostByOfficeId.isEmpty() || ambiguousIds.contains(staged.id()),
        () -> staged.id() + " is staged, although it is acknowledged and no write was lost");
  }

  void checkSilence(boolean isSilent) {
    check(Promise.NO_ECHO, isSilent, () -> "the healed network keeps sending");
  }

  /** {@code newIds} have just become visible. */
  void checkCommitOrder(Disk disk, Collection<ChangeId> newIds) {
    for (ChangeId id : newIds) {
      check(
          Promise.COMMIT_ORDER,
          requiredIds.get(id).stream()
              .allMatch(required -> disk.visibleIds.contains(required) || !isHeld(disk, required)),
          () -> id + " is visible without all of " + requiredIds.get(id));
    }
  }

  void checkConvergence(Disk disk, Disk other) {
    Function<Disk, Map<RowKey, List<?>>> describe =
        source ->
            Maps.transformValues(
                Maps.filterKeys(source.rows, disk::holdsKey),
                row ->
                    List.of(
                        row.winner().stamp(),
                        Arrays.toString(row.winner().values()),
                        row.getLoserIds(Loser::isReported)));
    check(
        Promise.CONVERGENCE,
        describe.apply(disk).equals(describe.apply(other)),
        () -> describe.apply(disk) + " differs from " + describe.apply(other));
    check(
        Promise.CONVERGENCE,
        !hasPartialOffices || disk.applied.equals(other.applied),
        () -> "the version vector " + disk.applied + " differs from " + other.applied);
  }

  /** Checks the rows of {@code writtenKeys} and of the changes {@code newIds}. */
  void checkConflictDetection(Disk disk, Set<RowKey> writtenKeys, Collection<ChangeId> newIds) {
    if (promises.contains(Promise.CONFLICT_DETECTION)) {
      Set<RowKey> keys = new HashSet<>(writtenKeys);
      newIds.forEach(id -> keys.add(savedChanges.get(id).key()));
      for (RowKey key : keys) {
        List<Change> visible =
            changesByKey.get(key).stream()
                .filter(change -> disk.visibleIds.contains(change.id()))
                .toList();
        checkRow(disk.rows.get(key), visible, disk.visibleIds);
      }
    }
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
      for (ChangeId id : Sets.union(reportedIds, row.supersededIds())) {
        check(
            Promise.CONFLICT_DETECTION,
            changesByKey.get(row.winner().key()).stream()
                .anyMatch(other -> !descendsFrom(other.id(), id) && !descendsFrom(id, other.id())),
            () -> id + " is reported, but is concurrent with no change");
      }
    }
  }

  private boolean descendsFrom(ChangeId id, ChangeId ancestor) {
    return id.equals(ancestor)
        || (!id.equals(ChangeId.NONE) && descendsFrom(savedChanges.get(id).base(), ancestor));
  }

  void check(Promise promise, boolean holds, Supplier<String> message) {
    if (!holds && promises.contains(promise)) {
      throw new Promise.Violation(promise + ": " + message.get());
    }
  }
}

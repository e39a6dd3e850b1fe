package org.rowship.core.token;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * Decides when a segment with token transfers may be applied. A transfer repeats the row of its
 * base, so it waits for that base, and with it for the last writer's whole transaction.
 *
 * <p>The waits follow causality, and a sender starts a new segment at each such transfer, so they
 * form no cycle. A relay of format version 1 joins those segments. In the resulting cycle the
 * release goes first, and a grant still waits.
 */
public final class TransferGate {
  private final int managerId;
  private final Set<Integer> formerManagerIds;
  private final IntPredicate hasTokenCondition;
  private final Map<Integer, VersionVector> awaitedByChannel = new HashMap<>();
  private final Map<Integer, VersionVector> admittedByChannel = new HashMap<>();
  private final Map<Integer, DeferredTransfers> deferredByChannel = new HashMap<>();
  private VersionVector loggedBeforeProbe = VersionVector.EMPTY;
  private VersionVector surviving = VersionVector.EMPTY;

  /** {@code hasTokenCondition} takes a table ID. */
  public TransferGate(
      int managerId, Set<Integer> formerManagerIds, IntPredicate hasTokenCondition) {
    this.formerManagerIds = formerManagerIds;
    this.hasTokenCondition = hasTokenCondition;
    this.managerId = managerId;
  }

  /**
   * Returns the bases that the next segment of {@code channel} waits for; none admits it.
   *
   * @param changes the segment's own changes
   * @param bases its result of {@link #findPredecessors}
   */
  public VersionVector findMissingBases(
      int channel, VersionVector changes, VersionVector bases, VersionVector applied) {
    VersionVector missing = filterMissing(changes, bases, applied);
    if (missing.isEmpty() || isInCycle(channel, missing, applied)) {
      awaitedByChannel.remove(channel);
      admittedByChannel.merge(
          channel, changes, (earlier, next) -> earlier.subtract(applied).union(next));
      return VersionVector.EMPTY;
    }
    awaitedByChannel.put(channel, missing);
    return missing;
  }

  /** Returns what the transfers in {@code changes}, which are of one channel, must follow. */
  public VersionVector findPredecessors(List<Change> changes) {
    return getDeferred(changes.get(0).id().getOfficeId()).findPredecessors(removeEdits(changes));
  }

  /** Only the manager revokes, which shows for another office's edit also without its kind. */
  private List<Change> removeEdits(List<Change> changes) {
    return changes.stream()
        .filter(
            change ->
                change.isReleaseOrGrant()
                    || (change.mayBeTransfer() && isManager(change.id().getOfficeId())))
        .toList();
  }

  private boolean isManager(int officeId) {
    return officeId == managerId || formerManagerIds.contains(officeId);
  }

  public boolean hasDeferredTransfers() {
    return !deferredByChannel.values().stream().allMatch(DeferredTransfers::isEmpty);
  }

  /** Defers the transfers of a segment that must wait, if it can, and returns the other changes. */
  public List<Change> deferTransfers(int channel, List<Change> changes, VersionVector applied) {
    DeferredTransfers deferred = getDeferred(channel);
    deferred.removeApplied(applied);
    deferred.addWaitingTransfers(
        removeEdits(changes).stream().filter(change -> !applied.contains(change.id())).toList(),
        transfer -> hasBase(transfer, applied));
    List<Change> rest = changes.stream().filter(change -> !deferred.contains(change.id())).toList();
    if (rest.size() < changes.size()) {
      awaitedByChannel.remove(channel);
    }
    return rest;
  }

  /** Returns deferred transfers of one origin that may be applied now. */
  public List<Change> findReadyTransfers(
      int channel, Predicate<ChangeId> isCandidate, VersionVector applied) {
    DeferredTransfers deferred = getDeferred(channel);
    deferred.removeApplied(applied);
    return deferred.findReadyTransfers(
        transfer -> isCandidate.test(transfer.id()) && hasBase(transfer, applied));
  }

  /** The result has the deferred epochs of {@code keys}. */
  public ManagerChannel getManagerChannel(Collection<RowKey> keys, VersionVector applied) {
    DeferredTransfers deferred = getDeferred(managerId);
    deferred.removeApplied(applied);
    return deferred.getProgress(applied.filterOffice(managerId).getCount(), keys);
  }

  /** Returns the bases that any channel waits for. */
  public VersionVector getAwaitedBases(VersionVector applied) {
    VersionVector.Builder awaited = new VersionVector.Builder();
    awaitedByChannel.values().forEach(awaited::add);
    deferredByChannel.values().forEach(deferred -> awaited.add(deferred.getBases()));
    return awaited.build().subtract(applied);
  }

  /** Returns a channel that {@code channel} waits for, or {@code channel} if there is none. */
  public int getBlockingChannel(int channel, VersionVector applied) {
    VersionVector awaited = awaitedByChannel.getOrDefault(channel, getDeferred(channel).getBases());
    return awaited.subtract(applied).countByOffice().keySet().stream().findFirst().orElse(channel);
  }

  /**
   * Ends the waits of all transfers in {@code logged} for bases that no office has any more.
   *
   * @param surviving what all offices together had, after this office had {@code logged}
   */
  public void recordProbe(VersionVector logged, VersionVector surviving) {
    loggedBeforeProbe = logged;
    this.surviving = surviving;
  }

  private boolean needsLaterSegment(VersionVector missing, int channel) {
    return !getDeferred(channel).containsAll(missing.filterOffice(channel));
  }

  private DeferredTransfers getDeferred(int channel) {
    return deferredByChannel.computeIfAbsent(
        channel, unused -> new DeferredTransfers(hasTokenCondition));
  }

  private boolean hasBase(Change transfer, VersionVector applied) {
    return filterMissing(
            VersionVector.of(transfer.id()), Change.findTransferBases(List.of(transfer)), applied)
        .isEmpty();
  }

  private VersionVector filterMissing(
      VersionVector changes, VersionVector bases, VersionVector applied) {
    VersionVector destroyed =
        loggedBeforeProbe.containsAll(changes) ? bases.subtract(surviving) : VersionVector.EMPTY;
    return bases.subtract(applied).subtract(destroyed);
  }

  /** Deferred transfers, and admitted segments that are not yet applied, can still end a wait. */
  private boolean isInCycle(int channel, VersionVector missing, VersionVector applied) {
    VersionVector managerAwaits =
        awaitedByChannel.getOrDefault(managerId, VersionVector.EMPTY).subtract(applied);
    return channel != managerId
        && needsLaterSegment(missing, managerId)
        && needsLaterSegment(managerAwaits, channel)
        && applied.containsAll(admittedByChannel.getOrDefault(channel, VersionVector.EMPTY))
        && applied.containsAll(admittedByChannel.getOrDefault(managerId, VersionVector.EMPTY));
  }
}

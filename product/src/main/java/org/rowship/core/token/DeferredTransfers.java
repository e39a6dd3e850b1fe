package org.rowship.core.token;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * The token transfers of one channel that wait for their bases while the channel continues. They
 * change no value, so the channel's edits stay in commit order, and the transfers of one row in the
 * order of their epochs. Each wait thus points to a lower epoch, also when a rollback repeats a
 * segment.
 */
final class DeferredTransfers {
  private static final int MAX_BYTES = 1 << 20;

  private final Map<ChangeId, Change> transfersById = new LinkedHashMap<>();
  private final IntPredicate hasTokenCondition;

  DeferredTransfers(IntPredicate hasTokenCondition) {
    this.hasTokenCondition = hasTokenCondition;
  }

  boolean isEmpty() {
    return transfersById.isEmpty();
  }

  boolean contains(ChangeId id) {
    return transfersById.containsKey(id);
  }

  boolean containsAll(VersionVector changes) {
    return transfersById.keySet().stream().filter(changes::contains).count() == changes.getCount();
  }

  void removeApplied(VersionVector applied) {
    transfersById.keySet().removeIf(applied::contains);
  }

  /** Defers all waiting transfers of a segment or none, so that its rest need not wait. */
  void addWaitingTransfers(List<Change> changes, Predicate<Change> hasBase) {
    Map<RowKey, Long> minEpochs = findMinEpochs();
    List<Change> waiting = new ArrayList<>();
    for (Change change : changes) {
      long epoch = change.stamp().tokenEpoch();
      if (change.mayBeTransfer()
          && (minEpochs.getOrDefault(change.key(), epoch) < epoch || !hasBase.test(change))) {
        minEpochs.merge(change.key(), epoch, Math::min);
        waiting.add(change);
      }
    }
    if (waiting.stream().allMatch(this::isDeferrable)
        && Change.sumByteCounts(List.copyOf(transfersById.values())) < MAX_BYTES) {
      waiting.forEach(transfer -> transfersById.put(transfer.id(), transfer));
    }
  }

  VersionVector getBases() {
    return Change.findTransferBases(List.copyOf(transfersById.values()));
  }

  /** Returns the bases of the transfers in {@code changes}, and their rows' deferred transfers. */
  VersionVector findPredecessors(List<Change> changes) {
    VersionVector.Builder predecessors = Change.findTransferBases(changes).toBuilder();
    Map<RowKey, Long> epochsByKey = new HashMap<>();
    changes.stream()
        .filter(change -> change.mayBeTransfer())
        .forEach(transfer -> epochsByKey.put(transfer.key(), transfer.stamp().tokenEpoch()));
    transfersById.values().stream()
        .filter(
            earlier -> earlier.stamp().tokenEpoch() < epochsByKey.getOrDefault(earlier.key(), 0L))
        .forEach(earlier -> predecessors.add(VersionVector.of(earlier.id())));
    return predecessors.build();
  }

  /** Returns up to one block of transfers, of one origin, that no longer wait. */
  List<Change> findReadyTransfers(Predicate<Change> hasBase) {
    List<Change> ready = new ArrayList<>();
    Map<RowKey, Long> minEpochs = findMinEpochs();
    long byteCount = 0;
    for (Change transfer : transfersById.values()) {
      if (transfer.stamp().tokenEpoch() == minEpochs.getOrDefault(transfer.key(), 0L)
          && hasBase.test(transfer)
          && byteCount < BlockCodec.TARGET_BYTES
          && (ready.isEmpty() || ready.get(0).id().origin() == transfer.id().origin())) {
        ready.add(transfer);
        byteCount += transfer.getByteCount();
      }
    }
    return ready;
  }

  private Map<RowKey, Long> findMinEpochs() {
    Map<RowKey, Long> minEpochs = new HashMap<>();
    transfersById
        .values()
        .forEach(
            transfer -> minEpochs.merge(transfer.key(), transfer.stamp().tokenEpoch(), Math::min));
    return minEpochs;
  }

  /**
   * What seems a revocation can be an edit of format 3. A key's first token must precede the table
   * token, whose next holder would create another. With a token condition, a first token can follow
   * an unprotected tombstone of any epoch.
   */
  private boolean isDeferrable(Change transfer) {
    return transfer.isReleaseOrGrant()
        && Math.min(transfer.stamp().tokenEpoch(), transfer.stamp().version()) > 1
        && !(transfer.isDelete() && hasTokenCondition.test(transfer.key().tableId()));
  }
}

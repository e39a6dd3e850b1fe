package org.rowship.core.token;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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

  private static final Comparator<Change> EPOCH_ORDER =
      Comparator.comparingLong(DeferredTransfers::getEpoch)
          .thenComparingLong(transfer -> transfer.id().origin())
          .thenComparingLong(transfer -> transfer.id().counter());

  private final Map<ChangeId, Change> transfersById = new HashMap<>();
  private final Map<RowKey, NavigableSet<Change>> transfersByKey = new LinkedHashMap<>();
  private final IntPredicate hasTokenCondition;
  private long byteCount;

  /** Null after each modification. */
  private @Nullable VersionVector bases;

  /** The argument of the last {@link #removeApplied}, which many segments share. */
  private VersionVector lastApplied = VersionVector.EMPTY;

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

  /** Takes the number of the channel's applied changes. */
  ManagerChannel getProgress(long appliedCount, Collection<RowKey> keys) {
    Map<RowKey, ManagerChannel.EpochRange> epochsByKey = new HashMap<>();
    for (RowKey key : keys) {
      NavigableSet<Change> transfers = transfersByKey.get(key);
      if (transfers != null) {
        epochsByKey.put(
            key,
            new ManagerChannel.EpochRange(getEpoch(transfers.first()), getEpoch(transfers.last())));
      }
    }
    return new ManagerChannel(appliedCount + transfersById.size(), epochsByKey);
  }

  void removeApplied(VersionVector applied) {
    if (!applied.equals(lastApplied)) {
      lastApplied = applied;
      transfersByKey.values().removeIf(transfers -> removeApplied(transfers, applied));
    }
  }

  /** Returns whether {@code transfers} is empty afterwards. */
  private boolean removeApplied(NavigableSet<Change> transfers, VersionVector applied) {
    for (Iterator<Change> iterator = transfers.iterator(); iterator.hasNext(); ) {
      Change transfer = iterator.next();
      if (applied.contains(transfer.id())) {
        iterator.remove();
        transfersById.remove(transfer.id());
        byteCount -= transfer.getByteCount();
        bases = null;
      }
    }
    return transfers.isEmpty();
  }

  /** Defers all waiting transfers of a segment or none, so that its rest need not wait. */
  void addWaitingTransfers(List<Change> changes, Predicate<Change> hasBase) {
    Map<RowKey, Long> minEpochs = new HashMap<>();
    List<Change> waiting = new ArrayList<>();
    for (Change change : changes) {
      long epoch = getEpoch(change);
      NavigableSet<Change> earlier = transfersByKey.get(change.key());
      if (change.mayBeTransfer()
          && ((earlier != null && getEpoch(earlier.first()) < epoch)
              || minEpochs.getOrDefault(change.key(), epoch) < epoch
              || !hasBase.test(change))) {
        minEpochs.merge(change.key(), epoch, Math::min);
        waiting.add(change);
      }
    }
    if (waiting.stream().allMatch(this::isDeferrable) && byteCount < MAX_BYTES) {
      waiting.forEach(this::addTransfer);
    }
  }

  private void addTransfer(Change transfer) {
    if (transfersById.putIfAbsent(transfer.id(), transfer) == null) {
      transfersByKey
          .computeIfAbsent(transfer.key(), key -> new TreeSet<>(EPOCH_ORDER))
          .add(transfer);
      byteCount += transfer.getByteCount();
      bases = null;
    }
  }

  VersionVector getBases() {
    if (bases == null) {
      bases = Change.findTransferBases(List.copyOf(transfersById.values()));
    }
    return bases;
  }

  /**
   * Returns the bases of the transfers in {@code changes}, and the deferred transfers of their rows
   * with the next lower epoch.
   */
  VersionVector findPredecessors(List<Change> changes) {
    VersionVector.Builder predecessors = Change.findTransferBases(changes).toBuilder();
    for (Change change : changes) {
      NavigableSet<Change> transfers = transfersByKey.get(change.key());
      if (transfers != null && change.mayBeTransfer()) {
        long previousEpoch = 0;
        for (Change earlier : transfers.descendingSet()) {
          if (getEpoch(earlier) < previousEpoch) {
            break;
          } else if (getEpoch(earlier) < getEpoch(change)) {
            previousEpoch = getEpoch(earlier);
            predecessors.add(VersionVector.of(earlier.id()));
          }
        }
      }
    }
    return predecessors.build();
  }

  /**
   * Returns up to one block of transfers, of one origin, that no longer wait. A row's transfers can
   * follow each other in it, because a busy row has too many for one transaction each.
   */
  List<Change> findReadyTransfers(Predicate<Change> hasBase) {
    List<Change> ready = new ArrayList<>();
    long readyByteCount = 0;
    for (NavigableSet<Change> transfers : transfersByKey.values()) {
      long maxEpoch = Long.MAX_VALUE;
      for (Change transfer : transfers) {
        if (getEpoch(transfer) > maxEpoch || readyByteCount >= BlockCodec.TARGET_BYTES) {
          break;
        } else if (hasBase.test(transfer)
            && (ready.isEmpty() || ready.get(0).id().origin() == transfer.id().origin())) {
          ready.add(transfer);
          readyByteCount += transfer.getByteCount();
        } else {
          maxEpoch = getEpoch(transfer);
        }
      }
    }
    return ready;
  }

  private static long getEpoch(Change change) {
    return change.stamp().tokenEpoch();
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

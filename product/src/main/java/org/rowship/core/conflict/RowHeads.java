package org.rowship.core.conflict;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.rowship.core.change.Change;
import org.rowship.core.version.ChangeId;

/**
 * The conflict rule for one row. Its heads are the received changes that no received change names
 * as its base, so they do not depend on the order of arrival.
 */
public final class RowHeads {
  private final Map<ChangeId, Change> heads = new LinkedHashMap<>();

  /** The version number of each base that was named but has not arrived. */
  private final Map<ChangeId, Long> missingBases;

  private final Set<ChangeId> appliedIds = new HashSet<>();

  public RowHeads(Collection<Change> heads, Map<ChangeId, Long> missingBases) {
    heads.forEach(head -> this.heads.put(head.id(), head));
    this.missingBases = new HashMap<>(missingBases);
  }

  /**
   * Adds a change that has not been applied before.
   *
   * @param isKnown whether a change was applied before this object was created
   */
  public void applyChange(Change change, Predicate<ChangeId> isKnown) {
    if (missingBases.remove(change.id()) == null) {
      heads.putIfAbsent(change.id(), change);
    }
    ChangeId base = change.base();
    boolean replacedHead = heads.remove(base) != null;
    if (!replacedHead
        && !base.equals(ChangeId.NONE)
        && !appliedIds.contains(base)
        && !isKnown.test(base)) {
      missingBases.put(base, change.stamp().version() - 1);
    }
    appliedIds.add(change.id());
  }

  /**
   * Returns whether the base of {@code change} was applied, but this row has neither that base nor
   * a head that can be its successor. Call it before {@link #applyChange}.
   */
  public boolean lacksKnownBase(Change change, Predicate<ChangeId> isKnown) {
    return !change.base().equals(ChangeId.NONE)
        && !hasHead(change.base())
        && heads.values().stream()
            .allMatch(head -> head.stamp().version() < change.stamp().version())
        && isKnown.test(change.base());
  }

  /**
   * Merges the same row from a snapshot transfer. A head survives unless the other side knows it,
   * or a successor of it, and does not have it as a head.
   */
  public void mergeSnapshot(
      RowHeads sender, Predicate<ChangeId> isKnownToSender, Predicate<ChangeId> isKnown) {
    List<Change> newHeads = new ArrayList<>(sender.heads.values());
    newHeads.removeIf(head -> hasHead(head.id()) || hasReplaced(head.id(), isKnown));
    heads.keySet().removeIf(id -> sender.hasReplaced(id, isKnownToSender));
    newHeads.forEach(head -> heads.put(head.id(), head));
    missingBases.putAll(sender.missingBases);
    missingBases.keySet().removeIf(isKnown.or(isKnownToSender));
  }

  /**
   * Merges a snapshot transfer that omits this row although it covers a missing base. The sender
   * omits a row only if its changes form one chain whose end is known here. So each head that the
   * sender knows and that is older than that base is an ancestor of it.
   */
  public void mergeOmittedSnapshot(Predicate<ChangeId> isKnownToSender) {
    missingBases.forEach(
        (base, version) -> {
          if (isKnownToSender.test(base)) {
            heads
                .values()
                .removeIf(
                    head -> isKnownToSender.test(head.id()) && head.stamp().version() < version);
          }
        });
    missingBases.keySet().removeIf(isKnownToSender);
  }

  public List<Change> getHeads() {
    return List.copyOf(heads.values());
  }

  public Change getWinner() {
    return Collections.max(heads.values(), Comparator.comparing(Change::stamp));
  }

  public List<Change> getLosers() {
    List<Change> losers = new ArrayList<>(heads.values());
    ChangeId winnerId = getWinner().id();
    losers.removeIf(head -> head.id().equals(winnerId));
    return losers;
  }

  public Map<ChangeId, Long> getMissingBases() {
    return Collections.unmodifiableMap(missingBases);
  }

  /**
   * Returns whether {@code loser} is a conflict. A missing base with a higher version could still
   * link it to another head. If that base was destroyed, the agent reports the loser later.
   */
  public boolean isConflict(Change loser) {
    return missingBases.values().stream().allMatch(version -> version <= loser.stamp().version());
  }

  private boolean hasHead(ChangeId id) {
    return heads.containsKey(id);
  }

  private boolean hasReplaced(ChangeId id, Predicate<ChangeId> isKnown) {
    return !hasHead(id) && (isKnown.test(id) || missingBases.containsKey(id));
  }
}

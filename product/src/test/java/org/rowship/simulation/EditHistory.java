package org.rowship.simulation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * Checks that a memory rollback loses no edit. It identifies an edit by its stamp, because two
 * edits can have one change ID.
 */
final class EditHistory {
  /** Reproduces the known issue L20. See bug-L20-compound-faults.md. */
  private static final boolean CHECKS_DESTROYED_BASES =
      Boolean.getBoolean("rowship.simulation.l20");

  private final Map<Stamp, Stamp> bases = new HashMap<>();

  /** The edits that a disk held just after the rollback, and the later ones. */
  private final Set<Stamp> requiredEdits = new TreeSet<>();

  /** The edits that an office has logged as a conflict since the rollback. */
  private final Set<Stamp> loggedEdits = new HashSet<>();

  private final Set<ChangeId> destroyedBaseIds = new HashSet<>();
  private boolean hasRollback;

  boolean hasRollback() {
    return hasRollback;
  }

  void recordBase(Change change, Change base) {
    bases.put(change.stamp(), base.stamp());
  }

  void recordCommit(List<Change> transaction) {
    if (hasRollback) {
      transaction.forEach(change -> requiredEdits.add(change.stamp()));
    }
  }

  void recordRollback(List<Disk> disks) {
    hasRollback = true;
    requiredEdits.addAll(collectHeads(disks));
  }

  /**
   * Exempts each ID of {@code origin} that is not {@code surviving}, while an edit on top of it is.
   */
  void recordDestroyedBases(long origin, VersionVector surviving) {
    bases.forEach(
        (edit, base) -> {
          if (!CHECKS_DESTROYED_BASES
              && base.id().origin() == origin
              && surviving.contains(edit.id())
              && !surviving.contains(base.id())) {
            destroyedBaseIds.add(base.id());
          }
        });
  }

  void recordConflict(Change loser) {
    if (hasRollback) {
      loggedEdits.add(loser.stamp());
    }
  }

  /** Returns the edits that are in no row and no conflict log, and that no such edit builds on. */
  Set<Stamp> findLostEdits(List<Disk> disks) {
    Set<Stamp> lost = new TreeSet<>(requiredEdits);
    Set<Stamp> exempt = Sets.filter(requiredEdits, edit -> destroyedBaseIds.contains(edit.id()));
    for (Stamp kept : Iterables.concat(collectHeads(disks), loggedEdits, exempt)) {
      for (Stamp edit = kept; edit != null; edit = bases.get(edit)) {
        lost.remove(edit);
      }
    }
    return lost;
  }

  private static Set<Stamp> collectHeads(List<Disk> disks) {
    return disks.stream()
        .flatMap(disk -> disk.rows.values().stream())
        .flatMap(row -> row.toHeads().getHeads().stream())
        .map(Change::stamp)
        .collect(Collectors.toSet());
  }
}

package org.rowship.simulation.promotion;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.token.RecoveryScope;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Promotions;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** An office's database and directory, with one protected row. */
final class Disk {
  /** Either a transfer of the row's token, or the rows of a promotion. */
  record Change(
      ChangeId id,
      ChangeId baseId,
      long epoch,
      int holderId,
      @Nullable Topology tree,
      List<OfficeMove> moves) {}

  final Set<Change> changes = new LinkedHashSet<>();

  /** The ID of each migration, in the order of their versions. */
  final List<Long> migrationIds = new ArrayList<>();

  Promotions promotions = Promotions.NONE;
  Promotions checkedPromotions = Promotions.NONE;
  private VersionVector versionVector = VersionVector.EMPTY;

  private Topology storedTree;
  private Topology tree;
  private Promotions treePromotions;

  Disk copy() {
    Disk copy = new Disk();
    changes.forEach(copy::addChange);
    copy.migrationIds.addAll(migrationIds);
    copy.promotions = promotions;
    copy.checkedPromotions = checkedPromotions;
    return copy;
  }

  void addChange(Change change) {
    if (changes.add(change)) {
      versionVector = versionVector.union(VersionVector.of(change.id()));
      if (change.tree() != null) {
        storedTree = findNewestTree();
        treePromotions = null;
      }
    }
  }

  VersionVector getVersionVector() {
    return versionVector;
  }

  Change getToken() {
    return changes.stream()
        .max(Comparator.comparingLong(Change::epoch).thenComparing(Change::id))
        .orElseThrow();
  }

  Topology getStoredTree() {
    return storedTree;
  }

  /** The counters of all origins come from one sequence. */
  private Topology findNewestTree() {
    return changes.stream()
        .filter(change -> change.tree() != null)
        .max(Comparator.comparingLong(change -> change.id().counter()))
        .orElseThrow()
        .tree();
  }

  Topology getTree() {
    if (!promotions.equals(treePromotions)) {
      tree = promotions.applyToTopology(storedTree);
      treePromotions = promotions;
    }
    return tree;
  }

  RecoveryScope getScope() {
    return new RecoveryScope(
        getStoredTree(), changes.stream().flatMap(change -> change.moves().stream()).toList());
  }
}

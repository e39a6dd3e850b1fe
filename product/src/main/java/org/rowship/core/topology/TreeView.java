package org.rowship.core.topology;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;

/**
 * The tree in {@code rowship.office}, or the configured one until that table has rows. A parent
 * that this office has found, a child whose row it has lost, and a promotion override it until
 * their changes arrive.
 */
final class TreeView {
  private final int officeId;
  private final Topology configured;
  private final SavedRows savedRows;
  private final Set<Office> returnedChildren = new HashSet<>();
  private List<OfficeRow> storedRows = List.of();
  private VersionVector applied = VersionVector.EMPTY;
  private List<OfficeRow> lostRows = List.of();
  private Topology stored;
  private Fallbacks fallbacks;
  private @Nullable Office foundParent;
  private volatile Topology topology;
  private volatile Promotions promotions = Promotions.NONE;

  TreeView(int officeId, Topology configured, List<OfficeRow> savedRows) {
    this.officeId = officeId;
    this.configured = configured;
    this.savedRows = new SavedRows(savedRows);
    stored = configured;
    fallbacks = configured.fallbacks();
    topology = configured;
  }

  /** Needs no lock. */
  Topology getTopology() {
    return topology;
  }

  /** Needs no lock. */
  Promotions getPromotions() {
    return promotions;
  }

  void recordPromotions(Promotions others) {
    Promotions earlier = promotions;
    promotions = earlier.merge(others);
    if (!promotions.listCommitted().equals(earlier.listCommitted())) {
      foundParent = null;
      updateTopology();
    }
  }

  List<OfficeRow> getSavedRows() {
    return savedRows.getRows();
  }

  @Nullable OfficeRow findLostRow(int id) {
    return lostRows.stream().filter(row -> row.office().id() == id).findFirst().orElse(null);
  }

  boolean acceptsLateEdits(int id) {
    return storedRows.stream()
        .anyMatch(
            row -> row.office().id() == id && row.office().retired() && !row.refusesLateEdits());
  }

  List<Office> listFileOffices() {
    return Stream.concat(lostRows.stream().map(OfficeRow::office), configured.offices().stream())
        .toList();
  }

  void setFoundParent(Office parent) {
    foundParent = parent;
    updateTopology();
  }

  void setFallbacks(Fallbacks newFallbacks) {
    if (!newFallbacks.equals(fallbacks)) {
      fallbacks = newFallbacks;
      updateTopology();
    }
  }

  /** Makes {@code peerId} a child if its lost row says so. */
  void recordDialer(int peerId) {
    OfficeRow row = findLostRow(peerId);
    if (row != null && row.office().parentId() == officeId && !row.office().retired()) {
      returnedChildren.add(row.office());
      updateTopology();
    }
  }

  void importRows(List<OfficeRow> rows) {
    savedRows.importRows(rows);
    updateLostRows();
  }

  void expireLostRows(IntFunction<@Nullable VersionVector> caughtUpChanges, VersionVector applied) {
    for (Office child : returnedChildren) {
      VersionVector childChanges = caughtUpChanges.apply(child.id());
      // The child may have an earlier row that makes it a child too.
      if (childChanges != null && applied.containsAll(childChanges)) {
        savedRows.deleteUndeliverableRow(child.id(), childChanges);
      }
    }
  }

  void setStoredRows(
      List<OfficeRow> rows, VersionVector newApplied, IntFunction<VersionVector> peerChanges) {
    storedRows = rows;
    applied = newApplied;
    // A child is admitted by a lost row only if it can deliver that row.
    savedRows.saveRows(
        rows,
        applied,
        row ->
            row.office().parentId() != officeId
                || row.office().retired()
                || row.isContainedIn(peerChanges.apply(row.office().id())));
    Topology next = new Topology(rows.stream().map(OfficeRow::office).toList());
    boolean hasChanged = !rows.isEmpty() && !next.equals(stored);
    if (hasChanged) {
      if (next.getParentId(officeId) != stored.getParentId(officeId)
          || !Objects.equals(getParentAddress(next), getParentAddress(stored))) {
        foundParent = null;
      }
      stored = next;
    }
    if (!updateLostRows() && hasChanged) {
      updateTopology();
    }
  }

  /** Returns whether it has updated the topology. */
  private boolean updateLostRows() {
    lostRows = savedRows.listLostRows(storedRows, applied);
    boolean hasChanged =
        returnedChildren.retainAll(lostRows.stream().map(OfficeRow::office).toList());
    if (hasChanged) {
      updateTopology();
    }
    return hasChanged;
  }

  private @Nullable String getParentAddress(Topology tree) {
    Office parent = tree.findOffice(tree.getParentId(officeId));
    return parent == null ? null : parent.address();
  }

  private void updateTopology() {
    Map<Integer, Office> offices = new LinkedHashMap<>();
    Topology promoted = promotions.applyToTopology(stored);
    promoted.offices().forEach(office -> offices.put(office.id(), office));
    if (!offices.containsKey(officeId)) {
      // A first copy can be older than this office's invitation.
      for (int id : MembershipRules.getPathToRoot(configured, officeId)) {
        offices.computeIfAbsent(id, configured::findOffice);
      }
    }
    for (Office child : returnedChildren) {
      offices.merge(
          child.id(),
          child,
          (row, unused) -> row.retired() || row.parentId() == Office.NONE ? row : child);
    }
    Office parent = foundParent;
    if (parent != null) {
      Office row = promoted.findOffice(parent.id());
      int grandparentId =
          row == null || MembershipRules.getPathToRoot(promoted, row.id()).contains(officeId)
              ? promoted.getHead().id()
              : row.parentId();
      offices.put(
          parent.id(),
          new Office(
              parent.id(),
              parent.name(),
              grandparentId,
              parent.address(),
              row != null && row.retired()));
      offices.computeIfPresent(officeId, (id, office) -> office.withParent(parent.id()));
    }
    topology = MembershipRules.repairTree(new Topology(List.copyOf(offices.values()), fallbacks));
  }
}

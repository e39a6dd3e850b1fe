package org.rowship.core.topology;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Which changes keep the offices a tree, and how to get a tree from rows that are none. */
public final class MembershipRules {
  private MembershipRules() {}

  /**
   * Throws {@link IllegalArgumentException} unless {@code office} can move below {@code parent}.
   */
  public static void checkMove(Topology topology, Office office, Office parent) {
    if (office.parentId() == Office.NONE) {
      throw new IllegalArgumentException(
          office.name() + " is the head office and cannot have a parent");
    } else if (office.retired() || parent.retired()) {
      throw new IllegalArgumentException(
          (office.retired() ? office : parent).name() + " is retired");
    } else if (getPathToRoot(topology, parent.id()).contains(office.id())) {
      throw new IllegalArgumentException(
          "moving " + office.name() + " below " + parent.name() + " would create a cycle");
    } else if (parent.address() == null) {
      throw new IllegalArgumentException(parent.name() + " has no address that children can dial");
    } else if (topology.isStandby(office.id()) && parent.id() != office.parentId()) {
      throw new IllegalArgumentException(
          "%s is a standby, whose parent is the head office; first run 'rowship office fallback %1$s --no-standby'"
              .formatted(office.name()));
    }
    FallbackRules.checkParent(topology, parent);
  }

  /** Throws {@link IllegalArgumentException} unless {@code office} can be retired. */
  public static void checkRetirement(Topology topology, Office office) {
    List<String> childNames =
        topology.getActiveOffices().stream()
            .filter(child -> child.parentId() == office.id())
            .map(Office::name)
            .toList();
    if (office.parentId() == Office.NONE) {
      throw new IllegalArgumentException(
          office.name() + " is the head office and cannot be retired");
    } else if (!childNames.isEmpty()) {
      throw new IllegalArgumentException(
          office.name()
              + " has the children "
              + String.join(", ", childNames)
              + "; move or retire them first");
    }
  }

  /**
   * Puts below the head office the lowest ID of each cycle, and each active office whose parent is
   * retired or unknown. Valid changes can combine to these if the head office made one before it
   * was restored and another after.
   */
  public static Topology repairTree(Topology topology) {
    int headId = topology.getHead().id();
    List<Office> offices = new ArrayList<>();
    for (Office office : topology.offices()) {
      Office parent = topology.findOffice(office.parentId());
      Set<Integer> ancestorIds = getPathToRoot(topology, office.parentId());
      boolean startsCycle =
          ancestorIds.contains(office.id())
              && ancestorIds.stream().allMatch(id -> id >= office.id());
      boolean needsRepair =
          office.id() != headId
              && !office.retired()
              && (parent == null || parent.retired() || startsCycle);
      offices.add(needsRepair ? office.withParent(headId) : office);
    }
    return topology.withOffices(offices);
  }

  /** Returns {@code officeId} and its ancestors. It also ends in a cycle. */
  public static Set<Integer> getPathToRoot(Topology topology, int officeId) {
    Set<Integer> ids = new HashSet<>();
    int id = officeId;
    while (id != Office.NONE && ids.add(id)) {
      id = topology.getParentId(id);
    }
    return ids;
  }
}

package org.rowship.core.topology;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.subset.Subscription;

/**
 * The tree of offices, including retired ones, and their fallbacks. An office's candidates are the
 * offices that it may use as its uplink: its parent, and then its fallbacks.
 */
public record Topology(List<Office> offices, Fallbacks fallbacks) {
  public Topology {
    offices = OfficeList.copyOf(offices);
  }

  /** Creates a tree without fallbacks. */
  public Topology(List<Office> offices) {
    this(offices, Fallbacks.NONE);
  }

  public Topology withOffices(List<Office> newOffices) {
    return new Topology(newOffices, fallbacks);
  }

  public Topology withFallbacks(Fallbacks newFallbacks) {
    return new Topology(offices, newFallbacks);
  }

  public @Nullable Office findOffice(int officeId) {
    return OfficeList.copyOf(offices).findOffice(officeId);
  }

  public @Nullable Office findOffice(String name) {
    return offices.stream().filter(office -> office.name().equals(name)).findFirst().orElse(null);
  }

  /** Returns the office's name, or a description of its ID if it is not a member. */
  public String getName(int officeId) {
    Office office = findOffice(officeId);
    return office == null ? "office " + officeId : office.name();
  }

  public List<Office> getActiveOffices() {
    return OfficeList.copyOf(offices).getActiveOffices();
  }

  /** Returns the children of {@code parentId}, including retired ones. */
  public List<Office> listChildren(int parentId) {
    return OfficeList.copyOf(offices).getChildren(parentId);
  }

  public Office getHead() {
    return listChildren(Office.NONE).stream().findFirst().orElseThrow();
  }

  /** Returns {@link Subscription#NONE} for a full or unknown office. */
  public Subscription getSubscription(int officeId) {
    Office office = findOffice(officeId);
    return office == null ? Subscription.NONE : office.subscription();
  }

  public boolean isPartial(int officeId) {
    return getSubscription(officeId).isPartial();
  }

  public int getParentId(int officeId) {
    Office office = findOffice(officeId);
    return office == null ? Office.NONE : office.parentId();
  }

  /** Returns the IDs of the parent, first, and of the children that are not retired. */
  public List<Integer> getNeighborIds(int officeId) {
    List<Integer> neighborIds = new ArrayList<>();
    if (getParentId(officeId) != Office.NONE) {
      neighborIds.add(getParentId(officeId));
    }
    for (Office office : listChildren(officeId)) {
      if (!office.retired()) {
        neighborIds.add(office.id());
      }
    }
    return neighborIds;
  }

  /**
   * Returns the fallbacks that {@code officeId} can dial, in the order of preference. The head
   * office and a retired office have none.
   */
  public List<Integer> getFallbackIds(int officeId) {
    Office office = findOffice(officeId);
    if (office == null || office.retired() || office.parentId() == Office.NONE) {
      return List.of();
    }
    return fallbacks.getCurrentRow(officeId).fallbackIds().stream()
        .filter(id -> id != officeId && id != office.parentId() && canBeFallback(id))
        .toList();
  }

  /** Returns the IDs of the parent, first, and of the fallbacks. */
  public List<Integer> getCandidateIds(int officeId) {
    List<Integer> candidateIds = new ArrayList<>();
    if (getParentId(officeId) != Office.NONE) {
      candidateIds.add(getParentId(officeId));
    }
    candidateIds.addAll(getFallbackIds(officeId));
    return candidateIds;
  }

  /**
   * Returns each office with which {@code officeId} can have a link: its neighbors, its fallbacks,
   * and the offices whose fallback it is, in that order and without duplicates.
   */
  public List<Integer> getCandidateNeighborIds(int officeId) {
    Set<Integer> ids = new LinkedHashSet<>(getNeighborIds(officeId));
    ids.addAll(getFallbackIds(officeId));
    for (FallbackRow row : fallbacks.getRowsNaming(officeId)) {
      if (getFallbackIds(row.officeId()).contains(officeId)) {
        ids.add(row.officeId());
      }
    }
    return List.copyOf(ids);
  }

  /** Returns whether {@code officeId} is a standby. One that has become the head office is not. */
  public boolean isStandby(int officeId) {
    return fallbacks.getCurrentRow(officeId).isStandby()
        && getParentId(officeId) != Office.NONE
        && canBeFallback(officeId);
  }

  /**
   * Returns a number that orders the offices as route roots, the lowest first: the head office, the
   * standbys, and the others by depth, each group by ID. At each depth, the offices that cannot be
   * fallbacks are last, so that they can use the others. An unknown office is last of all.
   */
  public int getRank(int officeId) {
    int group;
    if (findOffice(officeId) == null) {
      group = 2 * (Office.MAX_ID + 1);
    } else if (isStandby(officeId)) {
      group = 1;
    } else {
      int depth = getDepth(officeId);
      group = depth == 0 ? 0 : 2 * depth + (canBeFallback(officeId) ? 0 : 1);
    }
    return group * (Office.MAX_ID + 1) + officeId;
  }

  /** Returns the number of ancestors of {@code officeId}. */
  public int getDepth(int officeId) {
    return MembershipRules.getPathToRoot(this, officeId).size() - 1;
  }

  /** Returns whether {@code officeId} can be a fallback or a standby. */
  public boolean canBeFallback(int officeId) {
    Office office = findOffice(officeId);
    return office != null && !office.retired() && office.address() != null && !office.isPartial();
  }

  /** Returns the neighbor of {@code fromId} on the path to {@code toId}, or {@link Office#NONE}. */
  public int getNextHopId(int fromId, int toId) {
    int officeId = toId;
    for (int depth = 0; officeId != Office.NONE && depth < offices.size(); depth++) {
      int parentId = getParentId(officeId);
      if (parentId == fromId) {
        return officeId;
      }
      officeId = parentId;
    }
    return getParentId(fromId);
  }
}

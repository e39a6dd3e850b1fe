package org.rowship.core.topology;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tree of offices, including retired ones. */
public record Topology(List<Office> offices) {
  public Topology {
    offices = List.copyOf(offices);
  }

  public @Nullable Office findOffice(int officeId) {
    for (Office office : offices) {
      if (office.id() == officeId) {
        return office;
      }
    }
    return null;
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
    return offices.stream().filter(office -> !office.retired()).toList();
  }

  public Office getHead() {
    return offices.stream()
        .filter(office -> office.parentId() == Office.NONE)
        .findFirst()
        .orElseThrow();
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
    for (Office office : offices) {
      if (office.parentId() == officeId && !office.retired()) {
        neighborIds.add(office.id());
      }
    }
    return neighborIds;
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

package org.rowship.core.route;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

/**
 * The links in use, as one office knows them. Each office has one uplink, which is its parent
 * unless it has a detour through a fallback. Authority stays with the configured tree. It is
 * immutable.
 */
public final class Route {
  private final int officeId;
  private final Topology configured;
  private final Map<Integer, Integer> detours = new TreeMap<>();
  private final Topology tree;

  /** {@code uplinkIds} maps offices to their uplinks. Each other office uses its parent. */
  public Route(int officeId, Topology configured, Map<Integer, Integer> uplinkIds) {
    this.officeId = officeId;
    this.configured = configured;
    uplinkIds.forEach(
        (id, uplinkId) -> {
          int parentId = configured.getParentId(id);
          if (parentId != Office.NONE
              && uplinkId != parentId
              && configured.findOffice(uplinkId) != null) {
            detours.put(id, uplinkId);
          }
        });
    tree =
        detours.isEmpty()
            ? configured
            : configured.withOffices(
                configured.offices().stream()
                    .map(
                        office ->
                            office.withParent(detours.getOrDefault(office.id(), office.parentId())))
                    .toList());
  }

  public Topology getConfiguredTree() {
    return configured;
  }

  /**
   * Returns the offices with their uplinks as parents. It can have a cycle while two offices switch
   * at once.
   */
  public Topology getTree() {
    return tree;
  }

  /** Returns the fallback of each office that uses one. */
  public Map<Integer, Integer> getDetours() {
    return Map.copyOf(detours);
  }

  /** Returns {@link Office#NONE} at the head office. */
  public int getUplinkId() {
    return getUplinkId(officeId);
  }

  public int getUplinkId(int id) {
    return tree.getParentId(id);
  }

  /** Returns the uplink, first, and the active offices whose uplink this office is. */
  public List<Integer> getNeighborIds() {
    return tree.getNeighborIds(officeId).stream().distinct().toList();
  }

  /** Returns the neighbors on this route, and then the others in the configured tree. */
  public List<Integer> getAllNeighborIds() {
    Set<Integer> ids = new LinkedHashSet<>(getNeighborIds());
    ids.addAll(configured.getNeighborIds(officeId));
    return List.copyOf(ids);
  }

  /** Returns the neighbor on the path to {@code receiverId}, or {@link Office#NONE}. */
  public int getNextHopId(int receiverId) {
    return tree.getNextHopId(officeId, receiverId);
  }

  /** Returns the active offices whose path to this one leads through {@code neighborId}. */
  public Set<Integer> getOfficeIdsBehind(int neighborId) {
    Set<Integer> officeIds = new HashSet<>();
    for (Office office : tree.getActiveOffices()) {
      if (office.id() != officeId && getNextHopId(office.id()) == neighborId) {
        officeIds.add(office.id());
      }
    }
    return officeIds;
  }
}

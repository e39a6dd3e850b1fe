package org.rowship.core.topology;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Which fallbacks and standbys are valid, and which fallbacks an office has by default. */
public final class FallbackRules {
  /** The most default fallbacks of one office. */
  private static final int MAX_DEFAULT_COUNT = 2;

  private FallbackRules() {}

  /** Throws {@link IllegalArgumentException} unless {@code office} can have {@code fallbacks}. */
  public static void checkFallbacks(Topology topology, Office office, List<Office> fallbacks) {
    if (office.parentId() == Office.NONE) {
      throw new IllegalArgumentException(
          office.name() + " is the head office and cannot have fallbacks");
    }
    checkActive(office);
    Set<Integer> ids = new HashSet<>();
    for (Office fallback : fallbacks) {
      checkActive(fallback);
      if (fallback.id() == office.id() || fallback.id() == office.parentId()) {
        throw new IllegalArgumentException(
            "%s cannot have %s as a fallback; name an office other than itself and its parent"
                .formatted(office.name(), fallback.name()));
      } else if (!ids.add(fallback.id())) {
        throw new IllegalArgumentException(
            "the fallbacks of %s name %s twice".formatted(office.name(), fallback.name()));
      } else if (MembershipRules.getPathToRoot(topology, fallback.id()).contains(office.id())) {
        throw new IllegalArgumentException(
            "%s cannot have %s as a fallback, which is below it; name an office outside its subtree"
                .formatted(office.name(), fallback.name()));
      }
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code office} can be a standby. */
  public static void checkStandby(Topology topology, Office office) {
    checkActive(office);
    if (office.parentId() != topology.getHead().id() || hasChildren(topology, office)) {
      throw new IllegalArgumentException(
          "%s cannot be a standby, which must be a child of the head office %s and have no children"
              .formatted(office.name(), topology.getHead().name()));
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if a fallback or a standby is partial or cannot be
   * dialed.
   */
  public static void checkAddresses(Topology topology, FallbackRow row) {
    Stream.concat(
            row.fallbackIds().stream(), row.isStandby() ? Stream.of(row.officeId()) : Stream.of())
        .filter(id -> !topology.canBeFallback(id))
        .findFirst()
        .ifPresent(
            id -> {
              throw new IllegalArgumentException(
                  topology.getName(id)
                      + " cannot be a fallback or a standby, because it has "
                      + (topology.isPartial(id)
                          ? "a subscription; name an office without one"
                          : "no address to dial"));
            });
  }

  /** Throws {@link IllegalArgumentException} if {@code parent} is partial or a standby. */
  public static void checkParent(Topology topology, Office parent) {
    if (parent.isPartial()) {
      throw new IllegalArgumentException(
          parent.name()
              + " has a subscription, so it lacks rows that a child needs; choose a parent without one");
    } else if (topology.isStandby(parent.id())) {
      throw new IllegalArgumentException(
          "%s is a standby and cannot have children; first run 'rowship office fallback %1$s --no-standby'"
              .formatted(parent.name()));
    }
  }

  /**
   * Returns a new row for each office whose default fallbacks differ from its current ones. A
   * fallback that is still suitable stays, because each former one is a link for token recovery.
   */
  public static List<FallbackRow> findDefaultChanges(Topology topology) {
    List<Office> hubs =
        topology.getActiveOffices().stream()
            .filter(office -> isHub(topology, office))
            .sorted(Comparator.comparingInt(office -> topology.getRank(office.id())))
            .toList();
    List<FallbackRow> changes = new ArrayList<>();
    Topology changed = topology;
    for (Office office : topology.getActiveOffices()) {
      FallbackRow row = topology.fallbacks().getCurrentRow(office.id());
      if (row.isDefault() && office.parentId() != Office.NONE) {
        List<Integer> ids = selectDefaults(changed, hubs, office);
        if (!ids.equals(row.fallbackIds())) {
          changes.add(
              new FallbackRow(0, row.revision() + 1, office.id(), ids, true, row.isStandby()));
          changed = topology.withFallbacks(topology.fallbacks().addRows(changes));
        }
      }
    }
    return changes;
  }

  /** Returns {@code topology} with the default fallbacks that the head office would store. */
  public static Topology addDefaults(Topology topology) {
    return topology.withFallbacks(topology.fallbacks().addRows(findDefaultChanges(topology)));
  }

  private static List<Integer> selectDefaults(Topology topology, List<Office> hubs, Office office) {
    List<Office> standbys = hubs.stream().filter(hub -> topology.isStandby(hub.id())).toList();
    int headId = topology.getHead().id();
    if (!standbys.isEmpty() || office.parentId() == headId) {
      return (standbys.isEmpty() ? hubs : standbys)
          .stream()
              .filter(hub -> hub.id() != office.id() && hub.parentId() == headId)
              .limit(MAX_DEFAULT_COUNT)
              .map(Office::id)
              .toList();
    }
    int depth = topology.getDepth(office.id());
    List<Office> choices =
        hubs.stream()
            .filter(hub -> hub.id() != office.parentId() && topology.getDepth(hub.id()) < depth)
            .toList();
    List<Integer> currentIds = topology.getFallbackIds(office.id());
    if (currentIds.size() == 1 && choices.stream().anyMatch(hub -> hub.id() == currentIds.get(0))) {
      return currentIds;
    }
    // The children of one hub are spread first, because they fail over together.
    return choices.stream()
        .min(
            Comparator.comparing((Office hub) -> !hasChildren(topology, hub))
                .thenComparingLong(hub -> countUsers(topology, hub, office.parentId()))
                .thenComparingInt(
                    hub -> Math.floorMod(hub.id() - office.parentId(), Office.MAX_ID)))
        .map(hub -> List.of(hub.id()))
        .orElse(List.of());
  }

  /** Returns how many children of {@code parentId} have {@code hub} as a fallback. */
  private static long countUsers(Topology topology, Office hub, int parentId) {
    return topology.listChildren(parentId).stream()
        .filter(office -> topology.getFallbackIds(office.id()).contains(hub.id()))
        .count();
  }

  /** A child of the head office counts also while it has no children. */
  private static boolean isHub(Topology topology, Office office) {
    return office.parentId() != Office.NONE
        && topology.canBeFallback(office.id())
        && (office.parentId() == topology.getHead().id() || hasChildren(topology, office));
  }

  private static boolean hasChildren(Topology topology, Office office) {
    return topology.listChildren(office.id()).stream().anyMatch(child -> !child.retired());
  }

  private static void checkActive(Office office) {
    if (office.retired()) {
      throw new IllegalArgumentException(office.name() + " is retired");
    }
  }
}

package org.rowship.core.promotion;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rowship.core.topology.MembershipRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Promotions;
import org.rowship.core.topology.Topology;

/** Which office can become the head office, and how the tree changes then. */
public final class PromotionRules {
  private PromotionRules() {}

  /**
   * The rows that a promotion writes.
   *
   * @param moves each link that it ends or begins, for token recovery. Their IDs are 0
   */
  public record TreeChange(Topology topology, List<OfficeMove> moves) {}

  /**
   * Returns the offices that a promotion of {@code office} retires, or throws {@link
   * IllegalArgumentException}. Each candidate is a child of the head office, so two candidates must
   * get each other's answer.
   */
  public static Set<Integer> findRetiredIds(
      Topology topology, Office office, List<String> destroyedNames) {
    Office head = topology.getHead();
    if (office.retired()) {
      throw new IllegalArgumentException(office.name() + " is retired");
    } else if (office.parentId() != head.id()) {
      throw new IllegalArgumentException(
          "%s is not a child of the head office %s; run this command at a standby or a hub that is"
              .formatted(office.name(), head.name()));
    } else if (office.isPartial()) {
      throw new IllegalArgumentException(
          office.name() + " holds only the rows of its subscription; promote a standby or a hub");
    } else if (office.address() == null) {
      throw new IllegalArgumentException(
          office.name() + " has no address that children can dial; promote a standby or a hub");
    }
    Set<Integer> retiredIds = new HashSet<>(Set.of(head.id()));
    for (String name : destroyedNames) {
      Office destroyed = topology.findOffice(name);
      if (destroyed == null || destroyed.id() == office.id()) {
        throw new IllegalArgumentException(
            "--without is '" + name + "', expected the name of another office");
      } else if (!destroyed.retired()) {
        retiredIds.add(destroyed.id());
      }
    }
    return retiredIds;
  }

  /**
   * Returns the tree after the committed {@code promotions}. The children of the new head office
   * and of a destroyed hub move to their fallbacks, because one offline child of the head office
   * would delay its migrations and the end of its suspensions.
   */
  public static TreeChange planTree(Topology stored, Promotions promotions) {
    Topology topology = promotions.applyToTopology(stored);
    int headId = topology.getHead().id();
    List<OfficeMove> moves = new ArrayList<>();
    for (Office before : stored.getActiveOffices()) {
      int id = before.id();
      int parentId = topology.getParentId(id);
      if (id == headId) {
        continue;
      } else if (parentId != before.parentId()) {
        moves.add(new OfficeMove(0, id, before.parentId(), parentId));
      }
      if (promotions.getRetiredIds().contains(id)) {
        moves.add(new OfficeMove(0, id, parentId, Office.NONE));
      } else if (parentId == headId && before.parentId() != stored.getHead().id()) {
        int fallbackId = findNewParentId(topology, id);
        if (fallbackId != Office.NONE) {
          moves.add(new OfficeMove(0, id, headId, fallbackId));
          topology = moveOffice(topology, id, fallbackId);
        }
      }
    }
    return new TreeChange(topology, moves);
  }

  /** Returns whether the {@code stored} tree is from before the committed {@code promotions}. */
  public static boolean lacksRows(Topology stored, Promotions promotions) {
    return !promotions.applyToTopology(stored).getActiveOffices().equals(stored.getActiveOffices());
  }

  private static int findNewParentId(Topology topology, int officeId) {
    return topology.getFallbackIds(officeId).stream()
        .filter(id -> !topology.isStandby(id))
        .filter(id -> !MembershipRules.getPathToRoot(topology, id).contains(officeId))
        .findFirst()
        .orElse(Office.NONE);
  }

  private static Topology moveOffice(Topology topology, int officeId, int parentId) {
    return topology.withOffices(
        topology.offices().stream()
            .map(office -> office.id() == officeId ? office.withParent(parentId) : office)
            .toList());
  }
}

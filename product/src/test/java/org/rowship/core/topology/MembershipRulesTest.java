package org.rowship.core.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MembershipRulesTest {
  private static final Office HEAD = new Office(1, "head", 0, "h:1", false);
  private static final Office HUB = new Office(2, "hub", 1, "h:2", false);
  private static final Office DEPOT = new Office(3, "depot", 2, null, false);
  private static final Office CLOSED = new Office(4, "closed", 2, "h:4", true);
  private static final Topology TREE = new Topology(List.of(HEAD, HUB, DEPOT, CLOSED));

  @Test
  void refusesChangesThatBreakTheTree() {
    assertThatThrownBy(() -> MembershipRules.checkMove(TREE, HUB, DEPOT))
        .hasMessageContaining("cycle");
    assertThatThrownBy(() -> MembershipRules.checkMove(TREE, HUB, HUB))
        .hasMessageContaining("cycle");
    assertThatThrownBy(() -> MembershipRules.checkMove(TREE, HEAD, HUB))
        .hasMessageContaining("head office");
    assertThatThrownBy(() -> MembershipRules.checkMove(TREE, DEPOT, CLOSED))
        .hasMessage("closed is retired");
    assertThatThrownBy(() -> MembershipRules.checkRetirement(TREE, HUB))
        .hasMessageContaining("children depot;");
    assertThatThrownBy(() -> MembershipRules.checkRetirement(TREE, HEAD))
        .hasMessageContaining("head office");
  }

  @Test
  void leavesValidTreeUnchanged() {
    assertThat(MembershipRules.repairTree(TREE)).isEqualTo(TREE);
  }

  @Test
  void repairsAnyParentsToTreeOfActiveOffices() {
    Random random = new Random(1);
    for (int trial = 0; trial < 2000; trial++) {
      List<Office> offices = new ArrayList<>(List.of(HEAD));
      for (int id = 2; id <= 8; id++) {
        offices.add(new Office(id, "o" + id, 1 + random.nextInt(9), null, random.nextInt(5) == 0));
      }
      Topology repaired = MembershipRules.repairTree(new Topology(offices));
      List<Integer> activeIds = repaired.getActiveOffices().stream().map(Office::id).toList();
      for (int id : activeIds) {
        assertThat(MembershipRules.getPathToRoot(repaired, id))
            .as("%s", offices)
            .contains(HEAD.id())
            .isSubsetOf(activeIds);
      }
    }
  }
}

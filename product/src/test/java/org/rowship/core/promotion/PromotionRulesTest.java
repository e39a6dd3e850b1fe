package org.rowship.core.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Promotions;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

class PromotionRulesTest {
  private static final Topology TREE =
      new Topology(
          List.of(
              new Office(1, "head", Office.NONE, "head:1", false),
              new Office(2, "hub-1", 1, "hub-1:1", false),
              new Office(3, "hub-2", 1, "hub-2:1", false),
              new Office(4, "hub-3", 1, "hub-3:1", false),
              new Office(5, "depot-1", 2, null, false),
              new Office(6, "depot-2", 2, null, false),
              new Office(7, "depot-3", 4, null, false),
              new Office(8, "annex", 1, null, false)),
          new Fallbacks(
              List.of(
                  FallbackRow.ofList(3, List.of(4)),
                  FallbackRow.ofList(5, List.of(4, 3)),
                  FallbackRow.ofList(7, List.of(3)),
                  FallbackRow.ofList(8, List.of(3)))));

  @Test
  void depotsOfTheNewHeadOfficeAndOfADestroyedHubMoveToWorkingFallbacks() {
    Office hub = TREE.findOffice("hub-1");
    Set<Integer> retiredIds = PromotionRules.findRetiredIds(TREE, hub, List.of("hub-3"));
    Promotions promotions =
        Promotions.of(
            Promotions.NONE
                .createAttempt(hub, 1, retiredIds, 1)
                .toCommitted(VersionVector.EMPTY, 0));

    PromotionRules.TreeChange change = PromotionRules.planTree(TREE, promotions);

    assertThat(change.topology().getActiveOffices())
        .extracting(office -> office.id() + "<" + office.parentId())
        .containsExactly("2<0", "3<2", "5<3", "6<2", "7<3", "8<2");
    assertThat(change.moves())
        .extracting(move -> move.officeId() + ":" + move.oldParentId() + ">" + move.newParentId())
        .containsExactly(
            "1:0>2", "1:2>0", "3:1>2", "4:1>2", "4:2>0", "5:2>3", "7:4>2", "7:2>3", "8:1>2");
    assertThat(PromotionRules.lacksRows(TREE, promotions)).isTrue();
    assertThat(PromotionRules.lacksRows(change.topology(), promotions)).isFalse();
  }

  @Test
  void refusesAnOfficeThatNobodyCanDialAndItsOwnRetirement() {
    assertThatThrownBy(
            () -> PromotionRules.findRetiredIds(TREE, TREE.findOffice("annex"), List.of()))
        .hasMessageContaining("annex has no address");
    assertThatThrownBy(
            () -> PromotionRules.findRetiredIds(TREE, TREE.findOffice("hub-1"), List.of("hub-1")))
        .hasMessageContaining("expected the name of another office");
  }
}

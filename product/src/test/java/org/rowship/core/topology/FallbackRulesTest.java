package org.rowship.core.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class FallbackRulesTest {
  /** Returns head office 1, hubs from 2, and depots from 100 plus ten times their hub's ID. */
  private static Topology createTree(int hubCount, int depotsPerHub) {
    List<Office> offices = new ArrayList<>(List.of(createOffice(1, Office.NONE, true)));
    for (int hubId = 2; hubId < 2 + hubCount; hubId++) {
      offices.add(createOffice(hubId, 1, true));
      for (int index = 0; index < depotsPerHub; index++) {
        offices.add(createOffice(100 + 10 * hubId + index, hubId, false));
      }
    }
    return new Topology(offices);
  }

  private static Office createOffice(int id, int parentId, boolean hasAddress) {
    return new Office(id, "o" + id, parentId, hasAddress ? "host:" + id : null, false);
  }

  private static Topology addRows(Topology topology, List<FallbackRow> rows) {
    return topology.withFallbacks(topology.fallbacks().addRows(rows));
  }

  private static Topology addDefaults(Topology topology) {
    return addRows(topology, FallbackRules.findDefaultChanges(topology));
  }

  private static Topology addOffice(Topology topology, Office office) {
    List<Office> offices = new ArrayList<>(topology.offices());
    offices.add(office);
    return topology.withOffices(offices);
  }

  private static Topology changeOffice(Topology topology, int id, UnaryOperator<Office> change) {
    return topology.withOffices(
        topology.offices().stream()
            .map(office -> office.id() == id ? change.apply(office) : office)
            .toList());
  }

  private static Office getOffice(Topology topology, int id) {
    return Objects.requireNonNull(topology.findOffice(id));
  }

  @Test
  void hubsGetFirstTwoOtherHubsAndDepotsAreSpread() {
    Topology topology = addDefaults(createTree(4, 4));

    assertThat(List.of(2, 3, 4, 5).stream().map(topology::getFallbackIds))
        .containsExactly(List.of(3, 4), List.of(2, 4), List.of(2, 3), List.of(2, 3));
    assertThat(List.of(140, 141, 142, 143).stream().map(topology::getFallbackIds))
        .containsExactly(List.of(5), List.of(2), List.of(3), List.of(5));
    assertThat(topology.getFallbackIds(1)).isEmpty();
  }

  @Test
  void singleHubLeavesNoDefault() {
    assertThat(FallbackRules.findDefaultChanges(createTree(1, 3))).isEmpty();
  }

  @Test
  void standbyReplacesDefaultsButNotOperatorsLists() {
    Topology topology =
        addRows(
            addDefaults(addOffice(createTree(2, 2), createOffice(9, 1, true))),
            List.of(
                FallbackRow.ofDefault(9).withStandby(true).withRevision(2),
                FallbackRow.ofList(121, List.of()).withRevision(2)));
    topology = addDefaults(topology);

    assertThat(List.of(2, 3, 120, 121, 130, 9).stream().map(topology::getFallbackIds))
        .containsExactly(List.of(9), List.of(9), List.of(9), List.of(), List.of(9), List.of());
    assertThat(topology.isStandby(9)).isTrue();
  }

  @Test
  void changeOfTreeReplacesOnlyUnsuitableDefaults() {
    Topology topology = addDefaults(createTree(3, 2));
    topology = addOffice(topology, createOffice(10, 2, false));
    topology = changeOffice(topology, 120, office -> office.withParent(3));

    assertThat(FallbackRules.findDefaultChanges(topology))
        .extracting(FallbackRow::officeId)
        .containsExactlyInAnyOrder(10, 120);
  }

  @Test
  void defaultsOfRandomTreesAreValidAndStable() {
    Random random = new Random(1);
    for (int run = 0; run < 300; run++) {
      Topology topology = createTree(0, 0);
      for (int id = 2; id < 14; id++) {
        topology = addOffice(topology, createOffice(id, 1 + random.nextInt(id - 1), id % 5 != 0));
        int movedId = 2 + random.nextInt(id - 1);
        int parentId = 1 + random.nextInt(movedId - 1);
        topology = addDefaults(changeOffice(topology, movedId, old -> old.withParent(parentId)));

        assertThat(FallbackRules.findDefaultChanges(topology)).isEmpty();
        checkRows(topology);
      }
    }
  }

  private static void checkRows(Topology topology) {
    for (Office office : topology.offices().subList(1, topology.offices().size())) {
      FallbackRow row = topology.fallbacks().getCurrentRow(office.id());
      FallbackRules.checkAddresses(topology, row);
      FallbackRules.checkFallbacks(
          topology, office, row.fallbackIds().stream().map(id -> getOffice(topology, id)).toList());
      assertThat(row.fallbackIds()).doesNotContain(1);
    }
  }

  @Test
  void refusesChildrenAndMovesOfStandby() {
    Topology topology =
        addRows(
            addOffice(createTree(1, 1), createOffice(9, 1, true)),
            List.of(FallbackRow.ofDefault(9).withStandby(true)));
    Office standby = getOffice(topology, 9);

    assertThatThrownBy(() -> MembershipRules.checkMove(topology, getOffice(topology, 120), standby))
        .hasMessageContaining("o9 is a standby and cannot have children");
    assertThatThrownBy(() -> MembershipRules.checkMove(topology, standby, getOffice(topology, 2)))
        .hasMessageContaining("o9 is a standby, whose parent is the head office");
  }

  @Test
  void savedRowCountsOnlyWhileItIsNewer() {
    FallbackRow saved = new FallbackRow(7, 2, 120, List.of(4), false, false);
    Fallbacks restored =
        new Fallbacks(List.of(new FallbackRow(5, 1, 120, List.of(3), true, false)));
    Fallbacks forked =
        restored.addRows(List.of(new FallbackRow(6, 2, 120, List.of(), true, false)));

    assertThat(restored.addSavedRow(saved).getCurrentRow(120)).isEqualTo(saved);
    assertThat(forked.addSavedRow(saved)).isEqualTo(forked);
  }
}

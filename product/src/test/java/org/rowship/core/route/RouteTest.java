package org.rowship.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

class RouteTest {
  private static final Topology TREE =
      new Topology(
          List.of(
              new Office(1, "head", Office.NONE, "head:1", false),
              new Office(2, "hub-1", 1, "hub-1:1", false),
              new Office(3, "hub-2", 1, "hub-2:1", false),
              new Office(4, "depot-1", 2, null, false),
              new Office(5, "depot-2", 3, null, false)));

  @Test
  void parentReachesItsDetouredChildThroughItsUplink() {
    Route route = new Route(2, TREE, Map.of(4, 3));
    assertThat(route.getNextHopId(4)).isEqualTo(1);
    assertThat(route.getNeighborIds()).containsExactly(1);
    assertThat(route.getAllNeighborIds()).containsExactly(1, 4);
    assertThat(route.getOfficeIdsBehind(1)).containsExactlyInAnyOrder(1, 3, 4, 5);
  }

  @Test
  void fallbackServesTheWholeSubtreeOfADetouredOffice() {
    Route route = new Route(2, TREE, Map.of(3, 2));
    assertThat(route.getNeighborIds()).containsExactly(1, 3, 4);
    assertThat(route.getOfficeIdsBehind(3)).containsExactlyInAnyOrder(3, 5);
    assertThat(route.getTree().getHead().id()).isEqualTo(1);
  }

  @Test
  void uplinkThatIsTheParentOrUnknownIsNoDetour() {
    assertThat(new Route(2, TREE, Map.of(4, 2, 5, 99, 1, 2, 99, 2)).getDetours()).isEmpty();
  }

  @Test
  void cycleOfTwoSwitchesEndsEachSearch() {
    Route route = new Route(2, TREE, Map.of(2, 3, 3, 2));
    assertThat(route.getNeighborIds()).containsExactly(3, 4);
    assertThat(route.getNextHopId(1)).isEqualTo(3);
    assertThat(new Route(1, TREE, Map.of(2, 3, 3, 2)).getNextHopId(4)).isEqualTo(Office.NONE);
  }
}

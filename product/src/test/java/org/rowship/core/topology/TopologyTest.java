package org.rowship.core.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rowship.core.subset.Subscription;

class TopologyTest {
  private static final Topology TREE =
      new Topology(
          List.of(
              new Office(9, "head", Office.NONE, "head:1", false),
              new Office(1, "depot-1", 2, null, false),
              new Office(2, "hub-1", 9, "hub-1:1", false),
              new Office(3, "hub-2", 9, "hub-2:1", false),
              new Office(4, "depot-2", 3, null, false),
              new Office(5, "retired", 9, "retired:1", true),
              new Office(6, "reserve", 9, "reserve:1", false)));

  private static Topology createTopology(FallbackRow... rows) {
    return TREE.withFallbacks(new Fallbacks(List.of(rows)));
  }

  @Test
  void listsParentAndThenFallbacksThatCanBeDialed() {
    Topology topology =
        createTopology(
            FallbackRow.ofList(1, List.of(6, 1, 2, 4, 5, 77, 3)),
            FallbackRow.ofList(9, List.of(2)),
            FallbackRow.ofList(5, List.of(2)));

    assertThat(topology.getCandidateIds(1)).containsExactly(2, 6, 3);
    assertThat(topology.getCandidateIds(4)).containsExactly(3);
    assertThat(topology.getCandidateIds(9)).isEmpty();
    assertThat(topology.getFallbackIds(5)).isEmpty();
  }

  @Test
  void listsCandidateNeighborsInBothDirections() {
    Topology topology =
        createTopology(
            FallbackRow.ofList(2, List.of(3)),
            FallbackRow.ofList(3, List.of(2)),
            FallbackRow.ofList(4, List.of(2)),
            FallbackRow.ofList(5, List.of(2)));

    assertThat(topology.getCandidateNeighborIds(2)).containsExactly(9, 1, 3, 4);
    assertThat(topology.getCandidateNeighborIds(4)).containsExactly(3, 2);
  }

  @Test
  void usesRowWithHighestRevisionAndThenId() {
    Topology topology =
        createTopology(
            new FallbackRow(11, 2, 1, List.of(6), false, false),
            new FallbackRow(10, 2, 1, List.of(9), false, false),
            new FallbackRow(12, 1, 1, List.of(3), false, false));

    assertThat(topology.getFallbackIds(1)).containsExactly(6);
  }

  @Test
  void admitsOnlyCurrentCandidatePairsInTheirDirection() {
    Topology topology =
        createTopology(
            FallbackRow.ofList(2, List.of(6)), FallbackRow.ofList(2, List.of(3)).withRevision(1));

    assertThat(Admission.decideByTree(topology, 2, 3, true)).isInstanceOf(Admission.Member.class);
    assertThat(Admission.decideByTree(topology, 3, 2, true)).isInstanceOf(Admission.Refused.class);
    assertThat(Admission.decideByTree(topology, 2, 6, true)).isInstanceOf(Admission.Refused.class);
  }

  @Test
  void partialOfficeTakesNoLateEdits() {
    Topology topology =
        new Topology(
            List.of(
                new Office(1, "head", Office.NONE, null, false),
                new Office(2, "retired", 1, null, true),
                new Office(3, "partial", 1, null, false, Subscription.of(List.of("10")))));

    assertThat(Admission.decideByTree(topology, 2, 1, true))
        .isInstanceOf(Admission.LateEdits.class);
    assertThat(Admission.decideByTree(topology, 2, 3, true)).isInstanceOf(Admission.Refused.class);
  }

  @Test
  void ranksHeadOfficeThenStandbysThenByDepthAndId() {
    Topology topology = createTopology(FallbackRow.ofDefault(6).withStandby(true));

    assertThat(Stream.of(77, 1, 2, 3, 4, 6, 9).sorted(Comparator.comparingInt(topology::getRank)))
        .containsExactly(9, 6, 2, 3, 1, 4, 77);
  }
}

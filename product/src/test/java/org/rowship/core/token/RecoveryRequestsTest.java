package org.rowship.core.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.topology.Topology;
import org.rowship.operations.status.FakeReplication;

class RecoveryRequestsTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  /** Office 2 is a hub with 42 neighbors, and office 250 a depot with a hub and the head office. */
  @ParameterizedTest
  @CsvSource({"2, 170, 2", "250, 4, 125"})
  void aBudgetLimitsTheRequestsAndReachesEachOffice(int officeId, int maxRate, int secondCount) {
    Topology topology = FakeReplication.createTree(6, 243);
    Set<Integer> neededIds = listOtherIds(topology, officeId);
    RecoveryRequests requests = new RecoveryRequests(officeId, 0);
    Set<Integer> askedIds = new HashSet<>();
    for (int second = 0; second < secondCount; second++) {
      List<Integer> dueIds = new ArrayList<>();
      for (int answer = 0; answer < 10; answer++) {
        requests.markObsolete();
        dueIds.addAll(requests.takeDueIds(neededIds, topology, second * SECOND_NANOS));
      }
      assertThat(dueIds).hasSizeLessThanOrEqualTo(maxRate).contains(1);
      askedIds.addAll(dueIds);
    }
    assertThat(askedIds).isEqualTo(neededIds);
  }

  @Test
  void aSmallNetworkReplacesObsoleteRequestsAtOnceAndRepeatsThemEachSecond() {
    Topology topology = FakeReplication.createTree(2, 4);
    Set<Integer> neededIds = listOtherIds(topology, 7);
    RecoveryRequests requests = new RecoveryRequests(7, 0);
    for (int answer = 0; answer <= neededIds.size(); answer++) {
      requests.markObsolete();
      assertThat(requests.takeDueIds(neededIds, topology, 0)).hasSameElementsAs(neededIds);
    }
    assertThat(requests.takeDueIds(neededIds, topology, SECOND_NANOS - 1)).isEmpty();
    assertThat(requests.takeDueIds(neededIds, topology, SECOND_NANOS)).hasSameElementsAs(neededIds);
  }

  private static Set<Integer> listOtherIds(Topology topology, int officeId) {
    Set<Integer> ids = new HashSet<>();
    topology.offices().forEach(office -> ids.add(office.id()));
    ids.remove(officeId);
    return ids;
  }
}

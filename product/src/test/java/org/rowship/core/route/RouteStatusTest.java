package org.rowship.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.route.RouteStatus.Candidate;
import org.rowship.core.route.RouteStatus.State;

class RouteStatusTest {
  @ParameterizedTest
  @CsvSource({
    "2, READY, READY, true",
    "3, UNREACHABLE, BEHIND, true",
    "9, BEHIND, BEHIND, true",
    "2, READY, UNREACHABLE, false",
    "2, READY, REFUSED, false",
    "9, UNREACHABLE, BEHIND, false"
  })
  void officeReliesOnTheRouteOnlyWithAFallbackAndAnUplink(
      int rootId, State parentState, State fallbackState, boolean expected) {
    List<Candidate> candidates =
        List.of(new Candidate(2, parentState, null), new Candidate(3, fallbackState, null));
    assertThat(new RouteStatus(2, rootId, null, 0, candidates).canRelyOnRoute(9))
        .isEqualTo(expected);
  }
}

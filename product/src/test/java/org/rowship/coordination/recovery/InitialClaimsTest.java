package org.rowship.coordination.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/** Office 2 has the neighbors 1 and 3, and starts with its counters up to 5. */
final class InitialClaimsTest {
  private static final List<Integer> NEIGHBOR_IDS = List.of(1, 3);
  private static final VersionVector BACKUP = createChanges(5);
  private static final VersionVector CONTINUED = createChanges(9);

  private final InitialClaims claims = new InitialClaims();

  @Test
  void comparesALateHelloWithTheInitialLog() {
    claims.recordHello(1, CONTINUED, BACKUP, NEIGHBOR_IDS);
    claims.recordHello(3, CONTINUED, CONTINUED, NEIGHBOR_IDS);
    assertThat(claims.getContinuedHistories()).isEqualTo(Map.of(1, CONTINUED, 3, CONTINUED));
    assertThat(claims.isNeighborAwaited(Set.of(1, 3))).isFalse();
  }

  @Test
  void ignoresChangesThatThisSessionMayHaveShipped() {
    claims.recordHello(3, BACKUP, BACKUP, NEIGHBOR_IDS);
    claims.recordHello(3, CONTINUED, CONTINUED, NEIGHBOR_IDS);
    claims.recordHello(4, CONTINUED, CONTINUED, List.of(1, 3, 4));
    assertThat(claims.getContinuedHistories()).isEmpty();
    assertThat(claims.isNeighborAwaited(Set.of())).isFalse();
  }

  private static VersionVector createChanges(long lastCounter) {
    return VersionVector.of(2L << 48, CounterSet.ofRange(1, lastCounter));
  }
}

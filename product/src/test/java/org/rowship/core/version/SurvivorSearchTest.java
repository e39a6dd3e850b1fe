package org.rowship.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class SurvivorSearchTest {
  private static final Set<Integer> OFFICE_IDS = Set.of(1, 2, 3);

  /** The simulation does not reach this race. */
  @Test
  void findsAChangeThatMovedBehindTheFirstProbe() {
    VersionVector change = VersionVector.of(new ChangeId(3L << ChangeId.INCARNATION_BITS, 7));
    SurvivorSearch search = new SurvivorSearch();

    search.recordProbe(createAnswers(VersionVector.EMPTY));
    assertThat(search.provesLoss(VersionVector.EMPTY)).isFalse();
    search.recordProbe(createAnswers(change));

    assertThat(search.provesLoss(VersionVector.EMPTY)).isFalse();
    assertThat(search.provesLoss(change)).isTrue();
  }

  private static ProbeAnswers createAnswers(VersionVector captured) {
    return new ProbeAnswers(captured, captured, OFFICE_IDS, OFFICE_IDS);
  }
}

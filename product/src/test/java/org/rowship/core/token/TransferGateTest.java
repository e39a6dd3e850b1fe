package org.rowship.core.token;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/**
 * The manager grants a token, its holder releases it unwritten, and the manager grants it again.
 */
class TransferGateTest {
  private static final int MANAGER_ID = 1;
  private static final int HOLDER_ID = 2;
  private static final VersionVector NONE = VersionVector.EMPTY;
  private static final VersionVector FIRST_GRANT = createChanges(MANAGER_ID, 1);
  private static final VersionVector RELEASE = createChanges(HOLDER_ID, 1);
  private static final VersionVector SECOND_GRANT = createChanges(MANAGER_ID, 2);

  private final TransferGate gate = new TransferGate(MANAGER_ID);

  private static VersionVector createChanges(int officeId, long counter) {
    return VersionVector.of((long) officeId << 48, CounterSet.of(counter));
  }

  @Test
  void releaseWaitsForAGrantThatIsStillBeingApplied() {
    assertThat(gate.findMissingBases(MANAGER_ID, FIRST_GRANT, NONE, NONE)).isEqualTo(NONE);
    assertThat(gate.findMissingBases(MANAGER_ID, SECOND_GRANT, RELEASE, NONE)).isEqualTo(RELEASE);
    assertThat(gate.findMissingBases(HOLDER_ID, RELEASE, FIRST_GRANT, NONE)).isEqualTo(FIRST_GRANT);
    assertThat(gate.findMissingBases(HOLDER_ID, RELEASE, FIRST_GRANT, FIRST_GRANT)).isEqualTo(NONE);
  }

  @Test
  void releaseGoesFirstIfARelayHasJoinedBothGrants() {
    VersionVector grants = FIRST_GRANT.union(SECOND_GRANT);
    assertThat(gate.findMissingBases(HOLDER_ID, RELEASE, FIRST_GRANT, NONE)).isEqualTo(FIRST_GRANT);
    assertThat(gate.findMissingBases(MANAGER_ID, grants, RELEASE, NONE)).isEqualTo(RELEASE);
    assertThat(gate.findMissingBases(HOLDER_ID, RELEASE, FIRST_GRANT, NONE)).isEqualTo(NONE);
    assertThat(gate.findMissingBases(MANAGER_ID, grants, RELEASE, RELEASE)).isEqualTo(NONE);
  }

  @Test
  void destroyedBaseEndsTheWait() {
    assertThat(gate.findMissingBases(MANAGER_ID, SECOND_GRANT, RELEASE, NONE)).isEqualTo(RELEASE);
    gate.recordProbe(FIRST_GRANT, FIRST_GRANT);
    assertThat(gate.findMissingBases(MANAGER_ID, SECOND_GRANT, RELEASE, NONE))
        .as("a grant that was logged after the probe")
        .isEqualTo(RELEASE);
    gate.recordProbe(SECOND_GRANT, RELEASE);
    assertThat(gate.findMissingBases(MANAGER_ID, SECOND_GRANT, RELEASE, NONE))
        .as("a base that an office has")
        .isEqualTo(RELEASE);
    gate.recordProbe(SECOND_GRANT, SECOND_GRANT);
    assertThat(gate.findMissingBases(MANAGER_ID, SECOND_GRANT, RELEASE, NONE)).isEqualTo(NONE);
  }
}

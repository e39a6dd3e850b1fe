package org.rowship.core.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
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

  private final TransferGate gate = new TransferGate(MANAGER_ID, Set.of(), tableId -> true);

  private static VersionVector createChanges(int officeId, long counter) {
    return VersionVector.of((long) officeId << 48, CounterSet.of(counter));
  }

  private static Change createGrant(int keyByte, long counter, long epoch, long releaseCounter) {
    return new Change(
        new RowKey(2, new byte[] {(byte) keyByte}),
        1,
        new byte[0],
        new Stamp(new ChangeId((long) MANAGER_ID << 48, counter), epoch, 0, 3, epoch),
        new ChangeId((long) HOLDER_ID << 48, releaseCounter));
  }

  @Test
  void deferredGrantDelaysOnlyTheLaterTransfersOfItsRow() {
    Change blocked = createGrant(1, 1, 3, 2);
    Change sameRow = createGrant(1, 2, 5, 1);
    Change otherRow = createGrant(2, 3, 3, 1);
    assertThat(gate.deferTransfers(MANAGER_ID, List.of(blocked), RELEASE)).isEmpty();
    assertThat(gate.findPredecessors(List.of(sameRow))).isEqualTo(RELEASE.union(FIRST_GRANT));
    assertThat(gate.deferTransfers(MANAGER_ID, List.of(sameRow, otherRow), RELEASE))
        .containsExactly(otherRow);
    assertThat(gate.findReadyTransfers(MANAGER_ID, id -> true, RELEASE)).isEmpty();
    assertThat(gate.getAwaitedBases(RELEASE)).isEqualTo(createChanges(HOLDER_ID, 2));

    VersionVector applied = RELEASE.union(createChanges(HOLDER_ID, 2));
    assertThat(gate.findReadyTransfers(MANAGER_ID, sameRow.id()::equals, applied)).isEmpty();
    assertThat(gate.findReadyTransfers(MANAGER_ID, id -> true, applied))
        .containsExactly(blocked, sameRow);
    assertThat(gate.findReadyTransfers(MANAGER_ID, id -> true, applied.union(FIRST_GRANT)))
        .containsExactly(sameRow);
  }

  @Test
  void editAfterARevocationWaitsForNoBase() {
    Change grant = createGrant(1, 1, Stamp.REVOCATION_EPOCH_STEP + 3, 1);
    Stamp stamp = new Stamp(new ChangeId(3L << 48, 1), 9, 0, 3, grant.stamp().tokenEpoch());
    Change edit = new Change(grant.key(), 1, new byte[0], stamp, grant.id());
    assertThat(gate.findPredecessors(List.of(edit))).isEqualTo(NONE);
    assertThat(gate.findPredecessors(List.of(grant))).isEqualTo(RELEASE);
  }

  @Test
  void revocationByAFormerManagerWaitsForItsBase() {
    Change grant = createGrant(1, 1, Stamp.REVOCATION_EPOCH_STEP + 3, 1);
    Stamp stamp = new Stamp(new ChangeId(7L << 48, 1), 9, 0, 7, grant.stamp().tokenEpoch());
    Change revocation = new Change(grant.key(), 1, new byte[0], stamp, grant.base());
    assertThat(
            new TransferGate(MANAGER_ID, Set.of(7), tableId -> true)
                .findPredecessors(List.of(revocation)))
        .isEqualTo(RELEASE);
  }

  @Test
  void firstTokenOfAKeyIsNotDeferred() {
    List<Change> grants = List.of(createGrant(1, 1, 3, 1), createGrant(2, 2, 1, 1));
    assertThat(gate.deferTransfers(MANAGER_ID, grants, NONE)).isEqualTo(grants);
  }

  @Test
  void grantOfADeletedKeyIsNotDeferredUnderATokenCondition() {
    Change row = createGrant(1, 1, 3, 1);
    List<Change> grants = List.of(new Change(row.key(), 1, null, row.stamp(), row.base()));
    assertThat(gate.deferTransfers(MANAGER_ID, grants, NONE)).isEqualTo(grants);
    assertThat(
            new TransferGate(MANAGER_ID, Set.of(), tableId -> false)
                .deferTransfers(MANAGER_ID, grants, NONE))
        .isEmpty();
  }

  @Test
  void destroyedBaseEndsADeferral() {
    List<Change> grants = List.of(createGrant(1, 1, 3, 1));
    assertThat(gate.deferTransfers(MANAGER_ID, grants, NONE)).isEmpty();
    gate.recordProbe(FIRST_GRANT, FIRST_GRANT);
    assertThat(gate.findReadyTransfers(MANAGER_ID, id -> true, NONE)).isEqualTo(grants);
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

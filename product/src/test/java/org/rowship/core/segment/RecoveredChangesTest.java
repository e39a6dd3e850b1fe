package org.rowship.core.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.subset.Scope;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

class RecoveredChangesTest {
  private static final long HUB_ORIGIN = 2L << ChangeId.INCARNATION_BITS;
  private static final long DEPOT_ORIGIN = 3L << ChangeId.INCARNATION_BITS;
  private static final Scope SCOPE = new Scope(List.of(0));
  private static final VersionVector APPLIED = VersionVector.of(HUB_ORIGIN, CounterSet.of(1));
  private static final VersionVector OWN = VersionVector.of(DEPOT_ORIGIN, CounterSet.ofRange(1, 5));

  @Test
  void addsOwnCountersHeadsAndTheMissingBasesOfHeldKeys() {
    RecoveredChanges recovered =
        createRecoveredChanges(VersionVector.of(HUB_ORIGIN, CounterSet.ofRange(1, 9)));

    recovered.recordBlock(
        List.of(
            createChange(SnapshotRole.HEAD, 2),
            createChange(SnapshotRole.MISSING_BASE, 3),
            createChange(SnapshotRole.SUPERSEDED_LOSER, 4)));
    recovered.recordMissingBase(new ChangeId(HUB_ORIGIN, 5), Samples.createKey(2, 10), SCOPE);
    recovered.recordMissingBase(new ChangeId(HUB_ORIGIN, 6), Samples.createKey(2, 20), SCOPE);
    recovered.recordMissingBase(new ChangeId(HUB_ORIGIN, 10), Samples.createKey(2, 10), SCOPE);

    assertThat(recovered.hasSurplus()).isTrue();
    assertThat(recovered.getAddition())
        .isEqualTo(OWN.union(VersionVector.of(HUB_ORIGIN, CounterSet.of(1, 2, 5))));
  }

  @Test
  void ownCountersAreNoSurplus() {
    assertThat(createRecoveredChanges(APPLIED).hasSurplus()).isFalse();
  }

  private static RecoveredChanges createRecoveredChanges(VersionVector others) {
    return new RecoveredChanges(
        new SnapshotHeader(
            APPLIED,
            OWN.union(others),
            0,
            0,
            new ChunkedPayload(1, 0, 0),
            true,
            Subscription.of(List.of("10"))),
        3,
        APPLIED);
  }

  private static Change createChange(SnapshotRole role, long counter) {
    return role.assignTo(
        Change.ofKey(Samples.createKey(2, 10), 2)
            .withStamp(new Stamp(new ChangeId(HUB_ORIGIN, counter), 1, 0, 0, 0)));
  }
}

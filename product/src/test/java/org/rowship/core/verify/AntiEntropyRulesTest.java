package org.rowship.core.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

class AntiEntropyRulesTest {
  private static final RowKey KEY = new RowKey(2, new byte[0]);

  private static Change createChange(long counter, long version, long editedAtMicros) {
    return new Change(
        KEY,
        1,
        null,
        new Stamp(new ChangeId(1, counter), version, editedAtMicros, 0, 0),
        ChangeId.NONE);
  }

  private static void assertMerged(
      List<Change> left, List<Change> right, VersionVector unproven, Change... expected) {
    assertThat(HeadUnion.mergeHeads(left, right, unproven)).containsExactlyInAnyOrder(expected);
    assertThat(HeadUnion.mergeHeads(right, left, unproven)).containsExactlyInAnyOrder(expected);
  }

  @Test
  void replacesAnOlderVersionUnlessItsIdIsUnproven() {
    Change older = createChange(1, 1, 0);
    Change newer = createChange(2, 2, 0);
    assertMerged(List.of(older), List.of(newer), VersionVector.EMPTY, newer);
    assertMerged(List.of(older), List.of(newer), VersionVector.of(older.id()), older, newer);
  }

  @Test
  void keepsAHeadThatHasNoPossibleSuccessor() {
    Change loser = createChange(1, 2, 0);
    Change sibling = createChange(2, 2, 0);
    Change winner = createChange(3, 5, 0);
    assertMerged(List.of(loser), List.of(sibling), VersionVector.EMPTY, loser, sibling);
    assertMerged(List.of(loser, winner), List.of(winner), VersionVector.EMPTY, loser, winner);
  }

  @Test
  void givesAReusedIdToTheEarlierEdit() {
    Change first = createChange(1, 2, 10);
    assertMerged(List.of(first), List.of(createChange(1, 3, 20)), VersionVector.EMPTY, first);
  }

  @Test
  void limitsTheWorkOfAllNeighborsTogether() {
    TimeBudget budget = new TimeBudget(0);
    long stepNanos = Duration.ofMillis(700).toNanos();
    PriorityQueue<Long> startTimes = new PriorityQueue<>(Collections.nCopies(7, 0L));
    long nowNanos = 0;
    for (int step = 0; step < 1000; step++) {
      nowNanos = Math.max(nowNanos, startTimes.remove()) + stepNanos;
      budget.recordWork(nowNanos - stepNanos, nowNanos);
      startTimes.add(nowNanos + budget.getDelay(nowNanos).toNanos());
    }
    assertThat(1000.0 * stepNanos / nowNanos).isBetween(0.02, 0.03);
  }
}

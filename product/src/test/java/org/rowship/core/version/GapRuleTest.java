package org.rowship.core.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.core.version.CounterBlocks.FIRST_COUNTER;
import static org.rowship.core.version.CounterBlocks.SIZE;

import java.util.BitSet;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class GapRuleTest {
  /**
   * A writer commits before read number {@code commitIndex}, and is logged before {@code logIndex}.
   */
  private static final class FakeUsage implements GapRule.CounterUsage<RuntimeException> {
    private final CounterSet logged;
    private final CounterSet written;
    private final int commitIndex;
    private final int logIndex;
    private int readIndex = -1;

    FakeUsage(CounterSet logged, CounterSet written, int commitIndex, int logIndex) {
      this.logged = logged;
      this.written = written;
      this.commitIndex = commitIndex;
      this.logIndex = logIndex;
    }

    @Override
    public CounterSet readOpenCounters(CounterSet gaps) {
      return ++readIndex < commitIndex ? written : CounterSet.EMPTY;
    }

    @Override
    public CounterSet readOutboxCounters(CounterSet gaps) {
      return ++readIndex >= commitIndex && readIndex < logIndex ? written : CounterSet.EMPTY;
    }

    @Override
    public CounterSet getLoggedCounters() {
      return ++readIndex < logIndex ? logged : logged.union(written);
    }
  }

  @Test
  void gapOfAnOpenWriterStaysOpenWheneverItCommits() {
    for (int commitIndex = 0; commitIndex < 5; commitIndex++) {
      for (int logIndex = commitIndex; logIndex < 5; logIndex++) {
        FakeUsage usage =
            new FakeUsage(CounterSet.of(1, 5), CounterSet.of(3), commitIndex, logIndex);
        assertThat(GapRule.findClosableGaps(usage, true))
            .as("commitIndex %s, logIndex %s", commitIndex, logIndex)
            .isEqualTo(CounterSet.of(2, 4));
      }
    }
  }

  @Test
  void countersThatWereNotDrawnAreNoGap() {
    CounterSet logged = CounterSet.of(1, 3, FIRST_COUNTER + SIZE);
    assertThat(GapRule.findClosableGaps(new FakeUsage(logged, CounterSet.EMPTY, 0, 0), true))
        .isEqualTo(
            CounterSet.of(2).union(CounterSet.ofRange(FIRST_COUNTER, FIRST_COUNTER + SIZE - 1)));
  }

  @Test
  void earlierIncarnationKeepsItsGapsUnlessItIsFragmented() {
    assertThat(
            GapRule.findClosableGaps(
                    new FakeUsage(createEvenCounters(4096), CounterSet.EMPTY, 0, 0), false)
                .isEmpty())
        .isTrue();
    CounterSet gaps =
        GapRule.findClosableGaps(
            new FakeUsage(createEvenCounters(5000), CounterSet.EMPTY, 0, 0), false);
    assertThat(gaps.getCount()).isEqualTo(5000 - SIZE);
    assertThat(gaps.getMax()).isEqualTo(10_000 - 2 * SIZE - 1);
  }

  @Test
  void onlyTheTransactionsOwnBlocksAreFilled() {
    CounterSet filled =
        CounterBlocks.fillBlocks(
            CounterSet.of(5, 7, FIRST_COUNTER + 9, FIRST_COUNTER + 3 * SIZE - 1));
    assertThat(filled.getCount()).isEqualTo(2 + 2 * SIZE);
    assertThat(filled.contains(FIRST_COUNTER + SIZE)).isFalse();
  }

  @Test
  void segmentTakesOnlyAdjacentUnusedCounters() {
    UnusedCounters unused = new UnusedCounters(10, 30);
    unused.removeAll(CounterSet.of(10, 13, 15, 18));
    assertThat(unused.fillGaps(CounterSet.of(10, 13, 18, 40)))
        .hasToString("{[10,14),[16,19),[40,41)}");
  }

  @Test
  void largeSetsAgreeWithBitSets() {
    Random random = new Random(1);
    CounterSet actual = CounterSet.EMPTY;
    BitSet expected = new BitSet();
    for (int round = 0; round < 200; round++) {
      int first = 1 + random.nextInt(20_000);
      long[] counters = random.longs(500, first, first + 1 + random.nextInt(10_000)).toArray();
      boolean isUnion = random.nextInt(3) > 0;
      LongStream.of(counters).forEach(counter -> expected.set((int) counter, isUnion));
      actual =
          isUnion
              ? actual.union(CounterSet.of(counters))
              : actual.subtract(CounterSet.of(counters));
      assertThat(actual.getCount()).isEqualTo(expected.cardinality());
      assertThat(expected.stream().allMatch(actual::contains)).isTrue();
    }
    assertThat(actual.split(100).stream().reduce(CounterSet::union)).contains(actual);
  }

  private static CounterSet createEvenCounters(int count) {
    return CounterSet.of(LongStream.rangeClosed(1, count).map(number -> 2 * number).toArray());
  }
}

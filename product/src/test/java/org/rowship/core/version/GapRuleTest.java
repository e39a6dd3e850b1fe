package org.rowship.core.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.core.version.CounterBlocks.FIRST_COUNTER;
import static org.rowship.core.version.CounterBlocks.SIZE;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class GapRuleTest {
  @Test
  void countersThatWereNotDrawnAreNoGap() {
    CounterSet logged = CounterSet.of(1, 3, FIRST_COUNTER + SIZE);
    assertThat(GapRule.findClosableGaps(logged, true))
        .isEqualTo(
            CounterSet.of(2).union(CounterSet.ofRange(FIRST_COUNTER, FIRST_COUNTER + SIZE - 1)));
  }

  @Test
  void earlierIncarnationKeepsItsGapsUnlessItIsFragmented() {
    assertThat(GapRule.findClosableGaps(createEvenCounters(4096), false).isEmpty()).isTrue();
    CounterSet gaps = GapRule.findClosableGaps(createEvenCounters(5000), false);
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

  private static CounterSet createEvenCounters(int count) {
    return CounterSet.of(LongStream.rangeClosed(1, count).map(number -> 2 * number).toArray());
  }
}

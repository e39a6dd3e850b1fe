package org.rowship.core.constraint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rowship.core.codec.Decoder;
import org.rowship.core.constraint.FrontierWaits.Decision;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.knowledge.Frontier;
import org.rowship.core.knowledge.Knowledge;

class FrontierWaitsTest {
  private static final long CYCLE_NANOS = FrontierWaits.CYCLE_TIMEOUT.toNanos();
  private static final long STALL_NANOS = FrontierWaits.STALL_TIMEOUT.toNanos();

  private final FrontierWaits waits = new FrontierWaits();

  private static Knowledge createKnowledge(int lane, long... counters) {
    return Knowledge.of((long) lane << 48, CounterSet.of(counters));
  }

  private static Frontier createFrontier(int lane, long... counters) {
    return Frontier.of(createKnowledge(lane, counters), 0);
  }

  @Test
  void frontierCoversACounterThatCommittedLate() {
    Frontier frontier = Frontier.decode(new Decoder(createFrontier(2, 1, 2, 3).toByteArray()));
    assertThat(frontier.isCoveredBy(createKnowledge(2, 1, 3))).isFalse();
    assertThat(frontier.isCoveredBy(createKnowledge(2, 1, 2, 3))).isTrue();
  }

  @Test
  void waitsWhileTheAwaitedLaneProgresses() {
    Frontier frontier = createFrontier(2, 1, 2);
    assertThat(waits.decide(1, frontier, Knowledge.EMPTY, 0)).isEqualTo(Decision.WAIT);
    assertThat(waits.decide(1, frontier, createKnowledge(2, 1), STALL_NANOS))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decide(1, frontier, createKnowledge(2, 1, 2), STALL_NANOS))
        .isEqualTo(Decision.EVICT);
  }

  @Test
  void stopsWaitingForALaneThatHasStalled() {
    Frontier frontier = createFrontier(2, 1);
    assertThat(waits.decide(1, frontier, Knowledge.EMPTY, 0)).isEqualTo(Decision.WAIT);
    assertThat(waits.decide(1, frontier, Knowledge.EMPTY, STALL_NANOS - 1))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decide(1, frontier, Knowledge.EMPTY, STALL_NANOS)).isEqualTo(Decision.EVICT);
  }

  @Test
  void stopsWaitingWhileBacklogsDependOnEachOther() {
    long[] backlog = LongStream.rangeClosed(1, 2 * FrontierWaits.BACKLOG_COUNT).toArray();
    Frontier alsoAwaitsARunningLane = createFrontier(2, backlog).union(createFrontier(4, 1));
    assertThat(waits.decide(1, alsoAwaitsARunningLane, Knowledge.EMPTY, 0))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decide(2, createFrontier(1, backlog), Knowledge.EMPTY, 0))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decide(1, alsoAwaitsARunningLane, createKnowledge(2, 1), CYCLE_NANOS))
        .isEqualTo(Decision.EVICT_UNREPORTED);
    waits.recordCommit(1);
    assertThat(waits.decide(3, createFrontier(1, backlog), Knowledge.EMPTY, CYCLE_NANOS))
        .isEqualTo(Decision.EVICT_UNREPORTED);
    assertThat(waits.decide(5, createFrontier(1, 1), Knowledge.EMPTY, CYCLE_NANOS))
        .isEqualTo(Decision.WAIT);
    long laterNanos = CYCLE_NANOS + FrontierWaits.INTERLEAVED_LIFETIME.toNanos();
    assertThat(waits.decide(6, createFrontier(1, backlog), Knowledge.EMPTY, laterNanos))
        .isEqualTo(Decision.WAIT);
  }

  @Test
  void breaksACycleButNotAWaitForOne() {
    assertThat(waits.decide(1, createFrontier(2, 1), Knowledge.EMPTY, 0)).isEqualTo(Decision.WAIT);
    assertThat(waits.decide(2, createFrontier(1, 1), Knowledge.EMPTY, 0)).isEqualTo(Decision.WAIT);
    assertThat(waits.decide(3, createFrontier(1, 1), Knowledge.EMPTY, 0)).isEqualTo(Decision.WAIT);
    assertThat(waits.decide(3, createFrontier(1, 1), Knowledge.EMPTY, CYCLE_NANOS))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decide(1, createFrontier(2, 1), Knowledge.EMPTY, CYCLE_NANOS))
        .isEqualTo(Decision.EVICT_UNREPORTED);
  }
}

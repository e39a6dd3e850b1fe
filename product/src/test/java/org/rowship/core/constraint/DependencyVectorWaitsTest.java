package org.rowship.core.constraint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.DependencyVectorCodec;
import org.rowship.core.constraint.DependencyVectorWaits.Decision;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;

class DependencyVectorWaitsTest {
  private static final long CYCLE_NANOS = DependencyVectorWaits.CYCLE_TIMEOUT.toNanos();
  private static final long STALL_NANOS = DependencyVectorWaits.STALL_TIMEOUT.toNanos();

  private final DependencyVectorWaits waits = new DependencyVectorWaits();

  private static VersionVector createVersionVector(int channel, long... counters) {
    return VersionVector.of((long) channel << 48, CounterSet.of(counters));
  }

  private static DependencyVector createDependencyVector(int channel, long... counters) {
    return DependencyVector.of(createVersionVector(channel, counters), 0);
  }

  @Test
  void dependencyVectorCoversACounterThatCommittedLate() {
    DependencyVector dependencyVector =
        DependencyVectorCodec.decode(
            new Decoder(DependencyVectorCodec.encode(createDependencyVector(2, 1, 2, 3))));
    assertThat(dependencyVector.isCoveredBy(createVersionVector(2, 1, 3))).isFalse();
    assertThat(dependencyVector.isCoveredBy(createVersionVector(2, 1, 2, 3))).isTrue();
  }

  @Test
  void waitsWhileTheAwaitedChannelProgresses() {
    DependencyVector dependencyVector = createDependencyVector(2, 1, 2);
    assertThat(waits.decideWait(1, dependencyVector, VersionVector.EMPTY, 0))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(1, dependencyVector, createVersionVector(2, 1), STALL_NANOS))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(1, dependencyVector, createVersionVector(2, 1, 2), STALL_NANOS))
        .isEqualTo(Decision.EVICT);
  }

  @Test
  void breaksACycleThroughATokenTransferButNotAWaitOfOne() {
    DependencyVector awaited = createDependencyVector(2, 1);
    waits.setBlockingChannels(channel -> channel == 3 ? 1 : channel);
    assertThat(waits.decideWait(1, awaited, VersionVector.EMPTY, 0)).isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(1, awaited, VersionVector.EMPTY, CYCLE_NANOS))
        .isEqualTo(Decision.WAIT);
    waits.setBlockingChannels(channel -> channel == 2 ? 1 : channel);
    assertThat(waits.decideWait(1, awaited, VersionVector.EMPTY, CYCLE_NANOS))
        .isEqualTo(Decision.EVICT);
  }

  @Test
  void stopsWaitingForAChannelThatHasStalled() {
    DependencyVector dependencyVector = createDependencyVector(2, 1);
    assertThat(waits.decideWait(1, dependencyVector, VersionVector.EMPTY, 0))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(1, dependencyVector, VersionVector.EMPTY, STALL_NANOS - 1))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(1, dependencyVector, VersionVector.EMPTY, STALL_NANOS))
        .isEqualTo(Decision.EVICT);
  }

  @Test
  void laterCollisionsDoNotWaitAgainForAStalledChannel() {
    VersionVector none = VersionVector.EMPTY;
    assertThat(waits.decideWait(1, createDependencyVector(2, 1), none, 0)).isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(1, createDependencyVector(2, 1), none, STALL_NANOS))
        .isEqualTo(Decision.EVICT);
    waits.recordCommit(1);
    assertThat(waits.decideWait(5, createDependencyVector(4, 1), none, STALL_NANOS + 1))
        .isEqualTo(Decision.WAIT);
    DependencyVector later = createDependencyVector(2, 1, 2);
    assertThat(waits.decideWait(1, later, none, STALL_NANOS + 1)).isEqualTo(Decision.EVICT);
    assertThat(waits.decideWait(1, later, createVersionVector(2, 1), STALL_NANOS + 2))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(3, later, none, 2 * STALL_NANOS)).isEqualTo(Decision.WAIT);
  }

  @Test
  void stopsWaitingWhileBacklogsDependOnEachOther() {
    long[] backlog = LongStream.rangeClosed(1, 2 * DependencyVectorWaits.BACKLOG_COUNT).toArray();
    DependencyVector alsoAwaitsARunningChannel =
        createDependencyVector(2, backlog).union(createDependencyVector(4, 1));
    assertThat(waits.decideWait(1, alsoAwaitsARunningChannel, VersionVector.EMPTY, 0))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(2, createDependencyVector(1, backlog), VersionVector.EMPTY, 0))
        .isEqualTo(Decision.WAIT);
    assertThat(
            waits.decideWait(1, alsoAwaitsARunningChannel, createVersionVector(2, 1), CYCLE_NANOS))
        .isEqualTo(Decision.EVICT);
    waits.recordCommit(1);
    assertThat(
            waits.decideWait(
                3, createDependencyVector(1, backlog), VersionVector.EMPTY, CYCLE_NANOS))
        .isEqualTo(Decision.EVICT);
    assertThat(waits.decideWait(5, createDependencyVector(1, 1), VersionVector.EMPTY, CYCLE_NANOS))
        .isEqualTo(Decision.WAIT);
    long laterNanos = CYCLE_NANOS + DependencyVectorWaits.INTERLEAVED_LIFETIME.toNanos();
    assertThat(
            waits.decideWait(
                6, createDependencyVector(1, backlog), VersionVector.EMPTY, laterNanos))
        .isEqualTo(Decision.WAIT);
  }

  @Test
  void breaksACycleButNotAWaitForOne() {
    assertThat(waits.decideWait(1, createDependencyVector(2, 1), VersionVector.EMPTY, 0))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(2, createDependencyVector(1, 1), VersionVector.EMPTY, 0))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(3, createDependencyVector(1, 1), VersionVector.EMPTY, 0))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(3, createDependencyVector(1, 1), VersionVector.EMPTY, CYCLE_NANOS))
        .isEqualTo(Decision.WAIT);
    assertThat(waits.decideWait(1, createDependencyVector(2, 1), VersionVector.EMPTY, CYCLE_NANOS))
        .isEqualTo(Decision.EVICT);
  }
}

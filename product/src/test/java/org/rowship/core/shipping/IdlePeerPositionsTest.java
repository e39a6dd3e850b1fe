package org.rowship.core.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** The log has one channel, in which each change's position is its counter. */
class IdlePeerPositionsTest {
  private static final int CHANNEL = 1;

  private final IdlePeerPositions positions = new IdlePeerPositions();

  private static VersionVector createVersionVector(long lastCounter) {
    return LongStream.rangeClosed(1, lastCounter)
        .mapToObj(counter -> VersionVector.of(new ChangeId((long) CHANNEL << 48, counter)))
        .reduce(VersionVector.EMPTY, VersionVector::union);
  }

  private long updatePosition(long logEnd, Map<Integer, VersionVector> flushedByPeerId) {
    positions.updatePositions(
        new Mark(Map.of(CHANNEL, new ChannelPosition(logEnd, 0, 0)), createVersionVector(logEnd)),
        flushedByPeerId);
    return positions.getMinPosition(CHANNEL);
  }

  @Test
  void followsAPeerThatAlwaysTrailsTheLog() {
    for (long logEnd = 10; logEnd < 50; logEnd++) {
      assertThat(updatePosition(logEnd, Map.of(7, createVersionVector(logEnd - 3))))
          .isBetween(logEnd < 13 ? 0 : logEnd - 6, logEnd - 3);
    }
  }

  @Test
  void staysAtTheSlowestPeerUntilItIsNoLongerIdle() {
    VersionVector offline = createVersionVector(5);
    assertThat(updatePosition(5, Map.of(7, offline, 8, createVersionVector(5)))).isEqualTo(5);
    assertThat(updatePosition(9, Map.of(7, offline, 8, createVersionVector(9)))).isEqualTo(5);
    assertThat(updatePosition(20, Map.of(7, offline, 8, createVersionVector(20)))).isEqualTo(5);
    assertThat(updatePosition(20, Map.of(8, createVersionVector(20)))).isEqualTo(20);
    assertThat(updatePosition(20, Map.of())).isEqualTo(Long.MAX_VALUE);
  }
}

package org.rowship.core.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/** Each of two channels has one change at each position. */
class LogCheckpointsTest {
  private static final int LOG_END = 5000;

  @Test
  void readerSkipsOnlyWhatItHasAndRereadsAtMostThreeTimesWhatItLacks() {
    LogCheckpoints checkpoints = new LogCheckpoints();
    for (int end = 1; end <= LOG_END; end++) {
      ChannelPosition position = new ChannelPosition(end, end, end);
      checkpoints.addCheckpoint(new Mark(Map.of(1, position, 2, position), createVector(end, end)));
    }
    for (int known = 1; known <= LOG_END; known++) {
      Mark mark =
          checkpoints.advanceMark(Mark.START.withVersionVector(createVector(known, LOG_END)));
      assertThat(known - mark.getPosition(1).position()).isBetween(0L, 3L * (LOG_END - known));
      assertThat(mark.getPosition(2).position()).isEqualTo(LOG_END);
    }
  }

  private static VersionVector createVector(int firstCount, int secondCount) {
    return VersionVector.of(1L << ChangeId.INCARNATION_BITS, CounterSet.ofRange(1, firstCount))
        .union(
            VersionVector.of(2L << ChangeId.INCARNATION_BITS, CounterSet.ofRange(1, secondCount)));
  }
}

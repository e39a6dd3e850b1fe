package org.rowship.replication.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.CounterSet;
import org.rowship.storage.log.LogEntry;

class CatchUpCheckpointTest {
  @Test
  void eachLargeCatchUpIsFollowedByOneCheckpoint() {
    assertThat(findCheckpointIndexes(false, 300_000, 300_000, 300_000, 5000, 0, 600_000, 0, 0))
        .containsExactly(3, 6);
  }

  @Test
  void separateSmallCatchUpsDoNotAddUp() {
    assertThat(findCheckpointIndexes(false, 300_000, 0, 300_000, 0)).isEmpty();
  }

  @Test
  void liveTrafficIsNoCatchUp() {
    assertThat(findCheckpointIndexes(true, 600_000, 0)).isEmpty();
  }

  /** Commits one batch in each interval, and returns the intervals that end in a checkpoint. */
  private static List<Integer> findCheckpointIndexes(boolean isLive, int... rowCounts) {
    CatchUpCheckpoint checkpoint = new CatchUpCheckpoint();
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < rowCounts.length; index++) {
      Segment segment = new Segment(1, CounterSet.EMPTY, rowCounts[index], 0, new byte[0], null);
      LogEntry entry = new LogEntry(segment, 1, ChannelPosition.START);
      checkpoint.recordCommit(
          new ScheduledBatch(List.of(entry), isLive, false, LockPolicy.SHORT_TIMEOUT));
      if (checkpoint.endInterval()) {
        indexes.add(index);
      }
    }
    return indexes;
  }
}

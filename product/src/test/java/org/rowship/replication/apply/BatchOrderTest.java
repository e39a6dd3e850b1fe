package org.rowship.replication.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowEdit;
import org.rowship.core.change.RowKey;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.storage.log.LogEntry;

@Timeout(60)
class BatchOrderTest {
  /** A writer of such a row could close a cycle that the database does not see. */
  @Test
  void queuedBatchWritesNoRowWhileItWaitsForAnother() throws Exception {
    BatchOrder first = new BatchOrder(createQueuedBatch(1), List.of());
    first.releaseEdits(createEdits(1, 3), edits -> {}, null);
    BatchOrder second = new BatchOrder(createQueuedBatch(2), List.of(first));
    assertThat(countEarlyEdits(first, second)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0.4, 2", "0.6, 0"})
  void batchWritesNothingWhileEarlierOnesFillTheLockTable(double share, int expectedEditCount)
      throws Exception {
    BatchOrder first = new BatchOrder(createQueuedBatch(1), List.of());
    first.setLockTableShare(share);
    first.releaseEdits(createEdits(1), edits -> {}, null);
    BatchOrder second = new BatchOrder(createQueuedBatch(2), List.of(first));
    second.setLockTableShare(share);

    assertThat(countEarlyEdits(first, second)).isEqualTo(expectedEditCount);
  }

  /**
   * Returns how many of the edits of rows 2 and 3 {@code second} writes before {@code first} ends.
   */
  private static int countEarlyEdits(BatchOrder first, BatchOrder second) throws Exception {
    List<RowEdit> written = new CopyOnWriteArrayList<>();
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              second.releaseEdits(createEdits(2, 3), written::addAll, null);
              return true;
            });
    Thread thread = new Thread(task);
    thread.start();
    while (thread.getState() != Thread.State.WAITING && !task.isDone()) {
      Thread.sleep(1);
    }
    int earlyEditCount = written.size();
    first.releaseSuccessors(true);
    task.get();
    assertThat(written).hasSize(2);
    return earlyEditCount;
  }

  private static ScheduledBatch createQueuedBatch(int channel) {
    Segment segment =
        new Segment(
            (long) channel << ChangeId.INCARNATION_BITS, CounterSet.of(1), 1, 1, new byte[0], null);
    return new ScheduledBatch(
        List.of(new LogEntry(segment, channel, new ChannelPosition(1, 1, 0))),
        true,
        false,
        new LockPolicy(true, 0, 0, false, false));
  }

  private static List<RowEdit> createEdits(int... keys) {
    return RowEdit.groupByRow(
        IntStream.of(keys)
            .mapToObj(key -> Change.ofKey(new RowKey(100, new byte[] {(byte) key}), 1))
            .toList());
  }
}

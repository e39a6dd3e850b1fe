package org.rowship.replication.apply;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;

class ApplySchedulerTest {
  private static final int CONNECTION_COUNT = 3;
  private static final int BACKLOG_ROW_COUNT = 10_000;

  private final Map<Integer, List<LogEntry>> entriesByChannel = new HashMap<>();
  private final Set<Segment> refusedSegments = new HashSet<>();
  private final ApplyScheduler scheduler =
      new ApplyScheduler(
          CONNECTION_COUNT,
          (next, applied) -> refusedSegments.contains(next) ? "refused" : null,
          0);
  private final ChannelCursor.Source log =
      new ChannelCursor.Source() {
        @Override
        public Map<Integer, ChannelPosition> getChannelEnds() {
          return Maps.transformValues(
              entriesByChannel, entries -> Iterables.getLast(entries).end());
        }

        @Override
        public List<LogEntry> read(int channel, long afterPosition, int countHint) {
          return entriesByChannel.get(channel).stream().skip(afterPosition).toList();
        }
      };
  private long nowNanos;

  @Test
  void liveChangesShareABatchWhileABacklogOccupiesAllItsConnections() throws SQLException {
    appendEntries(1, 5, BACKLOG_ROW_COUNT);
    assertThat(scheduleBatches()).hasSize(CONNECTION_COUNT);
    LogEntry first = appendEntries(2, 1, 1).get(0);
    LogEntry second = appendEntries(3, 1, 1).get(0);
    assertThat(scheduleOneBatch().getEntries()).containsExactly(first, second);
  }

  @Test
  void heavyLiveTrafficIsDividedAmongConnectionsAndLeavesTwoForABacklog() throws SQLException {
    for (int channel = 1; channel <= 6; channel++) {
      appendEntries(channel, 2, 100);
    }
    appendEntries(9, 5, BACKLOG_ROW_COUNT);
    assertThat(scheduleBatches())
        .map(batch -> batch.getChannelEnds().keySet())
        .containsExactly(Set.of(1, 2), Set.of(3, 4), Set.of(5, 6), Set.of(9), Set.of(9));
  }

  @Test
  void heavyLiveTrafficHasOnlyTheReservedConnectionsBesideABacklog() throws SQLException {
    appendEntries(9, 5, BACKLOG_ROW_COUNT);
    assertThat(scheduleBatches()).hasSize(CONNECTION_COUNT);
    for (int channel = 1; channel <= 6; channel++) {
      appendEntries(channel, 2, 100);
    }
    assertThat(scheduleBatches())
        .map(batch -> batch.getChannelEnds().keySet())
        .containsExactly(Set.of(1, 2, 3), Set.of(4, 5, 6));
  }

  @Test
  void lateChannelPrecedesLongBacklogs() throws SQLException {
    for (int channel = 1; channel <= 5; channel++) {
      appendEntries(channel, 5, BACKLOG_ROW_COUNT);
    }
    appendEntries(9, 3, 1000);
    assertThat(scheduleBatches())
        .flatMap(batch -> batch.getChannelEnds().keySet())
        .containsExactly(9, 9, 1);
  }

  @Test
  void throttleLimitsOnlyLongBacklogs() throws SQLException {
    scheduler.setThrottledBatchCount(2);
    appendEntries(1, 9, BACKLOG_ROW_COUNT);
    assertThat(scheduleBatches()).hasSize(2);
    assertThat(scheduler.getLongBacklogBatchCount()).isEqualTo(2);
    List<LogEntry> late = appendEntries(2, 1, 2000);
    assertThat(scheduleOneBatch().getEntries()).isEqualTo(late);
  }

  @Test
  void failedChannelRestartsAtItsMarkOnceAllItsBatchesHaveEnded() throws SQLException {
    List<LogEntry> entries = appendEntries(1, 5, BACKLOG_ROW_COUNT);
    List<ScheduledBatch> batches = scheduleBatches();
    scheduler.recordResult(batches.get(0), null, nowNanos);
    failBatch(batches.get(1), ApplyFailure.Kind.OTHER);
    assertThat(scheduleBatches()).isEmpty();
    failBatch(batches.get(2), ApplyFailure.Kind.OTHER);
    assertThat(scheduler.getMark().getPosition(1)).isEqualTo(entries.get(0).end());
    assertThat(scheduleOneBatch().getEntries()).containsExactly(entries.get(1));
  }

  @Test
  void batchEndsBeforeARefusedSegmentWhoseWaitIsReported() throws SQLException {
    List<LogEntry> entries = appendEntries(1, 3, 1);
    refusedSegments.add(entries.get(1).segment());
    ScheduledBatch batch = scheduleOneBatch();
    long refusedAtNanos = nowNanos;
    assertThat(batch.getEntries()).containsExactly(entries.get(0));
    scheduler.recordResult(batch, null, nowNanos);
    assertThat(scheduleBatches()).isEmpty();
    assertThat(scheduler.getWaits(nowNanos + Duration.ofSeconds(6).toNanos()))
        .containsExactly(new ApplyScheduler.Wait(1, refusedAtNanos, "refused"));
    refusedSegments.clear();
    assertThat(scheduleOneBatch().getEntries()).isEqualTo(entries.subList(1, 3));
  }

  @ParameterizedTest
  @CsvSource({"DEADLOCK, true", "LOCK_TIMEOUT, false", "OTHER, false"})
  void onlyRepeatedDeadlocksMakeTheApplicationTheVictim(ApplyFailure.Kind kind, boolean expected)
      throws SQLException {
    appendEntries(1, 1, 1);
    List<Boolean> wins = new ArrayList<>();
    for (int attemptIndex = 0; attemptIndex < 100; attemptIndex++) {
      ScheduledBatch batch = scheduleOneBatch();
      wins.add(batch.getLockPolicy().winsDeadlocks());
      failBatch(batch, kind);
    }
    assertThat(wins.subList(0, 20)).containsOnly(false);
    assertThat(wins.contains(true)).isEqualTo(expected);
  }

  @Test
  void queuedLockWaitsLeaveOneConnectionFree() throws SQLException {
    for (int channel = 1; channel <= CONNECTION_COUNT; channel++) {
      appendEntries(channel, 1, 1);
    }
    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      scheduleBatches().forEach(batch -> failBatch(batch, ApplyFailure.Kind.LOCK_TIMEOUT));
    }
    assertThat(scheduleBatches())
        .hasSize(CONNECTION_COUNT - 1)
        .allMatch(batch -> batch.getLockPolicy().isQueued());
    List<LogEntry> backlog = appendEntries(9, 1, BACKLOG_ROW_COUNT);
    assertThat(scheduleOneBatch().getEntries()).isEqualTo(backlog);
  }

  @Test
  void stalledChannelsShareOneConnectionBesideABacklog() throws SQLException {
    for (int channel = 1; channel <= CONNECTION_COUNT; channel++) {
      appendEntries(channel, 1, 1);
    }
    for (int attemptIndex = 0; attemptIndex < 3; attemptIndex++) {
      scheduleBatches().forEach(batch -> failBatch(batch, ApplyFailure.Kind.OTHER));
    }
    appendEntries(9, CONNECTION_COUNT, BACKLOG_ROW_COUNT);
    assertThat(scheduleBatches())
        .flatMap(batch -> batch.getChannelEnds().keySet())
        .containsExactly(1, 9, 9);
  }

  @Test
  void channelsThatNeedAMigrationTryOnceAndWarnOnlyIfItIsOverdue() throws SQLException {
    int channelCount = 250;
    for (int channel = 1; channel <= channelCount; channel++) {
      appendEntries(channel, 1, 1);
    }
    List<String> warnings = new ArrayList<>();
    WaitLog waitLog = new WaitLog(warnings::add);
    ApplyFailure failure =
        new ApplyFailure(
            ApplyFailure.Kind.OTHER, new SQLException("unknown", SqlStates.UNDEFINED_OBJECT));
    List<ScheduledBatch> batches = new ArrayList<>();
    int batchCount = 0;
    for (; nowNanos < Duration.ofSeconds(20).toNanos(); nowNanos += 10_000_000) {
      scheduler.scheduleBatches(VersionVector.EMPTY, nowNanos, batches::add);
      batches.forEach(batch -> scheduler.recordResult(batch, failure, nowNanos));
      batchCount += batches.size();
      batches.clear();
      waitLog.logNewWaits(scheduler.getWaits(nowNanos), nowNanos);
    }
    assertThat(batchCount).isEqualTo(1 + channelCount);
    assertThat(scheduler.getWaits(nowNanos)).hasSize(channelCount);
    assertThat(warnings).isEmpty();

    scheduler.cancelRetryDelays(nowNanos);
    assertThat(scheduleBatches()).hasSize(CONNECTION_COUNT);
    for (int minute = 1; minute <= 2; minute++) {
      nowNanos += Duration.ofMinutes(1).toNanos();
      waitLog.logNewWaits(scheduler.getWaits(nowNanos), nowNanos);
    }
    assertThat(warnings)
        .containsExactly("changes of office 1 are kept and will be retried: unknown");
  }

  @Test
  void aBatchThatNeedsAMigrationShrinksToItsEarlierEntries() throws SQLException {
    List<LogEntry> entries = appendEntries(1, 2, 300);
    ApplyFailure failure =
        new ApplyFailure(
            ApplyFailure.Kind.OTHER, new SQLException("unknown", SqlStates.UNDEFINED_OBJECT));
    scheduler.recordResult(scheduleOneBatch(), failure, nowNanos);
    assertThat(scheduleOneBatch().getEntries()).containsExactly(entries.get(0));
  }

  private List<LogEntry> appendEntries(int channel, int entryCount, long rowCount) {
    List<LogEntry> entries = new ArrayList<>();
    for (long position = 1; position <= entryCount; position++) {
      Segment segment =
          new Segment(
              (long) channel << ChangeId.INCARNATION_BITS,
              CounterSet.of(new long[] {position}),
              rowCount,
              rowCount,
              new byte[0],
              null);
      entries.add(
          new LogEntry(segment, channel, new ChannelPosition(position, position * rowCount, 0)));
    }
    entriesByChannel.put(channel, entries);
    scheduler.addChannel(
        new ChannelCursor(log, channel, ChannelPosition.START), ChangeDeferrer.NONE);
    return entries;
  }

  @Test
  void largeRejectedBatchIsRetriedRarelyUntilItsDelayIsCancelled() throws SQLException {
    appendEntries(1, 1, 12 << 20);
    ApplyFailure rejection =
        new ApplyFailure(ApplyFailure.Kind.OTHER, new SQLException("rejected", "23514"));
    int attemptCount = 0;
    for (int second = 0; second < 300; second++) {
      for (ScheduledBatch batch : scheduleBatches()) {
        attemptCount++;
        scheduler.recordResult(batch, rejection, nowNanos);
      }
    }
    assertThat(attemptCount).isBetween(6, 12);
    assertThat(scheduleBatches()).isEmpty();
    scheduler.cancelRetryDelays(nowNanos);
    assertThat(scheduleBatches()).hasSize(1);
  }

  private List<ScheduledBatch> scheduleBatches() throws SQLException {
    nowNanos += Duration.ofSeconds(1).toNanos();
    List<ScheduledBatch> batches = new ArrayList<>();
    scheduler.scheduleBatches(VersionVector.EMPTY, nowNanos, batches::add);
    return batches;
  }

  private ScheduledBatch scheduleOneBatch() throws SQLException {
    return Iterables.getOnlyElement(scheduleBatches());
  }

  private void failBatch(ScheduledBatch batch, ApplyFailure.Kind kind) {
    scheduler.recordResult(batch, new ApplyFailure(kind, new SQLException("failed")), nowNanos);
  }
}

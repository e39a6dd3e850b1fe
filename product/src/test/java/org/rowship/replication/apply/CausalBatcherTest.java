package org.rowship.replication.apply;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.Samples;
import org.rowship.core.change.CausalOrder;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.constraint.DependencyWaitException;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentStore;

/** Offices take turns, and the scheduler replays their backlogs. The tests count what overtakes. */
class CausalBatcherTest {
  private static final int ROW_COUNT = 100;

  private final ListMultimap<Integer, LogEntry> entriesByChannel = ArrayListMultimap.create();
  private final ListMultimap<Integer, Segment> unloggedSegments = ArrayListMultimap.create();
  private final Map<Integer, ChangeId> lastIdsByRow = new HashMap<>();
  private final Map<Integer, Long> countsByOffice = new HashMap<>();
  private final Set<Integer> gatedChannels = new HashSet<>();
  private final Queue<ScheduledBatch> running = new ArrayDeque<>();
  private final Log log = new Log();
  private final ApplyScheduler scheduler =
      new ApplyScheduler(
          4, (next, unused) -> gatedChannels.contains(next.getChannel()) ? "gated" : null, 0);
  private IntUnaryOperator getBlockingChannel = IntUnaryOperator.identity();
  private VersionVector applied = VersionVector.EMPTY;
  private long nowNanos;
  private int turnCount;
  private int missingBaseCount;
  private int waitCount;
  private int maxChannelCount;

  private final class Log implements ChannelCursor.Source, SegmentStore {
    @Override
    public Map<Integer, ChannelPosition> getChannelEnds() {
      return Maps.transformValues(
          entriesByChannel.asMap(), entries -> Iterables.getLast(entries).end());
    }

    @Override
    public List<LogEntry> read(int channel, long afterPosition, int countHint) {
      return entriesByChannel.get(channel).stream().skip(afterPosition).toList();
    }

    @Override
    public List<LogEntry> readEntries(int channel, long afterPosition, int maxCount, int maxBytes) {
      return read(channel, afterPosition, maxCount);
    }

    @Override
    public Map<Integer, ChannelPosition> readChannelEnds() {
      return getChannelEnds();
    }

    @Override
    public List<byte[]> readChunk(long payloadId, int index) {
      return List.of();
    }

    @Override
    public Map<Long, Integer> readChunkCounts(int officeId) {
      return Map.of();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void noEditOvertakesItsBaseAlthoughOneOfficeHasMoreChanges(int officeCount) throws SQLException {
    editInTurns(officeCount, 400);
    logSegments(1);
    replayBacklogs(false);
    // Live batches take each channel's last thousand changes at once.
    assertThat(missingBaseCount).isLessThanOrEqualTo(officeCount * 1000);
  }

  @ParameterizedTest
  @CsvSource({"2, 13", "5, 7"})
  void joinedSegmentsOvertakeOnlyAtTheEndOfALargeBatch(int officeCount, int joinedCount)
      throws SQLException {
    editInTurns(officeCount, 1000);
    logSegments(joinedCount);
    replayBacklogs(false);
    assertThat(missingBaseCount).isLessThan(turnCount * ROW_COUNT / 10);
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "4, 9", "40, 1", "40, 3"})
  void channelsThatCollideWaitAboutOnceEach(int officeCount, int joinedCount) throws SQLException {
    for (int turn = 0; turn < 800; turn++) {
      appendTransaction(1 + turn * 7 % officeCount, turn * ROW_COUNT, ROW_COUNT);
    }
    logSegments(joinedCount);
    replayBacklogs(true);
    assertThat(waitCount).isBetween(1, 2 * officeCount);
  }

  @Test
  void independentBacklogsKeepTheirOwnBatches() throws SQLException {
    for (int turn = 0; turn < 300; turn++) {
      appendTransaction(1 + turn % 3, turn % 3 * ROW_COUNT, ROW_COUNT);
    }
    logSegments(1);
    replayBacklogs(false);
    assertThat(maxChannelCount).isEqualTo(1);
  }

  @Test
  void blockedChannelDelaysNoEditOfItsRows() throws SQLException {
    editInTurns(2, 100);
    logSegments(1);
    gatedChannels.add(1);
    runBatches(1000, false);
    assertThat(applied.countByOffice()).isEqualTo(Map.of(2, countsByOffice.get(2)));
  }

  @Test
  void collisionKeepsWaitingForABlockedChannel() throws SQLException {
    editInTurns(3, 100);
    logSegments(5);
    gatedChannels.add(1);
    runBatches(1000, true);
    assertThat(applied.isEmpty()).isTrue();
  }

  @Test
  void cycleThroughATokenTransferEndsWithoutATimeout() throws SQLException {
    editInTurns(2, 100);
    logSegments(5);
    gatedChannels.add(1);
    getBlockingChannel = channel -> channel == 1 ? 2 : channel;
    runBatches(10, true);
    assertThat(applied.countByOffice()).containsOnlyKeys(2);
  }

  @Test
  void failedBatchOfSeveralChannelsIsRetriedInEachAlone() throws SQLException {
    editInTurns(2, 100);
    logSegments(5);
    scheduler.scheduleBatches(applied, nowNanos, running::add);
    assertThat(running.element().getChannelEnds()).hasSize(2);
    while (!running.isEmpty()) {
      scheduler.recordResult(
          running.remove(),
          new ApplyFailure(ApplyFailure.Kind.OTHER, new SQLException("rejected", "23514")),
          nowNanos);
    }
    scheduler.scheduleBatches(applied, nowNanos, running::add);
    assertThat(running)
        .map(ScheduledBatch::getEntries)
        .containsExactlyInAnyOrder(
            entriesByChannel.get(1).subList(0, 1), entriesByChannel.get(2).subList(0, 1));
  }

  /** Office 1 also inserts other rows, so equal batches would let the other offices overtake it. */
  private void editInTurns(int officeCount, int count) {
    for (; turnCount < count; turnCount++) {
      appendTransaction(1 + turnCount % officeCount, 0, ROW_COUNT);
      appendTransaction(1, (turnCount + 1) * ROW_COUNT, ROW_COUNT / 2);
    }
  }

  /** The offices' clocks differ by more than the whole history takes. */
  private void appendTransaction(int officeId, int firstRow, int rowCount) {
    long origin = (long) officeId << ChangeId.INCARNATION_BITS;
    List<Change> changes = new ArrayList<>();
    for (int row = firstRow; row < firstRow + rowCount; row++) {
      ChangeId id = new ChangeId(origin, 1 + countsByOffice.merge(officeId, 1L, Long::sum));
      changes.add(
          new Change(
              Samples.createKey(2, row),
              1,
              null,
              new Stamp(id, turnCount + 1L, officeId * 1_000_000L + turnCount, 0, 0),
              lastIdsByRow.getOrDefault(row, ChangeId.NONE)));
      lastIdsByRow.put(row, id);
    }
    unloggedSegments.put(
        officeId,
        Segment.ofChanges(origin, Segment.collectCounters(changes), changes)
            .withDependencyVector(
                DependencyVector.of(Maps.filterKeys(countsByOffice, id -> id != officeId))));
  }

  private void logSegments(int joinedCount) {
    scheduler.setDependencyReader(
        new DependencyReader(log, channel -> getBlockingChannel.applyAsInt(channel)));
    for (int channel : unloggedSegments.keySet()) {
      ChannelPosition end = ChannelPosition.START;
      for (List<Segment> parts : Iterables.partition(unloggedSegments.get(channel), joinedCount)) {
        Segment segment = Iterables.getOnlyElement(Segment.concatenate(parts, false));
        end = new ChannelPosition(end.position() + 1, end.rowTotal() + segment.rowCount(), 0);
        entriesByChannel.put(channel, new LogEntry(segment, channel, end));
      }
      scheduler.addChannel(
          new ChannelCursor(log, channel, ChannelPosition.START), ChangeDeferrer.NONE);
    }
  }

  private void replayBacklogs(boolean collides) throws SQLException {
    runBatches(5000, collides);
    assertThat(applied.countByOffice()).isEqualTo(countsByOffice);
  }

  /** With {@code collides}, each batch that overtakes its dependency vector has a collision. */
  private void runBatches(int stepCount, boolean collides) throws SQLException {
    Set<ScheduledBatch> failed = new HashSet<>();
    for (int step = 0; step < stepCount; step++) {
      nowNanos += Duration.ofMillis(5).toNanos();
      scheduler.scheduleBatches(applied, nowNanos, running::add);
      ScheduledBatch batch = running.poll();
      if (batch == null) {
        continue;
      }
      Exception cause = failed.remove(batch) ? new SQLException("a predecessor failed") : null;
      if (cause == null && collides && batch.mayAwaitDependencies(applied)) {
        cause = new DependencyWaitException("a collision");
        waitCount++;
      }
      if (cause == null) {
        commitBatch(batch);
      } else {
        running.stream().filter(later -> later.dependsOn(batch)).forEach(failed::add);
      }
      scheduler.recordResult(
          batch, cause == null ? null : new ApplyFailure(ApplyFailure.Kind.OTHER, cause), nowNanos);
    }
  }

  private void commitBatch(ScheduledBatch batch) throws SQLException {
    List<Change> changes = batch.readChanges(log, VersionVector.EMPTY);
    Map<Integer, Long> counts = new HashMap<>(applied.countByOffice());
    Set<ChangeId> written = new HashSet<>(Set.of(ChangeId.NONE));

    for (Change change : batch.hasCycle() ? CausalOrder.sortChanges(changes) : changes) {
      long expectedCounter = 1 + counts.merge(change.id().getOfficeId(), 1L, Long::sum);
      assertThat(change.id().counter()).isEqualTo(expectedCounter);
      missingBaseCount +=
          written.contains(change.base()) || applied.contains(change.base()) ? 0 : 1;
      written.add(change.id());
    }
    applied = applied.union(batch.collectVersionVector());
    if (!batch.isLive()) {
      maxChannelCount = Math.max(maxChannelCount, batch.getChannelEnds().size());
    }
  }
}

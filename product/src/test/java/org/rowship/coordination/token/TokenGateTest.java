package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rowship.core.change.Change;
import org.rowship.core.change.ChangeKind;
import org.rowship.core.change.Stamp;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.status.FakeReplication;
import org.rowship.replication.apply.ApplyFailure;
import org.rowship.replication.apply.ApplyScheduler;
import org.rowship.replication.apply.ScheduledBatch;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;

/** Applies random token histories with the production scheduler, under rollbacks and restarts. */
class TokenGateTest {
  private static final int HEAD_ID = 1;
  private static final int OFFICE_COUNT = 4;

  @Test
  void appliesEachChangeOnceAndOnlyTransfersOutOfOrder() throws SQLException {
    int reorderedCount = 0;
    for (int seed = 0; seed < 300; seed++) {
      reorderedCount += new Run(seed).applyHistory();
    }
    assertThat(reorderedCount).isPositive();
  }

  @Test
  void waitingGrantDelaysAnotherRowsGrantBy100Milliseconds() throws SQLException {
    Run run = new Run(0);
    run.appendGrants(List.of(1, 2));
    run.applied = VersionVector.of(createReleaseId(2));
    ApplyScheduler scheduler = run.startScheduler(Mark.START, 0);
    assertThat(run.applyBatches(scheduler, 10)).isZero();
    assertThat(scheduler.needsPolling(Duration.ofMillis(10).toNanos())).isTrue();
    assertThat(run.applyBatches(scheduler, 111)).isOne();
  }

  @Test
  void deferredGrantsOfOneRowShareTheFirstBatchAfterTheirBases() throws SQLException {
    Run run = new Run(0);
    run.appendGrants(Collections.nCopies(500, 1));
    ApplyScheduler scheduler = run.startScheduler(Mark.START, 0);
    for (int millis : List.of(10, 2000, 2010)) {
      assertThat(run.applyBatches(scheduler, millis)).isZero();
    }
    assertThat(scheduler.needsPolling(Duration.ofMillis(2010).toNanos())).isFalse();
    run.applied =
        VersionVector.of(
            createReleaseId(1).origin(), CounterSet.of(LongStream.rangeClosed(1, 500).toArray()));
    assertThat(run.applyBatches(scheduler, 2020)).isEqualTo(500);
  }

  private static ChangeId createReleaseId(long counter) {
    return new ChangeId(2L << 48, counter);
  }

  @Test
  void editOfARevokedRowWaitsForNoBase() throws SQLException {
    assertThat(createGate().findWaitCause(createHeadSegment(ChangeKind.EDIT), VersionVector.EMPTY))
        .isNull();
  }

  @Test
  void revocationWaitsForItsBase() throws SQLException {
    assertThat(
            createGate()
                .findWaitCause(createHeadSegment(ChangeKind.UNSPECIFIED), VersionVector.EMPTY))
        .contains("hub-2");
  }

  private static TokenGate createGate() {
    Topology topology = FakeReplication.createTree(OFFICE_COUNT - 1, 0);
    return new TokenGate(null, () -> true, tableId -> false, () -> topology, Set.of());
  }

  /** Returns a change of the head office with the stamp of a revocation. */
  private static Segment createHeadSegment(ChangeKind kind) {
    ChangeId id = new ChangeId((long) HEAD_ID << 48, 1);
    Stamp stamp = new Stamp(id, 5, 0, HEAD_ID, Stamp.REVOCATION_EPOCH_STEP + 3);
    List<Change> changes =
        List.of(
            new Change(TableTokens.createKey(1), 1, null, stamp, new ChangeId(3L << 48, 9), kind));
    return Segment.ofChanges(id.origin(), Segment.collectCounters(changes), changes);
  }

  private static final class Run implements ChannelCursor.Source {
    private final int seed;
    private final Random random;
    private final ListMultimap<Integer, Change> changesByOffice = ArrayListMultimap.create();
    private final ListMultimap<Integer, LogEntry> log = ArrayListMultimap.create();
    private VersionVector applied = VersionVector.EMPTY;
    private int reorderedCount;

    Run(int seed) {
      this.seed = seed;
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      Map<Integer, Change> rows = new HashMap<>();
      for (int index = 0; index < 120; index++) {
        commitTransaction(1 + random.nextInt(OFFICE_COUNT), rows);
      }
      List.copyOf(log.keySet()).forEach(this::joinSegments);
    }

    /** Replaces the log by one grant for each key. The bases are consecutive changes of a hub. */
    void appendGrants(List<Integer> keys) {
      log.clear();
      for (int counter = 1; counter <= keys.size(); counter++) {
        ChangeId id = new ChangeId((long) HEAD_ID << 48, counter);
        Stamp stamp = new Stamp(id, 3L * counter, 0, 3, 2L * counter + 1);
        List<Change> changes =
            List.of(
                new Change(
                    TableTokens.createKey(keys.get(counter - 1)),
                    1,
                    null,
                    stamp,
                    createReleaseId(counter)));
        appendSegment(Segment.ofChanges(id.origin(), Segment.collectCounters(changes), changes));
      }
    }

    /** Commits the batches of one scheduling round, and returns their change count. */
    long applyBatches(ApplyScheduler scheduler, long nowMillis) throws SQLException {
      long nowNanos = Duration.ofMillis(nowMillis).toNanos();
      long initialCount = applied.getCount();
      List<ScheduledBatch> batches = new ArrayList<>();
      scheduler.scheduleBatches(applied, nowNanos, batches::add);
      for (ScheduledBatch batch : batches) {
        applied = applied.union(batch.collectVersionVector());
        scheduler.recordResult(batch, null, nowNanos);
      }
      return applied.getCount() - initialCount;
    }

    /** Edits or transfers some of the rows that {@code officeId} holds. */
    private void commitTransaction(int officeId, Map<Integer, Change> rows) {
      boolean isTransfer = random.nextInt(4) > 0;
      List<Change> changes = new ArrayList<>();
      for (int key = 0; key < 6; key++) {
        Stamp base =
            rows.containsKey(key)
                ? rows.get(key).stamp()
                : new Stamp(ChangeId.NONE, 1, 0, HEAD_ID, 0);
        if (base.tokenHolder() == officeId && random.nextInt(4) > 0) {
          int newHolder = officeId == HEAD_ID ? 2 + random.nextInt(OFFICE_COUNT - 1) : HEAD_ID;
          ChangeId id =
              new ChangeId((long) officeId << 48, changesByOffice.get(officeId).size() + 1);
          Stamp stamp =
              new Stamp(
                  id,
                  base.version() + 1,
                  0,
                  isTransfer ? newHolder : officeId,
                  base.tokenEpoch() + (isTransfer ? 1 : 0));
          rows.put(key, new Change(TableTokens.createKey(key), 1, null, stamp, base.id()));
          changesByOffice.put(officeId, rows.get(key));
          changes.add(rows.get(key));
        }
      }
      if (!changes.isEmpty()) {
        appendSegment(
            Segment.ofChanges((long) officeId << 48, Segment.collectCounters(changes), changes));
      }
    }

    /** Joins consecutive segments as a relay does. */
    private void joinSegments(int channel) {
      List<Segment> segments = log.removeAll(channel).stream().map(LogEntry::segment).toList();
      for (List<Segment> part : Lists.partition(segments, 1 + random.nextInt(4))) {
        if (hasFormat1Relay()) {
          List<Change> changes =
              part.stream().flatMap(segment -> segment.decodeBlock().stream()).toList();
          appendSegment(
              Segment.ofChanges((long) channel << 48, Segment.collectCounters(changes), changes));
        } else {
          Segment.concatenate(part, false).forEach(this::appendSegment);
        }
      }
    }

    /** Its joined segments can form a cycle, in which a release precedes its base. */
    private boolean hasFormat1Relay() {
      return seed % 4 == 3;
    }

    private void appendSegment(Segment segment) {
      long rowTotal = segment.counters().getMax();
      log.put(
          segment.getChannel(),
          new LogEntry(segment, HEAD_ID, new ChannelPosition(rowTotal, rowTotal, 0)));
    }

    private ApplyScheduler startScheduler(Mark mark, long nowNanos) {
      TokenGate gate = createGate();
      ApplyScheduler scheduler = new ApplyScheduler(2, gate, nowNanos);
      log.keySet()
          .forEach(
              id -> scheduler.addChannel(new ChannelCursor(this, id, mark.getPosition(id)), gate));
      return scheduler;
    }

    /** Returns how many changes have passed a transfer. */
    int applyHistory() throws SQLException {
      ApplyScheduler scheduler = startScheduler(Mark.START, 0);
      Queue<ScheduledBatch> running = new ArrayDeque<>();
      int blockedChannel = 0;
      for (int step = 0; step < 1000; step++) {
        long nowNanos = Duration.ofMillis(300).toNanos() * step;
        if (step % 20 == 0) {
          blockedChannel = step < 200 ? 1 + random.nextInt(OFFICE_COUNT) : 0;
        }
        if (blockedChannel != 0 && random.nextInt(50) == 0) {
          running.clear();
          scheduler = startScheduler(scheduler.getMark(), nowNanos);
        }
        scheduler.scheduleBatches(applied, nowNanos, running::add);
        while (!running.isEmpty() && random.nextInt(4) > 0) {
          ScheduledBatch batch = running.remove();
          boolean commits =
              random.nextInt(3) > 0
                  && batch.collectVersionVector().filterOffice(blockedChannel).isEmpty();
          if (commits) {
            batch.readChanges(null, applied).forEach(this::applyChange);
          }
          scheduler.recordResult(
              batch,
              commits ? null : new ApplyFailure(ApplyFailure.Kind.OTHER, new SQLException()),
              nowNanos);
        }
      }
      assertThat(applied.getCount()).as("seed %s", seed).isEqualTo(changesByOffice.size());
      assertThat(scheduler.getMark().positions()).isEqualTo(getChannelEnds());
      return reorderedCount;
    }

    private void applyChange(Change change) {
      if ((change.id().getOfficeId() == HEAD_ID || !hasFormat1Relay())
          && change.stamp().mayBeTransfer()
          && !change.base().equals(ChangeId.NONE)) {
        assertThat(applied.contains(change.base())).as("seed %s: base is applied", seed).isTrue();
      }
      for (Change earlier : changesByOffice.get(change.id().getOfficeId())) {
        if (earlier.id().counter() < change.id().counter() && !applied.contains(earlier.id())) {
          assertThat(earlier.stamp().mayBeTransfer())
              .as("seed %s: passed change is a transfer", seed)
              .isTrue();
          reorderedCount++;
        }
      }
      applied = applied.union(VersionVector.of(change.id()));
    }

    @Override
    public Map<Integer, ChannelPosition> getChannelEnds() {
      return Maps.transformValues(log.asMap(), entries -> Iterables.getLast(entries).end());
    }

    @Override
    public List<LogEntry> read(int channel, long afterPosition, int countHint) {
      return log.get(channel).stream()
          .filter(entry -> entry.end().position() > afterPosition)
          .toList();
    }
  }
}

package org.rowship.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rowship.coordination.recovery.HistoryStore;
import org.rowship.coordination.recovery.OwnHistory;
import org.rowship.coordination.token.ResumptionStore;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.shipping.Marker;
import org.rowship.core.shipping.MarkerDigest;
import org.rowship.core.shipping.Message;
import org.rowship.core.token.ResumptionState;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.snapshot.SnapshotStore;
import org.rowship.storage.log.LogAppender;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentStore;

/**
 * What the simulation assumes of storage. The same tests run against its fakes and against
 * PostgreSQL. Each starts with an empty log.
 */
abstract class StorageContract {
  static final int OFFICE_ID = 1;
  private static final int PEER_ID = 2;
  private static final int UNLIMITED = 1 << 20;

  SegmentStore segments;
  LogAppender appender;
  SnapshotStore snapshots;
  ResumptionStore resumption;
  HistoryStore history;

  abstract VersionVector readApplied() throws Exception;

  /** Crashes the database without changing its origin, and replaces the stores. */
  abstract void crashDatabase() throws Exception;

  /** Inserts a row in a transaction whose commit is durable but not visible, and returns its ID. */
  abstract int commitInvisibly() throws Exception;

  abstract void publishCommit() throws Exception;

  /** Returns whether logical decoding delivers the commit. */
  abstract boolean isDecoded(int transactionId) throws Exception;

  /** Returns whether a query sees the row that the transaction has inserted. */
  abstract boolean isRowVisible(int transactionId) throws Exception;

  /** A database needs a transaction around the call. */
  void stageRows(long requestId, VersionVector ids) throws SQLException {
    history.stageRows(requestId, ids);
  }

  @Test
  void entriesAreReadByChannelInOrderAndWithinLimits() throws Exception {
    appender.insertEntries(
        List.of(createEntry(2, 10), createEntry(3, 20), createEntry(2, 30)), VersionVector.EMPTY);
    appender.insertEntries(List.of(createEntry(2, 40)), VersionVector.EMPTY);

    assertThat(readPositions(0, UNLIMITED, UNLIMITED)).containsExactly(10L, 30L, 40L);
    assertThat(readPositions(10, UNLIMITED, UNLIMITED)).containsExactly(30L, 40L);
    assertThat(readPositions(0, 2, UNLIMITED)).containsExactly(10L, 30L);
    assertThat(readPositions(0, UNLIMITED, 1)).containsExactly(10L);
    assertThat(readPositions(40, UNLIMITED, UNLIMITED)).isEmpty();
    assertThat(segments.readEntries(3, 0, UNLIMITED, UNLIMITED))
        .usingRecursiveComparison()
        .isEqualTo(List.of(createEntry(3, 20)));
    assertThat(segments.readChannelEnds())
        .isEqualTo(Map.of(2, createEntry(2, 40).end(), 3, createEntry(3, 20).end()));
  }

  @Test
  void onlyCapturedEntriesAreApplied() throws Exception {
    VersionVector before = readApplied();
    LogEntry own = createEntry(OFFICE_ID, 10);
    appender.insertEntries(
        List.of(own, createEntry(PEER_ID, 20)), own.segment().getVersionVector());

    assertThat(readApplied().subtract(before)).isEqualTo(own.segment().getVersionVector());
  }

  @Test
  void repeatedChunkIsIgnored() throws Exception {
    appender.insertChunks(List.of(createChunk(7, 0, PEER_ID)));
    appender.insertChunks(List.of(createChunk(7, 0, OFFICE_ID)));

    assertThat(segments.readChunk(7, 0)).containsExactly(new byte[] {PEER_ID});
    assertThat(segments.readChunk(7, 1)).isEmpty();
  }

  @Test
  void chunkCountsListOnlyResumablePayloads() throws Exception {
    appender.insertChunks(
        List.of(
            createChunk(1, 0, PEER_ID),
            createChunk(1, 1, PEER_ID),
            createChunk(2, 0, OFFICE_ID),
            createChunk(3, 1, PEER_ID),
            createChunk(4, 0, PEER_ID)));
    LogEntry entry = createEntry(PEER_ID, 10);
    appender.insertEntries(
        List.of(
            new LogEntry(
                entry.segment().withChunkedPayload(new ChunkedPayload(4, 1, 1)),
                PEER_ID,
                entry.end())),
        VersionVector.EMPTY);

    assertThat(segments.readChunkCounts(OFFICE_ID)).isEqualTo(Map.of(1L, 2));
  }

  @Test
  void chunksAreDeletedWithTheLastEntryOfTheirSnapshot() throws Exception {
    appender.insertChunks(List.of(createChunk(1, 0, OFFICE_ID), createChunk(2, 0, OFFICE_ID)));
    snapshots.assignSnapshot(2, createHeader(1));
    snapshots.assignSnapshot(2, createHeader(1));
    snapshots.assignSnapshot(3, createHeader(1));
    snapshots.deleteEntry(2);
    assertThat(segments.readChunk(1, 0)).hasSize(1);

    snapshots.assignSnapshot(3, createHeader(2));
    assertThat(segments.readChunk(1, 0)).isEmpty();
    assertThat(snapshots.readHeaders()).isEqualTo(Map.of(3, createHeader(2)));

    snapshots.deleteEntry(3);
    assertThat(segments.readChunk(2, 0)).isEmpty();
    assertThat(snapshots.readHeaders()).isEmpty();
  }

  @Test
  void resumptionOnlyAdvances() throws Exception {
    resumption.writePendingIds(List.of(PEER_ID));
    assertThat(resumption.readState()).isEqualTo(ResumptionState.SUSPENDED);

    resumption.writePendingIds(List.of());
    resumption.writePendingIds(List.of(PEER_ID));
    assertThat(resumption.readState()).isEqualTo(ResumptionState.RESUMED);

    resumption.writeCaughtUp();
    resumption.writePendingIds(List.of());
    resumption.deleteEarlierStates();
    assertThat(resumption.readState()).isEqualTo(ResumptionState.CAUGHT_UP);
  }

  @Test
  void crashSuspendsTokensAndKeepsSettledMoves() throws Exception {
    resumption.writeCaughtUp();
    resumption.writeSettledMoveId(5);
    resumption.writeSettledMoveId(5);
    crashDatabase();

    assertThat(resumption.readState()).isEqualTo(ResumptionState.SUSPENDED);
    assertThat(resumption.readSettledMoveIds()).containsExactly(5L);
  }

  @Test
  void crashKeepsAPrefixOfWholeCommitsWithAllFlushedOnes() throws Exception {
    VersionVector before = readApplied();
    List<Long> positions = LongStream.rangeClosed(101, 120).boxed().toList();
    for (long position : positions) {
      LogEntry entry = createEntry(PEER_ID, position);
      appender.insertEntries(List.of(entry), entry.segment().getVersionVector());
      if (position == 110) {
        appender.flushCommits();
      }
    }
    crashDatabase();

    List<Long> survivors = readPositions(0, UNLIMITED, UNLIMITED);
    assertThat(survivors).contains(110L).isEqualTo(positions.subList(0, survivors.size()));
    assertThat(readApplied().subtract(before).getCount()).isEqualTo(survivors.size());
  }

  @Test
  void commitIsDecodedBeforeItIsVisible() throws Exception {
    int transactionId = commitInvisibly();
    assertThat(isDecoded(transactionId)).isTrue();
    assertThat(isRowVisible(transactionId)).isFalse();
    assertThat(appender.readMvccSnapshot().hasEnded(transactionId)).isFalse();

    publishCommit();
    assertThat(isRowVisible(transactionId)).isTrue();
    assertThat(appender.readMvccSnapshot().hasEnded(transactionId)).isTrue();
  }

  @Test
  void crashMakesAnInvisibleCommitVisible() throws Exception {
    int transactionId = commitInvisibly();
    crashDatabase();

    assertThat(isRowVisible(transactionId)).isTrue();
    assertThat(isDecoded(transactionId)).isTrue();
    assertThat(appender.readMvccSnapshot().hasEnded(transactionId)).isTrue();
  }

  @Test
  void positionsAreReadByChannelNewestFirst() throws Exception {
    appender.insertEntries(
        List.of(createEntry(2, 10), createEntry(3, 20), createEntry(2, 30), createEntry(2, 40)),
        VersionVector.EMPTY);

    assertThat(history.readPositions(2, Long.MAX_VALUE, 2)).containsExactly(40L, 30L);
    assertThat(history.readPositions(2, 40, UNLIMITED)).containsExactly(30L, 10L);
  }

  @Test
  void archiveKeepsTheFirstSampleOfEachPosition() throws Exception {
    for (long position : List.of(30L, -1L, 10L, 20L)) {
      history.insertSample(position, createSample(PEER_ID, position));
    }
    history.insertSample(30, createSample(PEER_ID, 99));
    history.insertSample(10, createSample(OFFICE_ID, 10));
    history.deleteSamples(PEER_ID, 10, 20);

    assertThat(history.readArchive(PEER_ID))
        .containsExactly(
            Map.entry(-1L, createSample(PEER_ID, -1)), Map.entry(30L, createSample(PEER_ID, 30)));
    assertThat(history.readArchive(OFFICE_ID)).containsOnlyKeys(10L);
  }

  @Test
  void requestIsStagedOnceAndOwnChangesAccumulate() throws Exception {
    VersionVector first = createEntry(OFFICE_ID, 10).segment().getVersionVector();
    VersionVector second = createEntry(OFFICE_ID, 20).segment().getVersionVector();
    history.addOwnChanges(OwnHistory.DISCARDED, first);
    history.addOwnChanges(OwnHistory.DISCARDED, second);
    assertThat(history.readOwnChanges(OwnHistory.DISCARDED)).isEqualTo(first.union(second));
    assertThat(history.readOwnChanges(OwnHistory.CHECKED)).isEqualTo(VersionVector.EMPTY);

    history.insertRequest(PEER_ID, first, /* needsStaging= */ true);
    long requestId = history.readRequests(PEER_ID).get(0).id();
    stageRows(requestId, first);
    assertThat(history.readRequests(PEER_ID))
        .containsExactly(new HistoryStore.Request(requestId, first, false));
    assertThat(history.readRequests(PEER_ID + 1)).isEmpty();

    history.deleteRequest(requestId);
    assertThat(history.readRequests(PEER_ID)).isEmpty();
  }

  @Test
  void markersAreReadByCreatorInTheOrderOfTheirArrival() throws Exception {
    Segment segment = createEntry(PEER_ID, 10).segment();
    List<Marker> markers =
        LongStream.of(9, 3, 5)
            .mapToObj(
                bits ->
                    new Marker(
                        (long) PEER_ID << ChangeId.INCARNATION_BITS | bits,
                        bits == 3,
                        segment.getVersionVector(),
                        List.of(createSample(PEER_ID, bits)),
                        VersionVector.EMPTY))
            .toList();
    for (int index = 0; index < markers.size(); index++) {
      history.insertMarker(markers.get(index), index + 1);
    }

    assertThat(history.readMarkers(PEER_ID, 2, 3)).isEqualTo(markers.subList(1, 3));
    assertThat(history.readMarkers(OFFICE_ID, 1, 3)).isEmpty();
    assertThat(history.findMarkerIds(List.of(markers.get(0).id(), 1L)))
        .containsExactly(markers.get(0).id());
    assertThat(history.readMarkerDigests())
        .isEqualTo(Map.of(PEER_ID, new MarkerDigest(3, 9 ^ 3 ^ 5)));
  }

  @Test
  void baselineIsReplacedAndDeleted() throws Exception {
    VersionVector changes = createEntry(OFFICE_ID, 10).segment().getVersionVector();
    history.writeBaseline(PEER_ID, VersionVector.EMPTY);
    history.writeBaseline(PEER_ID, changes);
    assertThat(history.readBaselines()).isEqualTo(Map.of(PEER_ID, changes));

    history.deleteBaseline(PEER_ID);
    assertThat(history.readBaselines()).isEmpty();
  }

  private static Sample createSample(int channel, long editedAtMicros) {
    return new Sample(new ChangeId(createEntry(channel, 1).segment().origin(), 5), editedAtMicros);
  }

  private List<Long> readPositions(long afterPosition, int maxCount, int maxBytes)
      throws SQLException {
    return segments.readEntries(PEER_ID, afterPosition, maxCount, maxBytes).stream()
        .map(entry -> entry.end().position())
        .toList();
  }

  private static LogEntry createEntry(int channel, long position) {
    Segment segment =
        Segment.ofChanges(
            (long) channel << ChangeId.INCARNATION_BITS | 77, CounterSet.of(position), List.of());
    return new LogEntry(
        segment, PEER_ID, new ChannelPosition(position, 2 * position, 3 * position));
  }

  private static LogAppender.SourcedChunk createChunk(long payloadId, int index, int sourceId) {
    return new LogAppender.SourcedChunk(
        new Message.Chunk(payloadId, index, new byte[] {(byte) sourceId}), sourceId);
  }

  private static SnapshotHeader createHeader(long payloadId) {
    return new SnapshotHeader(
        VersionVector.EMPTY, VersionVector.EMPTY, 1, 1, new ChunkedPayload(payloadId, 1, 1), true);
  }
}

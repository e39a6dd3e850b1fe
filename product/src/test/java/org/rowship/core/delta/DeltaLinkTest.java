package org.rowship.core.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.ColumnMask;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.FilteredSample;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** Connects a {@link DeltaSender} to a {@link DeltaReceiver}, whose tables are a map. */
class DeltaLinkTest {
  private static final int VALUE_BYTES = 100;

  private final Random random = new Random(1);
  private final Map<RowKey, Change> senderRows = new HashMap<>();
  private final Map<RowKey, Change> receiverRows = new HashMap<>();
  private final Deque<Message> returnMessages = new ArrayDeque<>();
  private final List<Segment> sentSegments = new ArrayList<>();
  private final List<Segment> receivedSegments = new ArrayList<>();
  private VersionVector applied = VersionVector.EMPTY;
  private DeltaContext senderContext;
  private DeltaContext receiverContext;
  private DeltaSender sender;
  private DeltaReceiver<Long> receiver;
  private int columnCount = 5;
  private long counter;
  private long sentFrameCount;
  private long receivedFrameCount;
  private long sentBytes;
  private int requestedRowCount;
  private int lookupCount;
  private boolean areLookupsBlocked;

  DeltaLinkTest() {
    openLink(1 << 24, 1 << 24);
  }

  @AfterEach
  void checkMemoryIsReleased() {
    sender.close();
    receiver.close();
    assertThat(senderContext.getMemoryBytes()).isZero();
    assertThat(receiverContext.getMemoryBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 64, 130})
  void updateSendsOnlyItsColumnsAndKeepsItsMaskForTheNextLink(int count) {
    columnCount = count;
    seedRows(20);
    sendChanges(IntStream.range(0, 20).mapToObj(id -> updateRow(id, 2)).toList());

    assertThat(returnMessages).isEmpty();
    assertAllReceived();
    assertThat(sentBytes).isLessThan(20L * (count > 64 ? 2 : 1) * VALUE_BYTES + 1500);
    assertThat(receivedSegments.get(0).decodeBlock())
        .extracting(Change::unchangedColumns)
        .doesNotContain(0L);
  }

  @Test
  void segmentKeepsItsFilteredSamples() {
    seedRows(1);
    Segment segment = createSegment(List.of(updateRow(0, 0)));
    sendSegment(segment.withFilteredSamples(List.of(new FilteredSample(counter, 5))));

    assertAllReceived();
    assertThat(receivedSegments.get(0).isFiltered()).isTrue();
  }

  @Test
  void missesOfSeveralBatchesTakeOneRoundTripAndRepeatOnlyTheirRows() {
    seedRows(30);
    for (int batch = 0; batch < 3; batch++) {
      receiverRows.remove(createKey(batch * 10));
      sendChanges(
          IntStream.range(batch * 10, batch * 10 + 10).mapToObj(id -> updateRow(id, 0)).toList());
    }
    assertThat(receivedFrameCount).isZero();

    runRoundTrip();

    assertAllReceived();
    assertThat(requestedRowCount).isEqualTo(3);
  }

  @Test
  void severalLookupsRunAtOnce() {
    seedRows(10);
    areLookupsBlocked = true;
    for (int id = 0; id < 10; id++) {
      sendChanges(List.of(updateRow(id, 0), updateRow(0, 0)));
    }
    assertThat(lookupCount).isBetween(2, 9);
    assertThat(receivedFrameCount).isZero();

    areLookupsBlocked = false;
    pollFrames();

    assertAllReceived();
    assertThat(returnMessages).isEmpty();
  }

  @Test
  void hubEncodesALargeSegmentOnceForThreeLinks() {
    seedRows(300);
    sendChanges(IntStream.range(100, 300).mapToObj(id -> updateRow(id, 0)).toList());
    receiverRows.remove(createKey(7));
    Segment large =
        createSegment(IntStream.range(0, 300).mapToObj(id -> updateRow(id, 0)).toList());
    try (DeltaSender first = new DeltaSender(senderContext);
        DeltaSender second = new DeltaSender(senderContext)) {
      first.addSegment(large);
      Message.DeltaBatch ofTwoLinks = first.takeBatch(1);
      second.addSegment(large);
      Message.DeltaBatch shared = second.takeBatch(1);
      assertThat(ofTwoLinks).isNotSameAs(shared);

      sentSegments.add(large);
      sender.addSegment(large);
      assertThat(sender.takeBatch(2)).isSameAs(shared);
      sendFrame(shared);
    }
    runRoundTrip();
    sendChanges(List.of(updateRow(0, 0)));

    assertAllReceived();
    assertThat(requestedRowCount).isOne();
  }

  @Test
  void hubRelaysALargeBatchAsItHasArrived() {
    seedRows(900);
    List<DeltaSender> hubLinks =
        Stream.generate(() -> new DeltaSender(receiverContext)).limit(3).toList();
    sendChanges(IntStream.range(0, 300).mapToObj(id -> updateRow(id, 0)).toList());
    hubLinks.forEach(this::relayLastSegment);
    assertThat(returnMessages).isEmpty();
    sendChanges(IntStream.range(300, 600).mapToObj(id -> updateRow(id, 0)).toList());
    assertThat(returnMessages).containsExactly(new Message.BatchPreference(true));
    runRoundTrip();

    Segment large =
        createSegment(IntStream.range(600, 900).mapToObj(id -> updateRow(id, 0)).toList());
    sentSegments.add(large);
    sender.addSegment(large);
    Message.DeltaBatch sent = sender.takeBatch(sentFrameCount + 1);
    receiverRows.remove(createKey(607));
    Message.DeltaBatch arrived = new Message.DeltaBatch(sent.body().clone());
    receiver.addFrame(List.of(arrived), ++sentFrameCount);
    pollFrames();
    runRoundTrip();

    assertAllReceived();
    for (DeltaSender link : hubLinks) {
      Message.DeltaBatch relayed = relayLastSegment(link);
      assertThat(relayed.body()).isSameAs(arrived.body());
      assertThat(relayed.sectionEnds().asList())
          .isNotEmpty()
          .isEqualTo(sent.sectionEnds().asList());
      Message.RowReply reply = link.answerRequest(new Message.RowRequest(1, List.of(7)));
      assertThat(BlockCodec.decode(reply.block()).get(0).values())
          .isEqualTo(senderRows.get(createKey(607)).values());
    }

    hubLinks.forEach(DeltaSender::close);
    sendChanges(IntStream.range(0, 300).mapToObj(id -> updateRow(id, 0)).toList());
    assertThat(returnMessages).containsExactly(new Message.BatchPreference(false));
  }

  private Message.DeltaBatch relayLastSegment(DeltaSender hubLink) {
    hubLink.addSegment(Iterables.getLast(receivedSegments));
    return hubLink.takeBatch(1);
  }

  @Test
  void linksThatStartAtDifferentSegmentsSoonHaveEqualBatches() {
    seedRows(50);
    List<Segment> segments = new ArrayList<>();
    while (segments.size() < 100) {
      segments.add(createSegment(IntStream.range(0, 50).mapToObj(id -> updateRow(id, 0)).toList()));
    }
    List<List<Integer>> batchEnds = new ArrayList<>();
    for (int start = 0; start < 3; start++) {
      List<Integer> ends = new ArrayList<>();
      try (DeltaSender link = new DeltaSender(senderContext)) {
        for (int index = start; index < segments.size(); index++) {
          if (link.addSegment(segments.get(index))) {
            link.takeBatch(1);
            ends.add(index);
          }
        }
      }
      batchEnds.add(ends.stream().filter(index -> index >= 50).toList());
    }
    assertThat(batchEnds.get(0)).hasSizeBetween(5, 17);
    assertThat(batchEnds).containsOnly(batchEnds.get(0));
  }

  @Test
  void busyRowIsRequestedOnce() {
    seedRows(1);
    receiverRows.clear();
    for (int batch = 0; batch < 10; batch++) {
      sendChanges(List.of(updateRow(0, 1), updateRow(0, 3)));
    }
    runRoundTrip();
    sendChanges(List.of(updateRow(0, 2)));

    assertAllReceived();
    assertThat(requestedRowCount).isEqualTo(1);
  }

  @Test
  void appliedRowsLeaveMemory() {
    seedRows(1);
    sendChanges(List.of(updateRow(0, 1)));
    receiver.evictAppliedRows();
    sender.releaseBatches(0);
    assertThat(receiverContext.getMemoryBytes()).isPositive();
    assertThat(senderContext.getMemoryBytes()).isPositive();

    applyReceivedSegments();
    receiver.evictAppliedRows();
    sender.releaseBatches(1);

    assertThat(receiverContext.getMemoryBytes()).isZero();
    assertThat(senderContext.getMemoryBytes()).isZero();
  }

  @Test
  void wrongBaseRepeatsOneGroupAndItsColumnIsThenSent() {
    seedRows(200);
    damageStoredRow(70, 4);
    damageStoredRow(199, 4);
    sendChanges(IntStream.range(0, 199).mapToObj(id -> updateRow(id, 0)).toList());
    runRoundTrip();
    assertThat(returnMessages).containsExactly(new Message.ColumnMismatch(1, 1 << 4));
    runRoundTrip();
    sendChanges(List.of(updateRow(199, 0)));

    assertAllReceived();
    assertThat(requestedRowCount).isEqualTo(BatchCodec.GROUP_SIZE);
  }

  @Test
  void receiverWithoutAnyBaseGetsWholeRowsForAWhile() {
    seedRows(100);
    receiverRows.clear();
    sendChanges(IntStream.range(0, 50).mapToObj(id -> updateRow(id, 0)).toList());
    runRoundTrip();
    sendChanges(IntStream.range(50, 100).mapToObj(id -> updateRow(id, 0)).toList());

    assertAllReceived();
    assertThat(requestedRowCount).isEqualTo(50);
  }

  @Test
  void memoryStaysBoundedWhileRepliesAndAcknowledgementsAreLate() {
    openLink(200_000, 20_000);
    seedRows(500);
    receiverRows.remove(createKey(0));
    for (int id = 0; id < 500; id++) {
      sendChanges(List.of(updateRow(id, 0)));
    }
    assertThat(senderContext.getMemoryBytes()).isBetween(50_000L, 102_000L);
    assertThat(receiverContext.getMemoryBytes()).isBetween(5_000L, 12_000L);

    runRoundTrip();

    assertAllReceived();
  }

  @Test
  void anyOrderOfMissesWrongBasesAndAppliesDeliversTheSentRows() {
    openLink(100_000, 30_000);
    seedRows(12);
    for (int step = 0; step < 3000; step++) {
      int id = random.nextInt(12);
      switch (random.nextInt(12)) {
        case 0 -> receiverRows.remove(createKey(id));
        case 1 -> damageStoredRow(id, random.nextInt(2));
        case 2 -> applyReceivedSegments();
        case 3, 4 -> runRoundTrip();
        case 5 -> sender.releaseBatches(receivedFrameCount);
        default ->
            sendChanges(
                random.ints(random.nextInt(9), 0, 12).boxed().toList().stream()
                    .map(key -> updateRow(key, random.nextInt(columnCount)))
                    .toList());
      }
    }
    while (!returnMessages.isEmpty()) {
      runRoundTrip();
    }

    assertAllReceived();
    assertThat(requestedRowCount).isPositive();
  }

  @Test
  void invalidRequestsAndRepliesAreRefused() {
    seedRows(2);
    receiverRows.clear();
    Message.RowReply otherRow = new Message.RowReply(BlockCodec.encode(List.of(updateRow(1, 0))));
    assertThatThrownBy(() -> sendFrame(otherRow)).hasMessageContaining("not requested");
    sendChanges(List.of(updateRow(0, 0)));

    assertThatThrownBy(() -> sender.answerRequest(new Message.RowRequest(1, List.of(0))))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> sender.answerRequest(new Message.RowRequest(0, List.of(1))))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> sendFrame(otherRow)).hasMessageContaining("checksum");
    assertThat(receivedSegments).isEmpty();
  }

  @Test
  void damagedBatchIsRefusedOrExpanded() {
    seedRows(8);
    int refusedCount = 0;
    for (int round = 0; round < 300; round++) {
      sender.close();
      receiver.close();
      openLink(1 << 24, 1 << 24);
      sender.addSegment(createSegment(List.of(updateRow(round % 8, 0), updateRow(0, 1))));
      byte[] body = sender.takeBatch(1).body();
      body[random.nextInt(Math.min(body.length, 80))] ^= (byte) (1 << random.nextInt(8));
      receiver.addFrame(List.of(new Message.DeltaBatch(body)), 1L);
      try {
        receiver.pollFrame();
      } catch (MalformedDataException e) {
        refusedCount++;
      }
      receiverRows.putAll(senderRows);
    }
    assertThat(refusedCount).isPositive();
  }

  private void openLink(long senderBytes, long receiverBytes) {
    senderContext = createContext(senderBytes);
    receiverContext = createContext(receiverBytes);
    sender = new DeltaSender(senderContext);
    receiver = new DeltaReceiver<>(receiverContext, returnMessages::add, () -> {});
  }

  private DeltaContext createContext(long maxMemoryBytes) {
    return new DeltaContext(
        (deltas, maxBytes, listener) -> {
          lookupCount++;
          return () -> areLookupsBlocked ? null : deltas.stream().map(this::findBase).toList();
        },
        () -> applied,
        DeltaContext::computeChecksum,
        maxMemoryBytes,
        ChunkedPayload.CHUNK_BYTES);
  }

  private byte[] findBase(Change delta) {
    Change row = receiverRows.get(delta.key());
    return row != null && row.id().equals(delta.base()) ? row.values() : null;
  }

  private static RowKey createKey(int id) {
    return Samples.createKey(2, id, "site");
  }

  /** The second column is NULL. */
  private byte[] createValues() {
    byte[][] values = new byte[columnCount][VALUE_BYTES];
    Arrays.stream(values).forEach(random::nextBytes);
    values[1] = null;
    return Samples.createImage(values);
  }

  private Stamp createStamp() {
    return new Stamp(new ChangeId(Samples.ORIGIN, ++counter), 1, 0, 0, 0);
  }

  private void seedRows(int rowCount) {
    for (int id = 0; id < rowCount; id++) {
      senderRows.put(
          createKey(id),
          new Change(createKey(id), 1, createValues(), createStamp(), ChangeId.NONE));
    }
    receiverRows.putAll(senderRows);
  }

  private Change updateRow(int id, int column) {
    Change base = senderRows.get(createKey(id));
    byte[] values = ColumnMask.fillColumns(base.values(), createValues(), 1L << column);
    Change change =
        new Change(base.key(), 1, values, createStamp(), base.id())
            .withUnchangedColumns(ColumnMask.findEqualColumns(base.values(), values));
    senderRows.put(change.key(), change);
    return change;
  }

  private void damageStoredRow(int id, int column) {
    receiverRows.computeIfPresent(
        createKey(id),
        (key, row) ->
            row.withValues(1, ColumnMask.fillColumns(row.values(), createValues(), 1L << column)));
  }

  private void applyReceivedSegments() {
    for (Segment segment : receivedSegments) {
      if (!segment.isCoveredBy(applied)) {
        segment.decodeBlock().forEach(change -> receiverRows.put(change.key(), change));
        applied = applied.union(segment.getVersionVector());
      }
    }
  }

  private static Segment createSegment(List<Change> changes) {
    return Segment.ofChanges(Samples.ORIGIN, Segment.collectCounters(changes), changes);
  }

  private void sendChanges(List<Change> changes) {
    sendSegment(createSegment(changes));
  }

  private void sendSegment(Segment segment) {
    sentSegments.add(segment);
    sender.addSegment(segment);
    sendFrame(sender.takeBatch(sentFrameCount + 1));
  }

  private void sendFrame(Message message) {
    byte[] bytes = MessageCodec.encode(message, new Encoder()).toByteArray();
    sentBytes += bytes.length;
    receiver.addFrame(MessageCodec.decodeFrame(bytes), sentFrameCount + 1);
    sentFrameCount++;
    pollFrames();
  }

  private void pollFrames() {
    for (DeltaReceiver.ExpandedFrame<Long> frame; (frame = receiver.pollFrame()) != null; ) {
      assertThat(frame.tag()).isEqualTo(++receivedFrameCount);
      for (Message received : frame.messages()) {
        if (received instanceof Message.SegmentData data) {
          receivedSegments.add(data.segment());
        }
      }
    }
  }

  /** Handles the messages that the receiver has sent so far, but not those that this causes. */
  private void runRoundTrip() {
    for (int count = returnMessages.size(); count > 0; count--) {
      Message message = returnMessages.remove();
      if (message instanceof Message.RowRequest request) {
        requestedRowCount += request.indexes().size();
        sendFrame(sender.answerRequest(request));
      } else if (message instanceof Message.BatchPreference preference) {
        sender.recordPreference(preference);
      } else {
        sender.excludeColumns((Message.ColumnMismatch) message);
      }
    }
  }

  private void assertAllReceived() {
    assertThat(receivedSegments.stream().map(DeltaLinkTest::encodeWithoutMasks).toList())
        .containsExactlyElementsOf(
            sentSegments.stream().map(DeltaLinkTest::encodeWithoutMasks).toList());
  }

  private static byte[] encodeWithoutMasks(Segment segment) {
    List<Change> changes =
        segment.decodeBlock().stream().map(change -> change.withUnchangedColumns(0)).toList();
    Encoder output = new Encoder();
    segment.withBlock(BlockCodec.encode(changes), segment.imageBytes()).encode(output);
    return output.toByteArray();
  }
}

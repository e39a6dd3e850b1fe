package org.rowship.replication.ship;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.hash.Hashing;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.delta.DeltaContext;
import org.rowship.core.delta.DeltaSender;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.FrameDecompressor;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.subset.Scope;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.log.SegmentStore;

/** Partial children that return together, each of which holds the keys of one site. */
class SharedBacklogTest implements SegmentStore {
  private static final int SITE_COUNT = 4;
  private static final int CHANGE_COUNT = 40_000;
  private static final int FIRST_CHANNEL = 100;

  private final List<LogEntry> entries = new ArrayList<>();
  private final Map<Integer, ChannelPosition> channelEnds = new HashMap<>();
  private final VersionVector.Builder logged = new VersionVector.Builder();
  private final List<Change> changes = new ArrayList<>();
  private long nowNanos;
  private long readChangeCount;
  private long indexedChangeCount;

  @ParameterizedTest
  @CsvSource({"1, 500", "20, 2"})
  void readsAndDecodesEachChangeOnceBesideADeadLink(int channelCount, int segmentRowCount)
      throws Exception {
    for (int index = 0; index < CHANGE_COUNT / segmentRowCount; index++) {
      addSegment(FIRST_CHANNEL + index % channelCount, segmentRowCount);
    }
    LocalOffice hub = createHub();
    List<Child> children =
        IntStream.range(0, SITE_COUNT).mapToObj(site -> new Child(hub, site)).toList();
    List<Child> healthy = children.subList(1, SITE_COUNT);

    for (int round = 0; round < 200; round++) {
      nowNanos += 100_000_000;
      for (Child child : children) {
        child.shipper.shipSegments(true, true, nowNanos);
      }
      healthy.forEach(Child::acknowledgeFrames);
    }

    for (Child child : healthy) {
      assertThat(child.receivedIds.stream().sorted(Comparator.comparing(ChangeId::origin)).toList())
          .isEqualTo(
              changes.stream()
                  .map(Change::id)
                  .filter(id -> id.counter() % SITE_COUNT == child.site)
                  .sorted(Comparator.comparing(ChangeId::origin))
                  .toList());
      assertThat(child.shipper.getMark()).isEqualTo(new Mark(channelEnds, logged.build()));
    }
    assertThat(children.get(0).receivedIds).hasSizeLessThan(CHANGE_COUNT / SITE_COUNT);
    assertThat(readChangeCount).isEqualTo(CHANGE_COUNT);
    assertThat(indexedChangeCount).isEqualTo(CHANGE_COUNT);
  }

  private final class Child {
    final int site;
    final List<ChangeId> receivedIds = new ArrayList<>();
    final FrameDecompressor decompressor = new FrameDecompressor();
    final FrameWriter frames;
    final Shipper shipper;

    Child(LocalOffice hub, int site) {
      this.site = site;
      Message.Hello hello =
          new Message.Hello(getOrigin(2 + site), true, VersionVector.EMPTY, Map.of())
              .withSubscription(Subscription.of(List.of(String.valueOf(site))));
      frames =
          new FrameWriter(
              this::receiveFrame,
              new Acknowledger(frame -> {}, hub.ticker()),
              new DeltaSender(hub.deltas()),
              hub.ticker());
      shipper = new Shipper(hub, frames, new Peer(), Mark.START, hello, new SentCounters());
    }

    void acknowledgeFrames() {
      frames.recordAcknowledgement(
          new Message.Acknowledgement(frames.getWindow().getSentFrameCount(), 0), nowNanos);
    }

    private void receiveFrame(byte[] frame) {
      for (Message message : MessageCodec.decodeFrame(decompressor.decompressFrame(frame))) {
        ((Message.SegmentData) message)
            .segment()
            .decodeBlock()
            .forEach(change -> receivedIds.add(change.id()));
      }
    }
  }

  private static long getOrigin(int officeId) {
    return (long) officeId << ChangeId.INCARNATION_BITS;
  }

  private void addSegment(int channel, int rowCount) {
    ChannelPosition start = channelEnds.getOrDefault(channel, ChannelPosition.START);
    for (long counter = start.rowTotal() + 1; counter <= start.rowTotal() + rowCount; counter++) {
      changes.add(
          new Change(
              Samples.createKey(2, (int) (counter % SITE_COUNT), changes.size()),
              1,
              Samples.createImage(Hashing.sha256().hashInt(changes.size()).asBytes()),
              new Stamp(new ChangeId(getOrigin(channel), counter), 1, counter, 0, 0),
              ChangeId.NONE));
    }
    List<Change> added = changes.subList(changes.size() - rowCount, changes.size());
    Segment segment = Segment.ofChanges(getOrigin(channel), Segment.collectCounters(added), added);
    ChannelPosition end =
        new ChannelPosition(
            entries.size() + 1,
            start.rowTotal() + rowCount,
            start.byteTotal() + segment.getPayloadBytes());
    entries.add(new LogEntry(segment, 1, end));
    channelEnds.put(channel, end);
    logged.add(segment.origin(), segment.counters());
  }

  private LocalOffice createHub() throws SQLException {
    SegmentLog log =
        new SegmentLog(
            this, logged.build(), new Mark(channelEnds, logged.build()), VersionVector.EMPTY);
    SubsetContext subsets =
        new SubsetContext(
            Subscription.NONE,
            /* topology= */ null,
            () ->
                change -> {
                  indexedChangeCount++;
                  return new Scope(List.of(0));
                },
            ChunkedPayload.CHUNK_BYTES);
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        };
    return new LocalOffice(
        getOrigin(1),
        /* catalogs= */ null,
        log,
        /* writer= */ null,
        /* flusher= */ null,
        /* applied= */ null,
        /* marks= */ null,
        /* helloListener= */ null,
        /* snapshotSender= */ null,
        /* snapshotReceiver= */ null,
        /* historyCheck= */ null,
        subsets,
        new DeltaContext(/* baseReader= */ null, logged::build),
        /* forcesThinLinks= */ false,
        ticker);
  }

  @Override
  public List<LogEntry> readEntries(int channel, long afterPosition, int maxCount, int maxBytes) {
    List<LogEntry> page = new ArrayList<>();
    long byteCount = 0;
    for (LogEntry entry : entries.subList((int) afterPosition, entries.size())) {
      if (entry.segment().getChannel() == channel
          && page.size() < maxCount
          && byteCount < maxBytes) {
        page.add(entry);
        byteCount += entry.segment().getPayloadBytes();
        readChangeCount += entry.segment().rowCount();
      }
    }
    return page;
  }

  @Override
  public Map<Integer, ChannelPosition> readChannelEnds() {
    return channelEnds;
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

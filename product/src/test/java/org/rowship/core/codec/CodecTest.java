package org.rowship.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.collect.Iterables;
import com.google.common.primitives.ImmutableIntArray;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.FrameCompressor;
import org.rowship.core.shipping.FrameDecompressor;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;

class CodecTest {
  private final Random random = new Random(1);

  @Test
  void blocksRoundTrip() {
    for (int count : new int[] {0, 1, 2, 3, 10, 100, 500}) {
      List<Change> changes = Samples.createChanges(random, count);
      byte[] block = BlockCodec.encode(changes);
      PackedBlock packed = BlockCodec.parse(block, BlockCodec.MAX_BLOCK_BYTES).packChanges();
      assertThat(BlockCodec.decode(block)).usingRecursiveComparison().isEqualTo(changes);
      assertThat(List.copyOf(packed.getChanges())).usingRecursiveComparison().isEqualTo(changes);
      assertThat(packed.getKeyChanges())
          .isEqualTo(
              changes.stream()
                  .map(change -> Change.ofKey(change.key(), change.schemaVersionId()))
                  .toList());
      assertThat(packed.getStamps()).isEqualTo(changes.stream().map(Change::stamp).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largestRowRoundTrips(boolean isCompressible) {
    byte[] value = new byte[Change.MAX_IMAGE_BYTES - 12];
    if (!isCompressible) {
      random.nextBytes(value);
    }
    Change sample = Samples.createChanges(random, 1).get(0);
    Change change =
        new Change(sample.key(), 1, Samples.createImage(value), sample.stamp(), sample.base());
    assertThat(
            Arrays.mismatch(
                BlockCodec.decode(BlockCodec.encode(List.of(change))).get(0).values(),
                change.values()))
        .isEqualTo(-1);
  }

  @Test
  void frameIsCompressedWithTheEarlierOnes() {
    try (FrameCompressor compressor = new FrameCompressor();
        FrameDecompressor decompressor = new FrameDecompressor()) {
      for (int size : new int[] {300, 24 << 10, (24 << 10) + 1, 1, 20_000, 20_000, 5000}) {
        byte[] plain = new byte[size];
        random.nextBytes(plain);
        plain[0] = 1;
        assertThat(decompressor.decompressFrame(compressor.compressFrame(plain))).isEqualTo(plain);
        byte[] repeated = compressor.compressFrame(plain);
        assertThat(decompressor.decompressFrame(repeated)).isEqualTo(plain);
        if (size == 300 || size == 5000) {
          assertThat(repeated).hasSizeLessThan(size / 4);
        }
      }
    }
  }

  @Test
  void thinLinkCompressesLargeFramesWithALongerWindow() {
    try (FrameCompressor compressor = new FrameCompressor();
        FrameDecompressor decompressor = new FrameDecompressor()) {
      for (int size : new int[] {300, (24 << 10) + 1, 50_000, 4 << 20, (4 << 20) + 1, 2}) {
        byte[] plain = new byte[size];
        random.nextBytes(plain);
        plain[0] = 1;
        for (byte[] frame :
            List.of(
                compressor.compressForThinLink(plain, ImmutableIntArray.of(1, 1, size / 2)),
                compressor.compressFrame(plain))) {
          assertThat(decompressor.decompressFrame(frame)).isEqualTo(plain);
        }
        byte[] repeated = compressor.compressForThinLink(plain, ImmutableIntArray.of());
        assertThat(decompressor.decompressFrame(repeated)).isEqualTo(plain);
        if (size == 50_000) {
          assertThat(repeated).hasSizeLessThan(size / 100);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"127, 15, 30000", "127, 27, 10", "126, 17, 4194305", "126, 27, 10"})
  void streamWithAnOversizedFrameOrWindowIsRefused(byte type, int windowLog, int plainBytes) {
    ByteBuffer frame = ByteBuffer.allocate(1000).put(type);
    try (ZstdCompressCtx context = new ZstdCompressCtx().setWindowLog(windowLog);
        FrameDecompressor decompressor = new FrameDecompressor()) {
      context.compressByteBufferStream(frame, ByteBuffer.allocate(plainBytes), EndDirective.FLUSH);
      assertThatThrownBy(
              () -> decompressor.decompressFrame(Arrays.copyOf(frame.array(), frame.position())))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void messagesAndMarksRoundTrip() {
    for (int round = 0; round < 50; round++) {
      List<Message> messages = Samples.createMessages(random);
      Encoder frame = new Encoder();
      messages.forEach(message -> MessageCodec.encode(message, frame));
      assertThat(MessageCodec.decodeFrame(frame.toByteArray()))
          .usingRecursiveComparison()
          .isEqualTo(messages);
      Mark mark = Samples.createMark(random);
      assertThat(Mark.decode(mark.encode())).isEqualTo(mark);
    }
  }

  @Test
  void linksKeepTheirTables() {
    List<Change> links =
        Samples.createChanges(random, 9).stream()
            .map(
                change ->
                    new Change(
                        new RowKey(random.nextInt(3), change.key().image()),
                        Change.LINK_SCHEMA_VERSION_ID,
                        null,
                        change.stamp(),
                        change.base()))
            .toList();
    assertThat(BlockCodec.decode(BlockCodec.encode(links)))
        .usingRecursiveComparison()
        .isEqualTo(links);
  }

  @Test
  void concatenationKeepsTheOrderAndDropsOverlaps() {
    List<Change> changes = createChangesWithHolder(0);
    Segment joined =
        Iterables.getOnlyElement(
            Segment.concatenate(
                List.of(toSegment(changes.subList(0, 6)), toSegment(changes.subList(3, 9))),
                false));
    joined.validateBlock();
    assertThat(joined.decodeBlock()).usingRecursiveComparison().isEqualTo(changes);
  }

  @Test
  void transferWithABaseInAnotherChannelStartsASegment() {
    List<Change> changes = createChangesWithHolder(7);
    assertThat(
            Segment.concatenate(
                List.of(toSegment(changes.subList(0, 6)), toSegment(changes.subList(6, 9))), false))
        .extracting(Segment::rowCount)
        .containsExactly(6L, 3L);
  }

  private List<Change> createChangesWithHolder(int holderId) {
    return Samples.createChanges(random, 9).stream()
        .map(
            change ->
                new Change(
                    change.key(),
                    change.schemaVersionId(),
                    change.values(),
                    new Stamp(change.id(), 2, 0, holderId, 1),
                    new ChangeId(9L << 48, 1)))
        .toList();
  }

  @Test
  void segmentThatContradictsItsChangesIsRefused() {
    List<Change> changes = Samples.createChanges(random, 1);
    Segment valid = toSegment(changes);
    for (Segment segment :
        List.of(
            new Segment(
                valid.origin() + 1, valid.counters(), 1, valid.imageBytes(), valid.block(), null),
            new Segment(
                valid.origin(), CounterSet.EMPTY, 1, valid.imageBytes(), valid.block(), null),
            new Segment(
                valid.origin(), valid.counters(), 2, valid.imageBytes(), valid.block(), null),
            new Segment(valid.origin(), valid.counters(), 1, 0, valid.block(), null),
            toSegment(List.of(changes.get(0).withBase(changes.get(0).id()))))) {
      assertThatThrownBy(segment::validateBlock).isInstanceOf(MalformedDataException.class);
    }
  }

  private static Segment toSegment(List<Change> changes) {
    return Segment.ofChanges(Samples.ORIGIN, Segment.collectCounters(changes), changes);
  }
}

package org.rowship.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.FrameCompressor;
import org.rowship.core.shipping.FrameDecompressor;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.MarkerDigest;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.capture.OutboxRow;

/** Mutates valid encodings. The property rowship.fuzz.rounds lengthens the run. */
@Timeout(3600)
class DecoderFuzzTest {
  private static final int ROUND_COUNT = Integer.getInteger("rowship.fuzz.rounds", 20_000);
  private static final long MAX_CPU_NANOS = 2_000_000_000L;
  private static final com.sun.management.ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class);

  private static final byte[] FIRST_FRAME =
      MessageCodec.encode(createHello(new Random(0)), new Encoder()).toByteArray();

  private enum Target {
    FRAME(
        random -> {
          List<Message> messages = Samples.createMessages(random);
          return MessageCodec.encode(messages.get(random.nextInt(messages.size())), new Encoder())
              .toByteArray();
        },
        MessageCodec::decodeFrame),
    COMPRESSED_FRAME(
        random -> {
          List<Message> messages = Samples.createMessages(random);
          Message message = messages.get(random.nextInt(messages.size()));
          Encoder frame = new Encoder();
          while (frame.getSize() < 1000) {
            MessageCodec.encode(message, frame);
          }
          try (FrameCompressor compressor = new FrameCompressor()) {
            return compressor.compressFrame(frame.toByteArray());
          }
        },
        frame -> {
          try (FrameDecompressor decompressor = new FrameDecompressor()) {
            MessageCodec.decodeFrame(decompressor.decompressFrame(frame));
          }
        }),
    /** A frame in the middle of a stream has no header, and can refer to earlier frames. */
    SECOND_COMPRESSED_FRAME(
        random -> {
          try (FrameCompressor compressor = new FrameCompressor()) {
            compressor.compressFrame(FIRST_FRAME);
            return compressor.compressFrame(FRAME.generator.apply(random));
          }
        },
        frame -> {
          try (FrameCompressor compressor = new FrameCompressor();
              FrameDecompressor decompressor = new FrameDecompressor()) {
            decompressor.decompressFrame(compressor.compressFrame(FIRST_FRAME));
            MessageCodec.decodeFrame(decompressor.decompressFrame(frame));
          }
        }),
    BLOCK(
        random -> BlockCodec.encode(Samples.createChanges(random, random.nextInt(20))),
        BlockCodec::decode),
    UNCOMPRESSED_BLOCK(
        random -> uncompress(BlockCodec.encode(Samples.createChanges(random, random.nextInt(20)))),
        BlockCodec::decode),
    SEGMENT(
        random -> {
          Encoder output = new Encoder();
          Samples.createSegment(random).encode(output);
          return output.toByteArray();
        },
        bytes -> Segment.decode(new Decoder(bytes)).validateBlock()),
    HELLO_WITH_HISTORY(
        random -> MessageCodec.encode(createHello(random), new Encoder()).toByteArray(),
        MessageCodec::decodeFrame),
    OUTBOX_ROW(
        DecoderFuzzTest::createOutboxRow, bytes -> OutboxRow.decodeInsert(ByteBuffer.wrap(bytes))),
    MARK(random -> Samples.createMark(random).encode(), Mark::decode);

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    final Function<Random, byte[]> generator;

    @SuppressWarnings("ImmutableEnumChecker")
    final Consumer<byte[]> decoder;

    Target(Function<Random, byte[]> generator, Consumer<byte[]> decoder) {
      this.generator = generator;
      this.decoder = decoder;
    }
  }

  @ParameterizedTest
  @EnumSource
  void mutatedInputIsDecodedOrRefusedCheaply(Target target) {
    target.decoder.accept(target.generator.apply(new Random(0)));
    int refusedCount = 0;
    for (int seed = 0; seed < ROUND_COUNT; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      byte[] input = target.generator.apply(random);
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        input = mutateBytes(input, random);
      }
      refusedCount +=
          isRefused("seed " + seed, target.decoder, input, (1 << 20) + 200L * input.length) ? 1 : 0;
    }
    assertThat(refusedCount).isBetween(ROUND_COUNT / 10, ROUND_COUNT - 1);
  }

  /** Each null cell takes one byte that compresses away, and 12 bytes of heap. */
  @Test
  void blockOfMillionsOfNullCellsIsRefused() {
    List<Change> changes = new ArrayList<>();
    Change sample = Samples.createChanges(new Random(0), 1).get(0);
    byte[] nulls = Samples.createImage(new byte[1000][]);
    for (int index = 0; index < 10_000; index++) {
      changes.add(new Change(sample.key(), index / 1000, nulls, sample.stamp(), sample.base()));
    }
    assertThat(isRefused("null cells", BlockCodec::decode, BlockCodec.encode(changes), 40 << 20))
        .isTrue();
  }

  @Test
  void segmentWithAnOversizedBlockIsRefusedBeforeItIsDecompressed() {
    Change sample = Samples.createChanges(new Random(0), 1).get(0);
    List<Change> changes =
        List.of(
            new Change(
                sample.key(),
                1,
                Samples.createImage(new byte[30 << 20]),
                sample.stamp(),
                sample.base()));
    Message message =
        new Message.SegmentData(
            Segment.ofChanges(Samples.ORIGIN, Segment.collectCounters(changes), changes));
    assertThat(
            isRefused(
                "a large block",
                MessageCodec::decodeFrame,
                MessageCodec.encode(message, new Encoder()).toByteArray(),
                1 << 20))
        .isTrue();
  }

  private static Message createHello(Random random) {
    History history =
        new History(
            List.of(new History.Sample(new ChangeId(Samples.ORIGIN, 1), random.nextLong())),
            List.of(3),
            Samples.createVersionVector(random),
            Samples.createVersionVector(random),
            Map.of(3, new MarkerDigest(2, random.nextLong())));
    return new Message.Hello(Samples.ORIGIN, true, VersionVector.EMPTY, Map.of(), history);
  }

  /** Returns a pgoutput Insert message after its type. */
  private static byte[] createOutboxRow(Random random) {
    ByteBuffer message = ByteBuffer.allocate(1000).putInt(1).put((byte) 'N').putShort((short) 15);
    int[] lengths = {8, 8, 8, 8, 8, 4, 4, 8, 8, 4, 20, random.nextInt(100)};
    byte[] binaryFormat = {'b'};
    putRandomColumns(message, random, binaryFormat, lengths);
    putRandomColumns(message, random, binaryFormat, 8, 8, 0);
    // The headers of an array with one element, and of that record.
    for (int number : new int[] {1, 0, 0, 1, 1, 0, lengths.length}) {
      message.putInt(number);
    }
    putRandomColumns(message, random, new byte[Integer.BYTES], lengths);
    return Arrays.copyOf(message.array(), message.position());
  }

  private static void putRandomColumns(
      ByteBuffer message, Random random, byte[] prefix, int... lengths) {
    for (int length : lengths) {
      byte[] column = new byte[length];
      random.nextBytes(column);
      message.put(prefix).putInt(length).put(column);
    }
  }

  private static boolean isRefused(
      String name, Consumer<byte[]> decoder, byte[] input, long maxAllocatedBytes) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    boolean isRefused = false;
    try {
      decoder.accept(input);
    } catch (MalformedDataException e) {
      isRefused = true;
    } catch (RuntimeException e) {
      throw new AssertionError(name + " threw " + e, e);
    }
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
        .as("bytes allocated for " + name)
        .isLessThan(maxAllocatedBytes);
    assertThat(THREADS.getCurrentThreadCpuTime() - startNanos)
        .as("CPU time of " + name)
        .isLessThan(MAX_CPU_NANOS);
    return isRefused;
  }

  /** Truncates, or replaces a short range by random bytes or by an integer near a power of two. */
  private static byte[] mutateBytes(byte[] input, Random random) {
    int start =
        random.nextInt(1 + (random.nextBoolean() ? input.length : Math.min(input.length, 16)));
    Encoder output = new Encoder().writeRaw(input, 0, start);
    switch (random.nextInt(8)) {
      case 0 -> {
        return output.toByteArray();
      }
      case 1, 2, 3 -> output.writeUnsigned((1L << random.nextInt(64)) - random.nextInt(3));
      default -> output.writeRaw(new byte[] {(byte) random.nextInt()}, 0, 1);
    }
    int end = Math.min(input.length, start + random.nextInt(4));
    return output.writeRaw(input, end, input.length - end).toByteArray();
  }

  /** Returns the same block without compression, so that mutations reach the inner decoders. */
  private static byte[] uncompress(byte[] block) {
    Decoder input = new Decoder(block);
    int size = input.readInt("a block size", Integer.MAX_VALUE);
    if (size == 0) {
      return block;
    }
    byte[] plain = Zstd.decompress(Arrays.copyOfRange(block, input.skip(0), block.length), size);
    return new Encoder().writeUnsigned(0).writeRaw(plain, 0, size).toByteArray();
  }
}

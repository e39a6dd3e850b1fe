package org.rowship.core;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.rowship.core.change.Change;
import org.rowship.core.change.ChangeKind;
import org.rowship.core.change.RowImage;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.FilteredSample;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.Marker;
import org.rowship.core.shipping.Message;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.WireType;

/** Random values of the core types. */
public final class Samples {
  public static final long ORIGIN = (3L << 48) + 77;

  private Samples() {}

  public static CounterSet createCounters(Random random) {
    return CounterSet.of(random.longs(random.nextInt(40), 1, 60).toArray());
  }

  public static VersionVector createVersionVector(Random random) {
    VersionVector.Builder builder = new VersionVector.Builder();
    for (int count = random.nextInt(5); count > 0; count--) {
      builder.add(((1L + random.nextInt(3)) << 48) + random.nextInt(2), createCounters(random));
    }
    return builder.build();
  }

  /** Returns a row image of bytea columns. */
  public static byte[] createImage(byte[]... values) {
    ByteBuffer image =
        ByteBuffer.allocate(
            4
                + Arrays.stream(values)
                    .mapToInt(value -> 8 + (value == null ? 0 : value.length))
                    .sum());
    image.putInt(values.length);
    for (byte[] value : values) {
      image
          .putInt(17)
          .putInt(value == null ? -1 : value.length)
          .put(value == null ? new byte[0] : value);
    }
    return image.array();
  }

  /**
   * Returns changes of {@link #ORIGIN} in three schema versions, with deletes, nulls and extreme
   * numbers.
   */
  public static List<Change> createChanges(Random random, int count) {
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int schemaVersionId = random.nextInt(3);
      byte[][] values = new byte[schemaVersionId * 2][];
      Arrays.setAll(
          values,
          column -> random.nextInt(5) == 0 ? null : createBytes(random, column % 2 == 0 ? 16 : 60));
      changes.add(
          new Change(
              new RowKey(Integer.MAX_VALUE - schemaVersionId, createImage(createBytes(random, 8))),
              schemaVersionId,
              random.nextInt(4) == 0 ? null : createImage(values),
              new Stamp(
                  new ChangeId(ORIGIN, 1 + random.nextLong(1L << 62)),
                  random.nextLong(Long.MAX_VALUE),
                  random.nextLong(),
                  random.nextInt(4096),
                  random.nextInt(9)),
              random.nextBoolean()
                  ? ChangeId.NONE
                  : new ChangeId(random.nextLong(1L << 60), random.nextLong(1L << 62)),
              createKind(random),
              index % 3 == 2 ? -index : index % 4));
    }
    return changes;
  }

  private static ChangeKind createKind(Random random) {
    return switch (random.nextInt(16)) {
      case 0 -> ChangeKind.EDIT;
      case 1 -> ChangeKind.ofKeyChange("[%s, \"é\"]".formatted(random.nextLong()));
      default -> ChangeKind.UNSPECIFIED;
    };
  }

  public static Segment createSegment(Random random) {
    List<Change> changes = createChanges(random, random.nextInt(12));
    return Segment.ofChanges(ORIGIN, Segment.collectCounters(changes), changes);
  }

  public static Mark createMark(Random random) {
    return new Mark(
        Map.of(
            1 + random.nextInt(4095),
            new ChannelPosition(random.nextLong(1L << 62), random.nextInt(99), random.nextInt(99))),
        createVersionVector(random));
  }

  /** Returns closed incarnations of 40 offices. Every fourth has the gap of a crash. */
  public static VersionVector createIncarnations(Random random, int count) {
    VersionVector.Builder builder = new VersionVector.Builder();
    for (int index = 0; index < count; index++) {
      long origin = (1L + index % 40) << 48 | random.nextLong() >>> 16;
      long max = random.nextLong(100, 20_000_000_000L);
      builder.add(
          origin,
          CounterSet.ofRange(1, max)
              .subtract(CounterSet.ofRange(max - 9, random.nextInt(4) == 0 ? max - 7 : 0)));
    }
    return builder.build();
  }

  /**
   * Returns a key with an integer column for each number, and a text column for each other value.
   */
  public static RowKey createKey(int tableId, Object... values) {
    byte[] image =
        createImage(
            Arrays.stream(values)
                .map(
                    value ->
                        value instanceof Number number
                            ? Longs.toByteArray(number.longValue())
                            : value.toString().getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new));
    int offset = RowImage.FIRST_COLUMN_OFFSET;
    for (Object value : values) {
      if (value instanceof Number) {
        RowImage.setColumnHeader(image, offset, WireType.INT8.getOid(), Long.BYTES);
      }
      offset = RowImage.getNextOffset(image, offset);
    }
    return new RowKey(tableId, image);
  }

  /** Returns one message of each type. */
  public static List<Message> createMessages(Random random) {
    ChunkedPayload chunkedPayload =
        new ChunkedPayload(random.nextLong(), random.nextInt(99), random.nextInt(99));
    SnapshotHeader header =
        new SnapshotHeader(
            createVersionVector(random),
            createVersionVector(random),
            9,
            7,
            chunkedPayload,
            random.nextBoolean());
    Subscription subscription = Subscription.of(List.of("10", "Žalec"));
    return List.of(
        new Message.Hello(ORIGIN, true, createVersionVector(random), Map.of(random.nextLong(), 3)),
        new Message.Markers(
            List.of(
                new Marker(
                    ORIGIN,
                    random.nextBoolean(),
                    createVersionVector(random),
                    List.of(new History.Sample(new ChangeId(ORIGIN, 2), random.nextLong())),
                    createVersionVector(random))),
            List.of(ORIGIN),
            random.nextBoolean()),
        new Message.ChangedOrigins(List.of(ORIGIN, random.nextLong())),
        new Message.ShortHello(
            new Message.Hello(ORIGIN, false, createVersionVector(random), Map.of()),
            createVersionVector(random).getDigest()),
        new Message.Acknowledgement(random.nextLong(Long.MAX_VALUE), random.nextInt(1_000_000)),
        new Message.Acknowledgement(7, 0, /* isLogged= */ false),
        new Message.Progress(
            false,
            true,
            createVersionVector(random),
            createVersionVector(random),
            random.nextBoolean() ? createVersionVector(random) : null),
        new Message.SegmentData(createSegment(random)),
        new Message.Hello(ORIGIN, true, createVersionVector(random), Map.of())
            .withSubscription(subscription),
        new Message.ShortHello(
            new Message.Hello(ORIGIN, true, VersionVector.EMPTY, Map.of())
                .withSubscription(subscription),
            VersionVector.EMPTY.getDigest()),
        new Message.SegmentData(
            new Segment(
                ORIGIN,
                CounterSet.of(7),
                0,
                0,
                new byte[0],
                null,
                DependencyVector.EMPTY,
                List.of(new FilteredSample(7, random.nextLong())))),
        new Message.SnapshotStart(
            new SnapshotHeader(
                VersionVector.EMPTY, header.covered(), 9, 7, chunkedPayload, true, subscription)),
        new Message.SegmentData(
            new Segment(ORIGIN, createCounters(random), 5, 500, new byte[0], chunkedPayload)),
        new Message.Chunk(random.nextLong(), random.nextInt(99), createBytes(random, 50)),
        new Message.DeltaBatch(createBytes(random, 50)),
        new Message.PayloadBlock(
            random.nextLong(),
            random.nextInt(99),
            2,
            new Message.DeltaBatch(createBytes(random, 50))),
        new Message.RowRequest(random.nextInt(999), List.of(0, 1, 2 + random.nextInt(999))),
        new Message.RowReply(createBytes(random, 50)),
        new Message.BatchPreference(true),
        new Message.ColumnMismatch(random.nextInt(), random.nextLong()),
        new Message.SnapshotOffer(createVersionVector(random)),
        new Message.SnapshotRequest(createVersionVector(random)),
        new Message.SnapshotStart(header),
        new Message.SnapshotGrowth(header),
        new Message.Routed(1, 4095, 2, "Čakovec", createBytes(random, 50)));
  }

  private static byte[] createBytes(Random random, int maxLength) {
    byte[] bytes = new byte[random.nextInt(maxLength + 1)];
    random.nextBytes(bytes);
    return bytes;
  }
}

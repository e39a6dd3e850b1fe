package org.rowship.core;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.LanePosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Parcel;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.StateEstimate;
import org.rowship.core.segment.StateHeader;
import org.rowship.core.shipping.Message;

/** Random values of the core types. */
public final class Samples {
  public static final long ORIGIN = (3L << 48) + 77;

  private Samples() {}

  public static CounterSet createCounters(Random random) {
    return CounterSet.of(random.longs(random.nextInt(40), 1, 60).toArray());
  }

  public static Knowledge createKnowledge(Random random) {
    Knowledge.Builder builder = new Knowledge.Builder();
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
   * Returns changes of {@link #ORIGIN} in three shapes, with deletes, nulls and extreme numbers.
   */
  public static List<Change> createChanges(Random random, int count) {
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int shapeId = random.nextInt(3);
      byte[][] values = new byte[shapeId * 2][];
      Arrays.setAll(
          values,
          column -> random.nextInt(5) == 0 ? null : createBytes(random, column % 2 == 0 ? 16 : 60));
      changes.add(
          new Change(
              new RowKey(Integer.MAX_VALUE - shapeId, createImage(createBytes(random, 8))),
              shapeId,
              random.nextInt(4) == 0 ? null : createImage(values),
              new Stamp(
                  new ChangeId(ORIGIN, 1 + random.nextLong(1L << 62)),
                  random.nextLong(Long.MAX_VALUE),
                  random.nextLong(),
                  random.nextInt(4096),
                  random.nextInt(9)),
              random.nextBoolean()
                  ? ChangeId.NONE
                  : new ChangeId(random.nextLong(1L << 60), random.nextLong(1L << 62))));
    }
    return changes;
  }

  public static Segment createSegment(Random random) {
    List<Change> changes = createChanges(random, random.nextInt(12));
    return Segment.ofChanges(ORIGIN, Segment.collectCounters(changes), changes);
  }

  public static Mark createMark(Random random) {
    return new Mark(
        Map.of(
            1 + random.nextInt(4095),
            new LanePosition(random.nextLong(1L << 62), random.nextInt(99), random.nextInt(99))),
        createKnowledge(random));
  }

  /** Returns closed incarnations of 40 offices. Every fourth has the gap of a crash. */
  public static Knowledge createIncarnations(Random random, int count) {
    Knowledge.Builder builder = new Knowledge.Builder();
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

  /** Returns one message of each type. */
  public static List<Message> createMessages(Random random) {
    Parcel parcel = new Parcel(random.nextLong(), random.nextInt(99), random.nextInt(99));
    StateHeader header =
        new StateHeader(
            createKnowledge(random),
            createKnowledge(random),
            new StateEstimate(9, 3, createChanges(random, random.nextInt(3))),
            7,
            parcel,
            random.nextBoolean());
    return List.of(
        new Message.Hello(
            ORIGIN, true, false, createKnowledge(random), Map.of(random.nextLong(), 3)),
        new Message.ChangedOrigins(List.of(ORIGIN, random.nextLong())),
        new Message.ShortHello(
            new Message.Hello(ORIGIN, false, true, createKnowledge(random), Map.of()),
            createKnowledge(random).getDigest()),
        new Message.Acknowledgement(random.nextLong(Long.MAX_VALUE), random.nextInt(1_000_000)),
        new Message.Progress(
            false,
            true,
            createKnowledge(random),
            createKnowledge(random),
            random.nextBoolean() ? createKnowledge(random) : null),
        new Message.SegmentData(createSegment(random)),
        new Message.SegmentData(
            new Segment(ORIGIN, createCounters(random), 5, 500, new byte[0], parcel)),
        new Message.Part(random.nextLong(), random.nextInt(99), createBytes(random, 50)),
        new Message.StateOffer(createKnowledge(random)),
        new Message.StateRequest(createKnowledge(random)),
        new Message.StateStart(header),
        new Message.StateGrowth(header),
        new Message.Routed(1, 4095, 2, "Čakovec", createBytes(random, 50)));
  }

  private static byte[] createBytes(Random random, int maxLength) {
    byte[] bytes = new byte[random.nextInt(maxLength + 1)];
    random.nextBytes(bytes);
    return bytes;
  }
}

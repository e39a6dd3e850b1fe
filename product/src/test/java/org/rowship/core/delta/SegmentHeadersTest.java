package org.rowship.core.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.FilteredSample;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.FrameCompressor;
import org.rowship.core.topology.Office;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.DependencyVector;

class SegmentHeadersTest {
  private static final int HUB_COUNT = 6;

  /** That of 3,000 edits/s in rounds of 32 ms. */
  private static final int ROUND_EDIT_COUNT = 96;

  private final Random random = new Random(1);
  private final SegmentHeaders writer = new SegmentHeaders();
  private final SegmentHeaders reader = new SegmentHeaders();
  private final Change sample = Samples.createChanges(random, 1).get(0);

  @Test
  void headersOfAnyShapeArriveUnchanged() {
    for (int round = 0; round < 500; round++) {
      transferHeaders(createRandomSegments());
    }
  }

  @ParameterizedTest
  @CsvSource({"40, false, 0.3", "250, false, 0.3", "40, true, 1.5", "250, true, 3", "400, true, 4"})
  void liveHeadersTakeFewBytesAnEdit(int officeCount, boolean hasVectors, double maxBytes) {
    assertThat(measureBytesPerEdit(officeCount, hasVectors, this::transferHeaders))
        .isLessThan(maxBytes);
  }

  @ParameterizedTest
  @CsvSource({"40, 12", "250, 65", "400, 85"})
  void frameCompressionRemovesMostOfTheVectorsOnAFastLink(int officeCount, double maxBytes) {
    try (FrameCompressor compressor = new FrameCompressor()) {
      ToIntFunction<List<Segment>> encoder =
          segments ->
              Lists.partition(segments, 4000 / officeCount).stream()
                  .mapToInt(frame -> compressor.compressFrame(encodePlainly(frame)).length)
                  .sum();
      assertThat(measureBytesPerEdit(officeCount, true, encoder)).isLessThan(maxBytes);
    }
  }

  @Test
  void headersForOtherChangesAreRefused() {
    Segment segment = createSegment(1, CounterSet.ofRange(1, 2), CounterSet.ofRange(1, 2));
    byte[] bytes = writeHeaders(writer, List.of(segment));
    for (int changeCount : new int[] {1, 3}) {
      CounterSet counters = CounterSet.ofRange(1, changeCount);
      List<Change> changes = createSegment(1, counters, counters).decodeBlock();
      assertThatThrownBy(() -> new SegmentHeaders().read(changes, new Decoder(bytes)))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void corruptHeadersAreReadOrRefusedAsMalformed() {
    for (int round = 0; round < 3000; round++) {
      List<Segment> segments = createRandomSegments();
      byte[] bytes = writeHeaders(new SegmentHeaders(), segments);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      Throwable failure =
          catchThrowable(
              () -> new SegmentHeaders().read(collectChanges(segments), new Decoder(bytes)));
      if (failure != null) {
        assertThat(failure).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  /** Each depot has applied an earlier round of its hub, which is ahead in its own subtree. */
  private double measureBytesPerEdit(
      int officeCount, boolean hasVectors, ToIntFunction<List<Segment>> encoder) {
    List<long[]> rounds = new ArrayList<>();
    long[] counts = random.longs(officeCount, 100_000, 1_000_000).toArray();
    long byteCount = 0;
    int roundCount = 300;
    for (int round = -4; round < roundCount; round++) {
      long[] previous = counts.clone();
      random.ints(ROUND_EDIT_COUNT, 0, officeCount).forEach(index -> counts[index]++);
      rounds.add(0, counts.clone());
      List<Segment> segments = new ArrayList<>();
      for (int index = 0; round >= 0 && index < officeCount; index++) {
        CounterSet counters = CounterSet.ofRange(previous[index] + 1, counts[index]);
        if (!counters.isEmpty()) {
          segments.add(
              createSegment(index + 1, counters, counters)
                  .withDependencyVector(
                      hasVectors ? createLiveVector(index, rounds) : DependencyVector.EMPTY));
        }
      }
      byteCount += encoder.applyAsInt(segments);
    }
    return (double) byteCount / roundCount / ROUND_EDIT_COUNT;
  }

  private DependencyVector createLiveVector(int ownIndex, List<long[]> rounds) {
    int age = 1 + random.nextInt(2);
    Map<Integer, Long> counts = new HashMap<>();
    for (int index = 0; index < rounds.get(0).length; index++) {
      boolean hasSameHub = index % HUB_COUNT == ownIndex % HUB_COUNT;
      counts.put(index + 1, rounds.get(hasSameHub ? age : age + 1)[index]);
    }
    counts.remove(ownIndex + 1);
    return DependencyVector.of(counts);
  }

  private List<Segment> createRandomSegments() {
    List<Segment> segments = new ArrayList<>();
    for (int count = random.nextInt(5); count > 0; count--) {
      CounterSet changed = CounterSet.of(random.longs(random.nextInt(4), 1, 1000).toArray());
      int gapCount = new int[] {0, 0, 2, 300}[random.nextInt(4)];
      long maxGap = random.nextBoolean() ? 1000 : Long.MAX_VALUE;
      CounterSet gaps = CounterSet.of(random.longs(gapCount, 1, maxGap).toArray());
      Map<Integer, Long> counts = new HashMap<>();
      for (int entry = random.nextInt(6); entry > 0; entry--) {
        counts.put(
            random.nextInt(20) == 0 ? random.nextInt(Office.MAX_ID + 1) : random.nextInt(5),
            random.nextInt(20) == 0 ? Long.MAX_VALUE : random.nextInt(4));
      }
      segments.add(
          createSegment(1 + random.nextInt(5), changed.union(gaps), changed)
              .withDependencyVector(DependencyVector.of(counts))
              .withFilteredSamples(
                  random.nextInt(5) == 0 ? List.of(new FilteredSample(3, 4)) : List.of()));
    }
    return segments;
  }

  private Segment createSegment(int officeId, CounterSet counters, CounterSet changed) {
    long origin = (long) officeId << ChangeId.INCARNATION_BITS | 0x1234_5678L * officeId;
    return Segment.ofChanges(
        origin,
        counters,
        changed
            .streamCounters()
            .mapToObj(
                counter -> sample.withStamp(new Stamp(new ChangeId(origin, counter), 1, 0, 0, 0)))
            .toList());
  }

  /** Returns the size of the encoding. */
  private int transferHeaders(List<Segment> segments) {
    byte[] bytes = writeHeaders(writer, segments);
    Decoder input = new Decoder(bytes);
    assertThat(encodePlainly(reader.read(collectChanges(segments), input)))
        .isEqualTo(encodePlainly(segments));
    assertThat(input.hasRemaining()).isFalse();
    return bytes.length;
  }

  private static byte[] writeHeaders(SegmentHeaders codec, List<Segment> segments) {
    Encoder output = new Encoder();
    codec.write(segments, collectChanges(segments), output);
    return output.toByteArray();
  }

  private static byte[] encodePlainly(List<Segment> segments) {
    Encoder output = new Encoder();
    segments.forEach(segment -> segment.withBlock(new byte[0], 0).encode(output));
    return output.toByteArray();
  }

  private static List<Change> collectChanges(List<Segment> segments) {
    return segments.stream().flatMap(segment -> segment.decodeBlock().stream()).toList();
  }
}

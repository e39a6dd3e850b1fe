package org.rowship.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;

class CodecTest {
  private final Random random = new Random(1);

  @Test
  void blocksRoundTrip() {
    for (int count : new int[] {0, 1, 2, 3, 10, 100, 500}) {
      List<Change> changes = Samples.createChanges(random, count);
      assertThat(BlockCodec.decode(BlockCodec.encode(changes)))
          .usingRecursiveComparison()
          .isEqualTo(changes);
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
  void similarMessagesOfAFrameAreCompressedTogether() {
    List<Message> messages =
        Collections.nCopies(
            20, new Message.Routed(1, 2, 0, "a topic that each message repeats", new byte[0]));
    Encoder plain = new Encoder();
    messages.forEach(message -> MessageCodec.encode(message, plain));
    byte[] frame = MessageCodec.encodeFrame(plain);
    assertThat(frame).hasSizeLessThan(plain.getSize() / 4);
    assertThat(MessageCodec.decodeFrame(frame)).usingRecursiveComparison().isEqualTo(messages);
  }

  @Test
  void messagesAndMarksRoundTrip() {
    for (int round = 0; round < 50; round++) {
      List<Message> messages = Samples.createMessages(random);
      Encoder frame = new Encoder();
      messages.forEach(message -> MessageCodec.encode(message, frame));
      assertThat(MessageCodec.decodeFrame(MessageCodec.encodeFrame(frame)))
          .usingRecursiveComparison()
          .isEqualTo(messages);
      Mark mark = Samples.createMark(random);
      assertThat(Mark.decode(mark.encode())).isEqualTo(mark);
    }
  }

  @Test
  void concatenationKeepsTheOrderAndDropsOverlaps() {
    List<Change> changes = Samples.createChanges(random, 9);
    Segment joined =
        Iterables.getOnlyElement(
            Segment.concatenate(
                List.of(toSegment(changes.subList(0, 6)), toSegment(changes.subList(3, 9)))));
    joined.validateBlock();
    assertThat(joined.decodeBlock()).usingRecursiveComparison().isEqualTo(changes);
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

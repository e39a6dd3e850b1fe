package org.rowship.core.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.rowship.core.Samples;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.version.VersionVector;

class HelloExchangeTest {
  private final Random random = new Random(1);

  @Test
  void helloOmitsSharedIncarnations() {
    VersionVector shared = Samples.createIncarnations(random, 20_000);
    VersionVector first = shared.union(Samples.createIncarnations(random, 40));
    VersionVector second = shared.union(Samples.createIncarnations(random, 40));
    assertThat(exchangeHellos(first, shared, second, shared)).isLessThan(3000);
  }

  /** Restores leave any combination of version vectors and marks. */
  @Test
  void eachSideGetsTheWholeHelloWhateverTheMarksSay() {
    VersionVector old = Samples.createIncarnations(random, 600);
    VersionVector recent = old.union(Samples.createIncarnations(random, 20));
    List<VersionVector> versions =
        List.of(
            VersionVector.EMPTY,
            old,
            recent,
            recent.union(Samples.createVersionVector(random)),
            old.subtract(old.limitOrigins(1)));
    for (VersionVector first : versions) {
      for (VersionVector firstMarked : versions) {
        for (VersionVector second : versions) {
          versions.forEach(
              secondMarked -> exchangeHellos(first, firstMarked, second, secondMarked));
        }
      }
    }
  }

  @Test
  void shortHelloBeforeTheChangedOriginsIsRefused() {
    VersionVector logged = Samples.createIncarnations(random, 600);
    End end = new End(logged, logged);
    assertThatThrownBy(
            () ->
                end.exchange.receiveMessage(new Message.ShortHello(end.hello, logged.getDigest())))
        .isInstanceOf(MalformedDataException.class);
  }

  /** Checks that each side receives the other's hello exactly once, and returns the bytes sent. */
  private static int exchangeHellos(
      VersionVector first,
      VersionVector firstMarked,
      VersionVector second,
      VersionVector secondMarked) {
    List<End> ends = List.of(new End(first, firstMarked), new End(second, secondMarked));
    int byteCount = 0;
    for (int index = 0; ends.stream().anyMatch(end -> !end.sent.isEmpty()); index = 1 - index) {
      End receiver = ends.get(1 - index);
      byte[] frame = ends.get(index).sent.poll();
      if (frame != null) {
        byteCount += frame.length;
        assertThat(receiver.received).isNull();
        receiver.received =
            receiver.exchange.receiveMessage(MessageCodec.decodeFrame(frame).get(0));
      }
    }
    assertThat(ends.get(0).received.logged().asMap()).isEqualTo(second.asMap());
    assertThat(ends.get(1).received.logged().asMap()).isEqualTo(first.asMap());
    return byteCount;
  }

  private static final class End {
    final Deque<byte[]> sent = new ArrayDeque<>();
    final Message.Hello hello;
    final HelloExchange exchange;
    Message.Hello received;

    End(VersionVector logged, VersionVector marked) {
      hello = new Message.Hello(Samples.ORIGIN, true, logged, Map.of());
      exchange =
          new HelloExchange(
              hello,
              marked,
              HelloExchange.MIN_OMITTED_ORIGIN_COUNT,
              message -> sent.add(MessageCodec.encode(message, new Encoder()).toByteArray()));
    }
  }
}

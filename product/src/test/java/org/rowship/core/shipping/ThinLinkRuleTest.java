package org.rowship.core.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends backlogs and live changes over a modelled link, in steps of 1 ms. */
class ThinLinkRuleTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int FRAME_BYTES = 16 << 10;
  private static final int BACKLOG = -1;

  /** The bytes of whole rows for each byte with the encodings. */
  private static final int ENCODING_RATIO = 4;

  private record Acknowledgement(long frameCount, long arrivalNanos, long handlingNanos) {}

  private final SendWindow window = new SendWindow();
  private final ThinLinkRule rule = window.getThinLinkRule();
  private final Deque<Acknowledgement> acknowledgements = new ArrayDeque<>();
  private final Random random = new Random(1);
  private double mbitPerSecond;
  private int roundTripMillis = 20;

  /** How much a traffic shaper passes at once after an idle time. */
  private int burstBytes;

  /** The peer's time for a frame without the encodings, and with them. */
  private long handlingNanos;

  private long thinHandlingNanos;

  /** The mean lengths of the pauses of the peer's host, and of the times between them. */
  private int pauseMillis;

  private int runMillis;

  private long nowNanos;
  private long linkFreeAtNanos;
  private long peerFreeAtNanos;
  private long pauseStartNanos;
  private long pauseEndNanos;
  private int switchCount;
  private int thinMillis;

  @ParameterizedTest
  @CsvSource({"0.1, 600, 12000", "1, 600, 6000", "2, 300, 3000", "10, 16, 900", "25, 2, 900"})
  void backlogRevealsThinLinkAndItsSpeed(double speed, int roundTrip, int millis) {
    mbitPerSecond = speed;
    roundTripMillis = roundTrip;
    runLink(BACKLOG, millis);
    assertThat(rule.isThin()).isTrue();

    runLink(BACKLOG, 120_000);
    assertThat(switchCount).isEqualTo(1);
    assertThat(rule.getBytesPerSecond() * 8e-6).isCloseTo(speed, withinPercentage(10));
  }

  @ParameterizedTest
  @CsvSource({"50, 20, 0", "100, 300, 0", "1000, 1, 0", "100, 20, 30"})
  void fastLinkIsNeverThinWhateverItsRoundTripAndPeer(
      double speed, int roundTrip, int handlingMillis) {
    mbitPerSecond = speed;
    roundTripMillis = roundTrip;
    handlingNanos = handlingMillis * MILLISECOND;
    runLink(BACKLOG, 30_000);
    assertThat(switchCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"10, 10", "20, 5", "50, 20", "50, 100", "200, 50", "200, 400", "1000, 300"})
  void fastLinkToAHostThatPausesIsNeverThin(int pause, int run) {
    mbitPerSecond = 1000;
    pauseMillis = pause;
    runMillis = run;
    handlingNanos = 2 * MILLISECOND;
    runLink(330, 120_000);
    runLink(BACKLOG, 120_000);
    assertThat(switchCount).isZero();
  }

  @Test
  void thinLinkToAHostThatPausesIsThin() {
    mbitPerSecond = 10;
    pauseMillis = 15;
    runMillis = 50;
    runLink(BACKLOG, 60_000);
    assertThat(thinMillis).isGreaterThan(57_000);
  }

  @Test
  void encodingsEndWhenThePeerDecodesFewerRowsThanWholeRowsWouldDeliver() {
    mbitPerSecond = 20;
    runLink(BACKLOG, 3_000);
    thinHandlingNanos = 100 * MILLISECOND;
    thinMillis = 0;
    runLink(BACKLOG, 120_000);
    assertThat(thinMillis).isLessThan(30_000);
  }

  @Test
  void stallIsNotSaturation() {
    mbitPerSecond = 100;
    runLink(240, 5_000);
    linkFreeAtNanos = nowNanos + 4_000 * MILLISECOND;
    runLink(240, 10_000);
    assertThat(switchCount).isZero();
  }

  @Test
  void linkStaysThinWhileWholeRowsWouldSaturateIt() {
    mbitPerSecond = 2;
    roundTripMillis = 300;
    runLink(150, 10_000);
    assertThat(rule.isThin()).isFalse();

    runLink(300, 300_000);
    assertThat(switchCount).isEqualTo(1);
    assertThat(rule.isSaturated()).isFalse();

    runLink(1200, 5_000);
    assertThat(rule.isSaturated()).isTrue();

    runLink(50, 30_000);
    assertThat(rule.isThin()).isFalse();
  }

  @Test
  void shapedLinkThatPassesBurstsIsThinNearlyAlways() {
    mbitPerSecond = 2;
    burstBytes = 32 << 10;
    runLink(400, 600_000);
    assertThat(thinMillis).isGreaterThan(560_000);
  }

  /** The encodings leave the link partly idle, so its bucket refills and proves a false speed. */
  @ParameterizedTest
  @ValueSource(ints = {32 << 10, 128 << 10, 512 << 10})
  void shapedLinkToASlowDecoderGetsWholeRowsOnlyBriefly(int bucketBytes) {
    mbitPerSecond = 10;
    burstBytes = bucketBytes;
    thinHandlingNanos = 25 * MILLISECOND;
    while (!rule.isThin() && nowNanos < 10_000 * MILLISECOND) {
      runLink(BACKLOG, 100);
    }
    thinMillis = 0;
    runLink(BACKLOG, 60_000);
    assertThat(thinMillis).isGreaterThan(57_000);
  }

  @Test
  void linkThatBecomesFastIsNoLongerThin() {
    mbitPerSecond = 10;
    runLink(BACKLOG, 5_000);
    mbitPerSecond = 100;
    runLink(BACKLOG, 2_000);
    assertThat(switchCount).isEqualTo(2);
  }

  @Test
  void fastLinkWhoseRoundTripGrowsIsNotThinForLong() {
    mbitPerSecond = 100;
    runLink(330, 10_000);
    roundTripMillis = 200;
    runLink(330, 120_000);
    assertThat(thinMillis).isLessThan(30_000);
  }

  /** Offers whole rows of {@code bytesPerMillisecond} every 16 ms, or else an endless backlog. */
  private void runLink(int bytesPerMillisecond, int millis) {
    if (window.getSentFrameCount() == 0) {
      sendFrame(100);
    }
    for (int step = 0; step < millis; step++, nowNanos += MILLISECOND) {
      boolean wasThin = rule.isThin();
      while (!acknowledgements.isEmpty() && acknowledgements.element().arrivalNanos <= nowNanos) {
        Acknowledgement next = acknowledgements.remove();
        // Small frames share an acknowledgement.
        if (bytesPerMillisecond == BACKLOG || next.frameCount % 2 == 1) {
          window.recordAcknowledgement(
              next.frameCount, next.handlingNanos + nowNanos - next.arrivalNanos, nowNanos);
        }
      }
      switchCount += wasThin == rule.isThin() ? 0 : 1;
      thinMillis += rule.isThin() ? 1 : 0;
      while (bytesPerMillisecond == BACKLOG && window.hasRoomForBacklog()) {
        sendFrame(FRAME_BYTES);
      }
      if (bytesPerMillisecond != BACKLOG && step % 16 == 0) {
        sendFrame(16 * bytesPerMillisecond / (rule.isThin() ? ENCODING_RATIO : 1));
      }
    }
  }

  private void sendFrame(int byteCount) {
    window.recordSend(byteCount, (long) byteCount * (rule.isThin() ? ENCODING_RATIO : 1), nowNanos);
    double nanosPerByte = 8e3 / mbitPerSecond;
    linkFreeAtNanos =
        Math.max(linkFreeAtNanos, nowNanos - (long) (burstBytes * nanosPerByte))
            + (long) (byteCount * nanosPerByte);
    long readAtNanos = skipPause(Math.max(nowNanos, linkFreeAtNanos));
    peerFreeAtNanos =
        Math.max(peerFreeAtNanos, readAtNanos)
            + (rule.isThin() ? thinHandlingNanos : handlingNanos);
    long jitterNanos = random.nextInt(300_000);
    acknowledgements.add(
        new Acknowledgement(
            window.getSentFrameCount(),
            peerFreeAtNanos + roundTripMillis * MILLISECOND + jitterNanos,
            peerFreeAtNanos - readAtNanos));
  }

  /** Returns when the peer's host next runs, for times that do not decrease. */
  private long skipPause(long nanos) {
    while (pauseMillis > 0 && pauseEndNanos <= nanos) {
      pauseStartNanos = pauseEndNanos + (long) (random.nextExponential() * runMillis * MILLISECOND);
      pauseEndNanos =
          pauseStartNanos + (long) (random.nextExponential() * pauseMillis * MILLISECOND);
    }
    return nanos >= pauseStartNanos ? Math.max(nanos, pauseEndNanos) : nanos;
  }
}

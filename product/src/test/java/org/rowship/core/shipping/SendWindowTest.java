package org.rowship.core.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.codec.MalformedDataException;

/** Drives the window with an endless backlog over a modelled link. */
class SendWindowTest {
  private static final int FRAME_BYTES = 16 << 10;
  private static final long SECOND = 1_000_000_000L;

  private final SendWindow window = new SendWindow();
  private final Deque<Acknowledgement> acknowledgements = new ArrayDeque<>();
  private long nowNanos;
  private long linkFreeAtNanos;
  private long handlingNanos;

  private record Acknowledgement(long arrivalNanos, long handlingNanos) {}

  private record Result(double utilization, double meanQueueSeconds) {}

  @ParameterizedTest
  @CsvSource({"0.05, 600", "1, 20", "10, 100", "100, 1", "100, 200", "1000, 10"})
  void backlogFillsTheLinkWithAShortQueue(double mbitPerSecond, int roundTripMillis) {
    runLink(mbitPerSecond, roundTripMillis, 30);
    Result result = runLink(mbitPerSecond, roundTripMillis, 60);
    assertThat(result.utilization()).isGreaterThan(0.85);
    assertThat(result.meanQueueSeconds())
        .isLessThan(
            0.05 + 0.4 * roundTripMillis / 1e3 + 3 * FRAME_BYTES * 8 / (mbitPerSecond * 1e6));
  }

  @Test
  void peerThatBecomesBusyDoesNotCloseTheWindow() {
    runLink(100, 20, 1);
    handlingNanos = 60_000_000;
    assertThat(runLink(100, 20, 2).utilization()).isGreaterThan(0.85);
  }

  @Test
  void windowFollowsALinkThatChanges() {
    runLink(100, 2, 10);
    runLink(10, 300, 30);
    assertThat(runLink(10, 300, 30).utilization()).isGreaterThan(0.85);
    runLink(1, 20, 30);
    assertThat(runLink(1, 20, 30).meanQueueSeconds()).isLessThan(0.5);
  }

  @Test
  void liveTrafficDoesNotStarveABacklogWhileTheRoundTripIsMeasured() {
    int roundTripCount = 600;
    int openCount = 0;
    for (int index = 0; index < roundTripCount; index++) {
      // Each round trip ends with 20 KiB of live changes in flight.
      long frameCount = window.getSentFrameCount();
      window.recordSend(20 << 10, nowNanos);
      window.recordAcknowledgement(frameCount, 0, nowNanos);
      openCount += window.hasRoomForBacklog() ? 1 : 0;
      nowNanos += SECOND / 10;
    }
    assertThat(openCount).isGreaterThan(roundTripCount * 9 / 10);
  }

  @Test
  void acknowledgementOfUnsentFramesIsRefused() {
    window.recordSend(10, 0);
    assertThatThrownBy(() -> window.recordAcknowledgement(2, 0, 1))
        .isInstanceOf(MalformedDataException.class);
  }

  private Result runLink(double mbitPerSecond, int roundTripMillis, int seconds) {
    long frameNanos = (long) (FRAME_BYTES * 8e3 / mbitPerSecond);
    long frameCount = 0;
    double queueNanos = 0;
    for (long endNanos = nowNanos + seconds * SECOND; nowNanos < endNanos; ) {
      while (window.hasRoomForBacklog()) {
        window.recordSend(FRAME_BYTES, nowNanos);
        queueNanos += Math.max(0, linkFreeAtNanos - nowNanos);
        linkFreeAtNanos = Math.max(linkFreeAtNanos, nowNanos) + frameNanos;
        acknowledgements.add(
            new Acknowledgement(
                linkFreeAtNanos + roundTripMillis * 1_000_000L + handlingNanos, handlingNanos));
        frameCount++;
      }
      Acknowledgement acknowledgement = acknowledgements.remove();
      nowNanos = Math.max(nowNanos, acknowledgement.arrivalNanos());
      window.recordAcknowledgement(
          window.getAcknowledgedFrameCount() + 1, acknowledgement.handlingNanos(), nowNanos);
    }
    return new Result(
        (double) frameCount * frameNanos / (seconds * SECOND), queueNanos / frameCount / SECOND);
  }
}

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
  private static final long SECOND = 1_000_000_000L;

  private final SendWindow window = new SendWindow();
  private final Deque<Acknowledgement> acknowledgements = new ArrayDeque<>();
  private int frameBytes = 16 << 10;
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
            0.05 + 0.4 * roundTripMillis / 1e3 + 3 * frameBytes * 8 / (mbitPerSecond * 1e6));
  }

  @ParameterizedTest
  @CsvSource({"2, 300, 1", "10, 16, 1", "10, 600, 5", "100, 200, 3"})
  void longLinkIsFullAfterFewRoundTrips(double mbitPerSecond, int roundTripMillis, int seconds) {
    runLink(mbitPerSecond, roundTripMillis, seconds);
    assertThat(runLink(mbitPerSecond, roundTripMillis, 3).utilization()).isGreaterThan(0.9);
  }

  @ParameterizedTest
  @CsvSource({"0.5, 600", "1, 600", "1, 300", "2, 300", "10, 40"})
  void framesAsLargeAsTheRoundTripsBytesFillTheLink(double mbitPerSecond, int roundTripMillis) {
    frameBytes = 45_000;
    window.recordSend(100, 0);
    nowNanos = roundTripMillis * 1_000_000L;
    window.recordAcknowledgement(1, 0, nowNanos);
    runLink(mbitPerSecond, roundTripMillis, 10);
    assertThat(runLink(mbitPerSecond, roundTripMillis, 15).utilization()).isGreaterThan(0.9);
  }

  @Test
  void arrivedFramesLeaveTheWindowUntilThePeerHasTooManyUnlogged() {
    int frameCount = 0;
    for (; window.hasRoomForBacklog() && frameCount < 100; frameCount++) {
      window.recordSend(frameBytes, nowNanos);
      nowNanos += SECOND / 100;
      window.recordArrival(frameCount + 1, 0, nowNanos);
    }
    assertThat(frameCount * frameBytes).isBetween(96 << 10, 256 << 10);
    assertThat(window.getAcknowledgedFrameCount()).isZero();

    window.recordAcknowledgement(2, SECOND, nowNanos);
    assertThat(window.getAcknowledgedFrameCount()).isEqualTo(2);
    assertThat(window.getSentFrameCount()).isEqualTo(frameCount);
    assertThat(window.hasRoomForBacklog()).isTrue();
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

  @ParameterizedTest
  @CsvSource({"50, false", "200, true", "400, true"})
  void peerQueueLetsLiveTrafficKeepItsRateAtASlowPeer(int handlingMillis, boolean hasPeerQueue) {
    long handling = handlingMillis * 1_000_000L;
    int unsentCount = 0;
    for (; nowNanos < 20 * SECOND; nowNanos += SECOND / 100) {
      while (!acknowledgements.isEmpty() && acknowledgements.element().arrivalNanos() <= nowNanos) {
        acknowledgements.remove();
        window.recordAcknowledgement(window.getAcknowledgedFrameCount() + 1, handling, nowNanos);
      }
      for (unsentCount++;
          unsentCount > 0 && window.hasRoom(window.getPeerQueueBytes() + (128 << 10));
          unsentCount--) {
        window.recordSend(frameBytes, nowNanos);
        acknowledgements.add(new Acknowledgement(nowNanos + SECOND / 50 + handling, handling));
      }
    }
    assertThat(unsentCount).isZero();
    assertThat(window.getPeerQueueBytes() > 0).isEqualTo(hasPeerQueue);
  }

  @Test
  void acknowledgementOfUnsentFramesIsRefused() {
    window.recordSend(10, 0);
    assertThatThrownBy(() -> window.recordAcknowledgement(2, 0, 1))
        .isInstanceOf(MalformedDataException.class);
  }

  private Result runLink(double mbitPerSecond, int roundTripMillis, int seconds) {
    long frameNanos = (long) (frameBytes * 8e3 / mbitPerSecond);
    long frameCount = 0;
    double queueNanos = 0;
    for (long endNanos = nowNanos + seconds * SECOND; nowNanos < endNanos; ) {
      while (window.hasRoomForBacklog()) {
        window.recordSend(frameBytes, nowNanos);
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

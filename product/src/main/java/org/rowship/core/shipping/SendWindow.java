package org.rowship.core.shipping;

import java.util.ArrayDeque;
import java.util.Deque;
import org.rowship.core.codec.MalformedDataException;

/**
 * Limits the unacknowledged bytes on a link to what it delivers in one round trip plus a short
 * queue, so that a backlog fills the link without delaying live changes behind it. On a thin link,
 * the peer also acknowledges a frame's arrival. The frame then counts only toward a second, larger
 * limit until it is logged.
 */
public final class SendWindow {
  private static final long MIN_BYTES = 32 << 10;
  private static final long MAX_BYTES = 4 << 20;

  /** The window grows at once but shrinks over this time, so that one pause does not close it. */
  private static final double SHRINK_NANOS = 500e6;

  private static final long QUEUE_NANOS = 12_000_000L;

  /** A slower peer gets less in flight, since live changes would wait behind it there. */
  private static final long MAX_HANDLING_NANOS = 60_000_000L;

  /** Live changes may also cover a handling time up to this, because they must not fall behind. */
  private static final long MAX_LIVE_HANDLING_NANOS = 500_000_000L;

  /** A thin link has no speed to spare, so it must not drain while the sender waits for a core. */
  private static final long THIN_QUEUE_NANOS = 30_000_000L;

  /** A thin link stays full while the peer's log pauses for this long plus one round trip. */
  private static final long MAX_LOG_PAUSE_NANOS = 150_000_000L;

  /** The window as a multiple of what one round trip delivers. */
  private static final double STEADY_GAIN = 1.25;

  /** Replaces {@link #STEADY_GAIN} until a queue forms, to fill a long link in few round trips. */
  private static final double STARTUP_GAIN = 2.5;

  private static final int AVERAGED_HANDLING_COUNT = 16;

  /** The minimum round trip expires after this many of itself, in case the path has slowed. */
  private static final long PROBE_ROUND_TRIPS = 50;

  private static final long MIN_PROBE_INTERVAL_NANOS = 3_000_000_000L;

  private record Frame(
      int byteCount,
      long wholeRowBytes,
      long sentAtNanos,
      long acknowledgedBytesAtSend,
      boolean isProbe,
      boolean isWindowFull) {}

  private final Deque<Frame> frames = new ArrayDeque<>();
  private final Deque<Frame> unloggedFrames = new ArrayDeque<>();
  private final ThinLinkRule thinLinkRule = new ThinLinkRule();
  private final LinkEstimator estimator = new LinkEstimator(thinLinkRule::recordInterval);
  private long acknowledgedFrameCount;
  private long acknowledgedBytes;
  private long unloggedBytes;
  private boolean isStarting = true;
  private long bytesInFlight;
  private long limitBytes = MIN_BYTES;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long probedAtNanos;
  private long lastRoundTripNanos;
  private long adjustedAtNanos;
  private long averageHandlingNanos;
  private long averageExcessHandlingNanos;
  private long peerQueueBytes;

  /** A decaying maximum. A frame counts as in flight until its last byte is acknowledged. */
  private int largeFrameBytes;

  /** While set, no backlog is sent, so that the next round trip is measured without a queue. */
  private boolean isDraining;

  /**
   * The bytes sent before the last drain began. Live changes keep flowing, so they do not prolong
   * it.
   */
  private long drainedBytes;

  /** The shortest round trip since the last drain began. */
  private long probedRoundTripNanos = Long.MAX_VALUE;

  public ThinLinkRule getThinLinkRule() {
    return thinLinkRule;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /**
   * Returns how much of the recent traffic waits in a slow peer beyond what the limit allows for.
   * That much more can be in flight without a queue on the link.
   */
  public long getPeerQueueBytes() {
    return peerQueueBytes;
  }

  public long getLastRoundTripNanos() {
    return lastRoundTripNanos;
  }

  /** Returns whether less than {@code extraBytes} beyond each limit is unacknowledged. */
  public boolean hasRoom(long extraBytes) {
    return bytesInFlight < limitBytes + extraBytes
        && bytesInFlight + unloggedBytes < limitBytes + getMaxUnloggedBytes() + extraBytes;
  }

  private long getMaxUnloggedBytes() {
    double seconds = (MAX_LOG_PAUSE_NANOS + (double) minRoundTripNanos) / 1e9;
    return (long)
        Math.min(MAX_BYTES, Math.max(2 * MIN_BYTES, seconds * thinLinkRule.getBytesPerSecond()));
  }

  public long getAcknowledgedBytes() {
    return acknowledgedBytes;
  }

  public long getSentBytes() {
    return acknowledgedBytes + bytesInFlight;
  }

  public long getSentFrameCount() {
    return acknowledgedFrameCount + unloggedFrames.size() + frames.size();
  }

  public long getAcknowledgedFrameCount() {
    return acknowledgedFrameCount;
  }

  public boolean hasRoomForBacklog() {
    return isDraining ? isDrained() && hasRoom(MIN_BYTES) : hasRoom(0);
  }

  private boolean isDrained() {
    return drainedBytes - acknowledgedBytes < MIN_BYTES / 2;
  }

  /** Records that the sender has left work for lack of time, and not of room. */
  public void recordLateSender() {
    estimator.recordLateSender();
  }

  public void recordSend(int byteCount, long nowNanos) {
    recordSend(byteCount, byteCount, nowNanos);
  }

  /** {@code wholeRowBytes} is about the frame's size without the encodings for a thin link. */
  public void recordSend(int byteCount, long wholeRowBytes, long nowNanos) {
    boolean isProbe = isDraining && isDrained();
    if (isProbe) {
      isDraining = false;
      probedAtNanos = nowNanos;
    }
    bytesInFlight += byteCount;
    frames.add(
        new Frame(
            byteCount, wholeRowBytes, nowNanos, acknowledgedBytes, isProbe, !hasRoomForBacklog()));
  }

  /**
   * Records that the peer has logged the first {@code frameCount} frames of the link.
   *
   * @param handlingNanos the part of the round trip that the two agents spent, which is no queue on
   *     the link
   */
  public void recordAcknowledgement(long frameCount, long handlingNanos, long nowNanos) {
    recordArrival(frameCount, handlingNanos, nowNanos);
    for (; acknowledgedFrameCount < frameCount; acknowledgedFrameCount++) {
      unloggedBytes -= unloggedFrames.remove().byteCount;
    }
  }

  /** Like {@link #recordAcknowledgement}, for frames that the peer may not have logged. */
  public void recordArrival(long frameCount, long handlingNanos, long nowNanos) {
    if (frameCount <= getSentFrameCount() - frames.size()) {
      return;
    } else if (frameCount > getSentFrameCount()) {
      throw new MalformedDataException(
          "the peer acknowledged "
              + frameCount
              + " frames, but "
              + getSentFrameCount()
              + " were sent");
    }
    averageHandlingNanos +=
        (Math.min(handlingNanos, MAX_HANDLING_NANOS) - averageHandlingNanos)
            / AVERAGED_HANDLING_COUNT;
    long excessNanos = Math.min(handlingNanos, MAX_LIVE_HANDLING_NANOS) - MAX_HANDLING_NANOS;
    averageExcessHandlingNanos += (Math.max(0, excessNanos) - averageExcessHandlingNanos) / 2;
    while (acknowledgedFrameCount + unloggedFrames.size() < frameCount) {
      Frame frame = frames.remove();
      unloggedFrames.add(frame);
      unloggedBytes += frame.byteCount;
      acknowledgedBytes += frame.byteCount;
      bytesInFlight -= frame.byteCount;
      estimator.recordFrame(
          frame.byteCount, frame.wholeRowBytes, frame.sentAtNanos, frame.isWindowFull);
      recordRoundTrip(frame, handlingNanos, nowNanos);
      adjustLimit(frame, nowNanos);
    }
    estimator.recordAcknowledgement(nowNanos - handlingNanos);
    if (!isDraining
        && nowNanos - probedAtNanos
            > Math.max(MIN_PROBE_INTERVAL_NANOS, PROBE_ROUND_TRIPS * minRoundTripNanos)) {
      isDraining = true;
      drainedBytes = acknowledgedBytes + bytesInFlight;
      probedRoundTripNanos = Long.MAX_VALUE;
    }
  }

  private void recordRoundTrip(Frame frame, long handlingNanos, long nowNanos) {
    lastRoundTripNanos = Math.max(1, nowNanos - frame.sentAtNanos);
    long linkNanos = Math.max(1, lastRoundTripNanos - handlingNanos);
    probedRoundTripNanos = Math.min(probedRoundTripNanos, linkNanos);
    if (frame.isProbe || linkNanos < minRoundTripNanos) {
      minRoundTripNanos = probedRoundTripNanos;
      probedAtNanos = nowNanos;
    }
    if (frame.isWindowFull) {
      isStarting &= lastRoundTripNanos < 1.5 * minRoundTripNanos;
    } else if (limitBytes == MIN_BYTES && bytesInFlight < MIN_BYTES / 2) {
      isStarting = true;
    }
  }

  private void adjustLimit(Frame frame, long nowNanos) {
    double bytesPerNano =
        (double) (acknowledgedBytes - frame.acknowledgedBytesAtSend) / lastRoundTripNanos;
    largeFrameBytes = Math.max(frame.byteCount, largeFrameBytes - largeFrameBytes / 64);
    double targetBytes =
        largeFrameBytes
            + bytesPerNano
                * ((isStarting && frame.isWindowFull ? STARTUP_GAIN : STEADY_GAIN)
                        * minRoundTripNanos
                    + (thinLinkRule.isThin() ? THIN_QUEUE_NANOS : QUEUE_NANOS)
                    + averageHandlingNanos);
    double weight =
        targetBytes > limitBytes ? 0.5 : Math.min(0.5, (nowNanos - adjustedAtNanos) / SHRINK_NANOS);
    adjustedAtNanos = nowNanos;
    peerQueueBytes = Math.min(MAX_BYTES / 2, (long) (bytesPerNano * averageExcessHandlingNanos));
    limitBytes =
        Math.max(
            MIN_BYTES,
            Math.min(MAX_BYTES, (long) (limitBytes + weight * (targetBytes - limitBytes))));
  }
}

package org.rowship.core.shipping;

import java.util.ArrayDeque;
import java.util.Deque;
import org.rowship.core.codec.MalformedDataException;

/**
 * Limits the unacknowledged bytes on a link to what it delivers in one round trip plus a short
 * queue, so that a backlog fills the link without delaying live changes behind it.
 */
public final class SendWindow {
  private static final long MIN_BYTES = 32 << 10;
  private static final long MAX_BYTES = 4 << 20;

  /** The window grows at once but shrinks over this time, so that one pause does not close it. */
  private static final double SHRINK_NANOS = 500e6;

  private static final long QUEUE_NANOS = 12_000_000L;

  /** A slower peer gets less in flight, since live changes would wait behind it there. */
  private static final long MAX_HANDLING_NANOS = 60_000_000L;

  private static final int AVERAGED_HANDLING_COUNT = 16;

  /** The minimum round trip expires after this many of itself, in case the path has slowed. */
  private static final long PROBE_ROUND_TRIPS = 50;

  private static final long MIN_PROBE_INTERVAL_NANOS = 3_000_000_000L;

  private record Frame(
      int byteCount, long sentAtNanos, long acknowledgedBytesAtSend, boolean isProbe) {}

  private final Deque<Frame> frames = new ArrayDeque<>();
  private long acknowledgedFrameCount;
  private long acknowledgedBytes;
  private long bytesInFlight;
  private long limitBytes = MIN_BYTES;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long probedAtNanos;
  private long lastRoundTripNanos;
  private long adjustedAtNanos;
  private long averageHandlingNanos;

  /** While set, no backlog is sent, so that the next round trip is measured without a queue. */
  private boolean isDraining;

  /**
   * The bytes sent before the last drain began. Live changes keep flowing, so they do not prolong
   * it.
   */
  private long drainedBytes;

  /** The shortest round trip since the last drain began. */
  private long probedRoundTripNanos = Long.MAX_VALUE;

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getLastRoundTripNanos() {
    return lastRoundTripNanos;
  }

  public long getBytesInFlight() {
    return bytesInFlight;
  }

  public long getAcknowledgedBytes() {
    return acknowledgedBytes;
  }

  public long getSentFrameCount() {
    return acknowledgedFrameCount + frames.size();
  }

  public long getAcknowledgedFrameCount() {
    return acknowledgedFrameCount;
  }

  public boolean hasRoomForBacklog() {
    return isDraining ? isDrained() : bytesInFlight < limitBytes;
  }

  private boolean isDrained() {
    return drainedBytes - acknowledgedBytes < MIN_BYTES / 2;
  }

  public void recordSend(int byteCount, long nowNanos) {
    boolean isProbe = isDraining && isDrained();
    if (isProbe) {
      isDraining = false;
      probedAtNanos = nowNanos;
    }
    frames.add(new Frame(byteCount, nowNanos, acknowledgedBytes, isProbe));
    bytesInFlight += byteCount;
  }

  /**
   * Records that the peer has logged the first {@code frameCount} frames of the link.
   *
   * @param handlingNanos the part of the round trip that the two agents spent, which is no queue on
   *     the link
   */
  public void recordAcknowledgement(long frameCount, long handlingNanos, long nowNanos) {
    if (frameCount > getSentFrameCount()) {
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
    while (acknowledgedFrameCount < frameCount) {
      Frame frame = frames.remove();
      acknowledgedFrameCount++;
      acknowledgedBytes += frame.byteCount;
      bytesInFlight -= frame.byteCount;
      long roundTripNanos = Math.max(1, nowNanos - frame.sentAtNanos);
      lastRoundTripNanos = roundTripNanos;
      long linkNanos = Math.max(1, roundTripNanos - handlingNanos);
      probedRoundTripNanos = Math.min(probedRoundTripNanos, linkNanos);
      if (frame.isProbe || linkNanos < minRoundTripNanos) {
        minRoundTripNanos = probedRoundTripNanos;
        probedAtNanos = nowNanos;
      }
      double bytesPerNano =
          (double) (acknowledgedBytes - frame.acknowledgedBytesAtSend) / roundTripNanos;
      double targetBytes =
          bytesPerNano * (1.25 * minRoundTripNanos + QUEUE_NANOS + averageHandlingNanos);
      double weight =
          targetBytes > limitBytes
              ? 0.5
              : Math.min(0.5, (nowNanos - adjustedAtNanos) / SHRINK_NANOS);
      adjustedAtNanos = nowNanos;
      limitBytes =
          Math.max(
              MIN_BYTES,
              Math.min(MAX_BYTES, (long) (limitBytes + weight * (targetBytes - limitBytes))));
    }
    if (!isDraining
        && nowNanos - probedAtNanos
            > Math.max(MIN_PROBE_INTERVAL_NANOS, PROBE_ROUND_TRIPS * minRoundTripNanos)) {
      isDraining = true;
      drainedBytes = acknowledgedBytes + bytesInFlight;
      probedRoundTripNanos = Long.MAX_VALUE;
    }
  }
}

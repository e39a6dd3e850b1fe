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
  private static final long QUEUE_NANOS = 30_000_000L;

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

  /** While set, no backlog is sent, so that the next round trip is measured without a queue. */
  private boolean isDraining;

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getLastRoundTripNanos() {
    return lastRoundTripNanos;
  }

  public long getBytesInFlight() {
    return bytesInFlight;
  }

  public long getSentFrameCount() {
    return acknowledgedFrameCount + frames.size();
  }

  public long getAcknowledgedFrameCount() {
    return acknowledgedFrameCount;
  }

  public boolean hasRoomForBacklog() {
    return bytesInFlight < (isDraining ? MIN_BYTES / 2 : limitBytes);
  }

  public void recordSend(int byteCount, long nowNanos) {
    boolean isProbe = isDraining && bytesInFlight < MIN_BYTES / 2;
    if (isProbe) {
      isDraining = false;
      probedAtNanos = nowNanos;
    }
    frames.add(new Frame(byteCount, nowNanos, acknowledgedBytes, isProbe));
    bytesInFlight += byteCount;
  }

  /** Records that the peer has durably handled the first {@code frameCount} frames of the link. */
  public void recordAcknowledgement(long frameCount, long nowNanos) {
    if (frameCount > getSentFrameCount()) {
      throw new MalformedDataException(
          "the peer acknowledged "
              + frameCount
              + " frames, but "
              + getSentFrameCount()
              + " were sent");
    }
    while (acknowledgedFrameCount < frameCount) {
      Frame frame = frames.remove();
      acknowledgedFrameCount++;
      acknowledgedBytes += frame.byteCount;
      bytesInFlight -= frame.byteCount;
      long roundTripNanos = Math.max(1, nowNanos - frame.sentAtNanos);
      lastRoundTripNanos = roundTripNanos;
      if (frame.isProbe || roundTripNanos < minRoundTripNanos) {
        minRoundTripNanos = roundTripNanos;
        probedAtNanos = nowNanos;
      }
      double bytesPerNano =
          (double) (acknowledgedBytes - frame.acknowledgedBytesAtSend) / roundTripNanos;
      double targetBytes = bytesPerNano * (1.25 * minRoundTripNanos + QUEUE_NANOS);
      limitBytes =
          Math.max(MIN_BYTES, Math.min(MAX_BYTES, (long) (0.5 * limitBytes + 0.5 * targetBytes)));
      isDraining |=
          nowNanos - probedAtNanos
              > Math.max(MIN_PROBE_INTERVAL_NANOS, PROBE_ROUND_TRIPS * minRoundTripNanos);
    }
  }
}

package org.rowship.replication.ship;

import com.google.common.base.Ticker;
import com.google.common.primitives.Ints;
import java.util.function.Consumer;
import org.rowship.core.codec.Encoder;
import org.rowship.core.shipping.FrameDecompressor;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;

/**
 * Acknowledges a peer's frames once they are in the log, several at a time. On a thin link it also
 * acknowledges their arrival, so that the link stays full while the log pauses. It is thread-safe.
 */
final class Acknowledger {
  /** Less than this is acknowledged together with the next frame, which saves a packet. */
  private static final int MAX_UNACKNOWLEDGED_BYTES = 12 << 10;

  private static final int MAX_UNREPORTED_ARRIVAL_BYTES = 4 << 10;
  private static final long MAX_DELAY_NANOS = 100_000_000;

  private final Consumer<byte[]> frameSender;
  private final Ticker ticker;
  private long arrivedFrameCount;
  private long unreportedArrivalBytes;
  private long loggedFrameCount;
  private long loggedFrameArrivedAtNanos;
  private long unacknowledgedBytes;
  private long acknowledgedAtNanos;

  Acknowledger(Consumer<byte[]> frameSender, Ticker ticker) {
    this.ticker = ticker;
    acknowledgedAtNanos = ticker.read();
    this.frameSender = frameSender;
  }

  /** Must be called for each frame but the peer's acknowledgements, before it is handled. */
  synchronized void recordArrival(byte[] frame) {
    arrivedFrameCount++;
    unreportedArrivalBytes += FrameDecompressor.isForThinLink(frame) ? frame.length : 0;
    if (unreportedArrivalBytes >= MAX_UNREPORTED_ARRIVAL_BYTES) {
      unreportedArrivalBytes = 0;
      send(new Message.Acknowledgement(arrivedFrameCount, 0, /* isLogged= */ false));
    }
  }

  /** Records that the peer's frame number {@code frameCount} is in the log. */
  synchronized void recordLogged(long frameCount, int byteCount, long arrivedAtNanos) {
    loggedFrameCount = frameCount;
    loggedFrameArrivedAtNanos = arrivedAtNanos;
    unacknowledgedBytes += byteCount;
    if (unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES) {
      sendPending();
    } else {
      sendOverdue();
    }
  }

  synchronized void sendOverdue() {
    if (ticker.read() - acknowledgedAtNanos > MAX_DELAY_NANOS) {
      sendPending();
    }
  }

  /** An acknowledgement has a frame of its own, which is not acknowledged. */
  synchronized void sendPending() {
    if (unacknowledgedBytes > 0) {
      unacknowledgedBytes = 0;
      acknowledgedAtNanos = ticker.read();
      int handlingMicros =
          Ints.saturatedCast((acknowledgedAtNanos - loggedFrameArrivedAtNanos) / 1000);
      send(new Message.Acknowledgement(loggedFrameCount, handlingMicros));
    }
  }

  private void send(Message.Acknowledgement acknowledgement) {
    frameSender.accept(MessageCodec.encode(acknowledgement, new Encoder(32)).toByteArray());
  }
}

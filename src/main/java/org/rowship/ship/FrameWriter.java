package org.rowship.ship;

import com.google.common.primitives.Ints;
import org.rowship.core.codec.Encoder;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.shipping.SendWindow;
import org.rowship.link.Link;

/** Packs messages into frames, and accounts for them in the link's window. */
final class FrameWriter {
  private static final int TARGET_FRAME_BYTES = 16 << 10;

  /** Less than this is acknowledged together with the next frame, which saves a packet. */
  private static final int MAX_UNACKNOWLEDGED_BYTES = 12 << 10;

  private static final long MAX_ACKNOWLEDGEMENT_DELAY_NANOS = 100_000_000;

  private final Link link;
  private final Peer peer;
  private final SendWindow window = new SendWindow();
  private Encoder frame = new Encoder();

  private long loggedFrameCount;
  private long loggedFrameArrivedAtNanos;
  private long unacknowledgedBytes;
  private long acknowledgedAtNanos = System.nanoTime();

  FrameWriter(Link link, Peer peer) {
    this.link = link;
    this.peer = peer;
  }

  SendWindow getWindow() {
    return window;
  }

  /** Returns whether fewer than {@code extraBytes} beyond the window are in flight. */
  boolean hasRoom(int extraBytes) {
    return window.getBytesInFlight() < window.getLimitBytes() + extraBytes;
  }

  void write(Message message) {
    if (MessageCodec.encode(message, frame).getSize() >= TARGET_FRAME_BYTES) {
      flush();
    }
  }

  void flush() {
    if (frame.getSize() > 0) {
      byte[] bytes = MessageCodec.encodeFrame(frame);
      window.recordSend(bytes.length, System.nanoTime());
      acknowledge();
      send(bytes);
      frame = new Encoder();
    } else if (isAcknowledgementOverdue()) {
      acknowledge();
    }
  }

  /** Records that the peer's frame number {@code frameCount} is in the log. It is thread-safe. */
  synchronized void recordLogged(long frameCount, int byteCount, long arrivedAtNanos) {
    loggedFrameCount = frameCount;
    loggedFrameArrivedAtNanos = arrivedAtNanos;
    unacknowledgedBytes += byteCount;
    if (unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES || isAcknowledgementOverdue()) {
      acknowledge();
    }
  }

  private synchronized boolean isAcknowledgementOverdue() {
    return System.nanoTime() - acknowledgedAtNanos > MAX_ACKNOWLEDGEMENT_DELAY_NANOS;
  }

  /** An acknowledgement has a frame of its own, which is not acknowledged. */
  private synchronized void acknowledge() {
    if (unacknowledgedBytes > 0) {
      unacknowledgedBytes = 0;
      acknowledgedAtNanos = System.nanoTime();
      int handlingMicros =
          Ints.saturatedCast((acknowledgedAtNanos - loggedFrameArrivedAtNanos) / 1000);
      send(
          MessageCodec.encode(
                  new Message.Acknowledgement(loggedFrameCount, handlingMicros), new Encoder(32))
              .toByteArray());
    }
  }

  private void send(byte[] bytes) {
    peer.sentBytes.add(bytes.length);
    link.send(bytes);
  }
}

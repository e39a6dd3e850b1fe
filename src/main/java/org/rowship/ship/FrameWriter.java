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

  private final Link link;
  private final Peer peer;
  private final SendWindow window = new SendWindow();
  private Encoder frame = new Encoder();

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
      window.recordSend(frame.getSize(), System.nanoTime());
      send(frame);
      frame = new Encoder();
    }
  }

  /**
   * Sends an acknowledgement in a frame of its own, which is not acknowledged. It is thread-safe.
   */
  void acknowledge(long frameCount, long arrivedAtNanos) {
    int handlingMicros = Ints.saturatedCast((System.nanoTime() - arrivedAtNanos) / 1000);
    send(
        MessageCodec.encode(
            new Message.Acknowledgement(frameCount, handlingMicros), new Encoder(32)));
  }

  private void send(Encoder encoded) {
    peer.sentBytes.add(encoded.getSize());
    link.send(encoded.toByteArray());
  }
}

package org.rowship.replication.ship;

import com.google.common.base.Ticker;
import java.util.function.Consumer;
import org.rowship.core.codec.Encoder;
import org.rowship.core.shipping.FrameCompressor;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.shipping.SendWindow;

/** Packs messages into frames, and accounts for them in the link's window. */
final class FrameWriter implements AutoCloseable {
  private static final int TARGET_FRAME_BYTES = 16 << 10;
  private static final int MAX_BUFFER_BYTES = 96 << 10;

  private final Consumer<byte[]> frameSender;
  private final Acknowledger acknowledger;
  private final Ticker ticker;
  private final SendWindow window = new SendWindow();
  private final FrameCompressor compressor = new FrameCompressor();
  private final Encoder frame = new Encoder();

  /** The pending acknowledgement of {@code acknowledger} shares a packet with each frame. */
  FrameWriter(Consumer<byte[]> frameSender, Acknowledger acknowledger, Ticker ticker) {
    this.ticker = ticker;
    this.frameSender = frameSender;
    this.acknowledger = acknowledger;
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
      byte[] bytes = compressor.compressFrame(frame.toByteArray());
      window.recordSend(bytes.length, ticker.read());
      acknowledger.sendPending();
      frameSender.accept(bytes);
      frame.reset(MAX_BUFFER_BYTES);
    }
  }

  @Override
  public void close() {
    compressor.close();
  }
}

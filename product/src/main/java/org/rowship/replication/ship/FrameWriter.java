package org.rowship.replication.ship;

import com.google.common.base.Ticker;
import java.util.function.Consumer;
import org.rowship.core.codec.Encoder;
import org.rowship.core.delta.DeltaSender;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.FrameCompressor;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.shipping.SendWindow;
import org.rowship.core.shipping.ThinLinkRule;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.text.Units;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Packs messages into frames, and accounts for them in the link's window. */
final class FrameWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FrameWriter.class);
  private static final int TARGET_FRAME_BYTES = 16 << 10;
  private static final int MAX_BUFFER_BYTES = 96 << 10;

  /** In the compressed stream of a fast link; see journal/thin-links.md. */
  private static final int DEPENDENCIES_PER_BYTE = 4;

  private final Consumer<byte[]> frameSender;
  private final Acknowledger acknowledger;
  private final DeltaSender deltas;
  private final Ticker ticker;
  private final SendWindow window = new SendWindow();
  private final FrameCompressor compressor = new FrameCompressor();
  private final Encoder frame = new Encoder();
  private boolean hasFormat5;
  private boolean isForcedThin;
  private long peerOrigin;

  /** The stored size of the segments in the current frame's batches. */
  private long batchedBytes;

  private Runnable rowDataPrefix = () -> {};

  /** The pending acknowledgement of {@code acknowledger} shares a packet with each frame. */
  FrameWriter(
      Consumer<byte[]> frameSender, Acknowledger acknowledger, DeltaSender deltas, Ticker ticker) {
    this.deltas = deltas;
    this.ticker = ticker;
    this.frameSender = frameSender;
    this.acknowledger = acknowledger;
  }

  SendWindow getWindow() {
    return window;
  }

  /** Until this call, and for a peer before format 5, the link is never treated as thin. */
  void recordHello(Message.Hello hello, boolean forcesThinLink) {
    hasFormat5 = hello.hasFormat(5);
    isForcedThin = forcesThinLink;
    peerOrigin = hello.origin();
  }

  /**
   * Returns whether to spend CPU on fewer bytes, with the link encodings of format 5. The result
   * can change whenever an acknowledgement has arrived.
   */
  boolean isThinLink() {
    return hasFormat5 && (isForcedThin || window.getThinLinkRule().isThin());
  }

  boolean isSaturated() {
    return window.getThinLinkRule().isSaturated();
  }

  /** Returns the link's measured speed, or 0 if it is unknown. */
  long getLinkBytesPerSecond() {
    return window.getThinLinkRule().getBytesPerSecond();
  }

  void recordAcknowledgement(Message.Acknowledgement acknowledgement, long arrivedAtNanos) {
    long nowNanos = ticker.read();
    long handlingNanos = acknowledgement.handlingMicros() * 1000L + nowNanos - arrivedAtNanos;
    boolean wasThin = isThinLink();
    if (acknowledgement.isLogged()) {
      window.recordAcknowledgement(acknowledgement.frameCount(), handlingNanos, nowNanos);
    } else {
      window.recordArrival(acknowledgement.frameCount(), handlingNanos, nowNanos);
    }
    if (isThinLink() != wasThin) {
      ThinLinkRule rule = window.getThinLinkRule();
      LOG.info(
          wasThin
              ? "the link to office {} carries at least {}/s, so it gets whole rows again"
              : "the link to office {} is saturated at {}/s, so it gets fewer bytes for more CPU",
          ChangeId.getOfficeId(peerOrigin),
          Units.formatBytes(wasThin ? rule.getProvenBytesPerSecond() : rule.getBytesPerSecond()));
    }
  }

  /** Returns whether fewer than {@code extraBytes} beyond the window are in flight. */
  boolean hasRoom(int extraBytes) {
    return window.hasRoom(extraBytes);
  }

  /** {@code writer} runs before each message with row data. */
  void setRowDataPrefix(Runnable writer) {
    rowDataPrefix = writer;
  }

  void write(Message message) {
    if (message instanceof Message.SegmentData
        || message instanceof Message.Chunk
        || message instanceof Message.SnapshotStart) {
      rowDataPrefix.run();
    }
    if (message instanceof Message.SegmentData data
        && isThinLink()
        && DeltaSender.canBatch(data.segment())) {
      batchedBytes +=
          data.segment().block().length
              + data.segment().dependencyVector().getEntryCount() / DEPENDENCIES_PER_BYTE;
      if (DeltaSender.isOwnBatch(data.segment())) {
        writeBatch();
      }
      if (deltas.addSegment(data.segment())) {
        flush();
      }
      return;
    }
    writeBatch();
    if (MessageCodec.encode(message, frame).getSize() >= TARGET_FRAME_BYTES) {
      flush();
    }
  }

  /** Writes a {@link Message.PayloadBlock} with the changes of {@code block}. */
  void writeBlock(long payloadId, int firstIndex, int chunkCount, Segment block) {
    rowDataPrefix.run();
    writeBatch();
    batchedBytes += block.block().length;
    deltas.addSegment(block);
    Message.DeltaBatch batch = takeBatch();
    MessageCodec.encode(new Message.PayloadBlock(payloadId, firstIndex, chunkCount, batch), frame);
    flush();
  }

  /** Handles a message for the {@link DeltaSender}. A reply does not wait for the window. */
  void handleDeltaMessage(Message message) {
    if (message instanceof Message.RowRequest request) {
      write(deltas.answerRequest(request));
    } else if (message instanceof Message.ColumnMismatch mismatch) {
      deltas.excludeColumns(mismatch);
    } else if (message instanceof Message.BatchPreference preference) {
      deltas.recordPreference(preference);
    }
  }

  void flush() {
    deltas.releaseBatches(window.getAcknowledgedFrameCount());
    writeBatch();
    if (frame.getSize() > 0) {
      byte[] plain = frame.toByteArray();
      byte[] bytes =
          isThinLink()
              ? compressor.compressForThinLink(plain, frame.getSectionEnds())
              : compressor.compressFrame(plain);
      window.recordSend(bytes.length, Math.max(bytes.length, batchedBytes), ticker.read());
      batchedBytes = 0;
      acknowledger.sendPending();
      frameSender.accept(bytes);
      frame.reset(MAX_BUFFER_BYTES);
    }
  }

  private Message.DeltaBatch takeBatch() {
    return deltas.takeBatch(window.getSentFrameCount() + 1);
  }

  private void writeBatch() {
    if (deltas.hasSegments()) {
      MessageCodec.encode(takeBatch(), frame);
    }
  }

  @Override
  public void close() {
    deltas.close();
    compressor.close();
  }
}

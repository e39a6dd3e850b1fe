package org.rowship.core.shipping;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Compresses the small frames of one link as one zstd stream. A live frame has about one row of
 * each origin, so most of what it repeats is in earlier frames.
 */
public final class FrameCompressor implements AutoCloseable {
  /** Starts a compressed frame. No message has this type. */
  static final byte COMPRESSED_FRAME = 127;

  /** A larger frame consists mostly of blocks, which are compressed already. */
  static final int MAX_PLAIN_BYTES = 24 << 10;

  static final int WINDOW_LOG = 15;

  private final ZstdCompressCtx context =
      new ZstdCompressCtx().setLevel(1).setWindowLog(WINDOW_LOG);

  /** The peer must pass each result to one {@link FrameDecompressor}, in order. */
  public byte[] compressFrame(byte[] plain) {
    if (plain.length > MAX_PLAIN_BYTES) {
      return plain;
    }
    ByteBuffer frame = ByteBuffer.allocate(1 + (int) Zstd.compressBound(plain.length));
    frame.put(COMPRESSED_FRAME);
    checkState(
        context.compressByteBufferStream(frame, ByteBuffer.wrap(plain), EndDirective.FLUSH),
        "a frame of %s bytes exceeds its compression bound",
        plain.length);
    return Arrays.copyOf(frame.array(), frame.position());
  }

  @Override
  public void close() {
    context.close();
  }
}

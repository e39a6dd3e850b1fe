package org.rowship.core.shipping;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.rowship.core.codec.MalformedDataException;

/** Reverses one {@link FrameCompressor}. Invalid input throws {@link MalformedDataException}. */
public final class FrameDecompressor implements AutoCloseable {
  /** The zstd magic number, no flags and the window size, for which zstd allocates memory. */
  private static final byte[] STREAM_HEADER = {
    0x28, (byte) 0xB5, 0x2F, (byte) 0xFD, 0, (FrameCompressor.WINDOW_LOG - 10) << 3
  };

  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final ByteBuffer plain = ByteBuffer.allocate(FrameCompressor.MAX_PLAIN_BYTES + 1);
  private boolean isStarted;

  /** Returns {@code frame} itself if it is not compressed. */
  public byte[] decompressFrame(byte[] frame) {
    if (frame.length == 0 || frame[0] != FrameCompressor.COMPRESSED_FRAME) {
      return frame;
    }
    if (!isStarted
        && !Arrays.equals(Arrays.copyOfRange(frame, 1, 1 + STREAM_HEADER.length), STREAM_HEADER)) {
      throw new MalformedDataException("a compressed stream does not have the expected header");
    }
    isStarted = true;
    ByteBuffer input = ByteBuffer.wrap(frame, 1, frame.length - 1);
    try {
      if (context.decompressByteBufferStream(plain.clear(), input)) {
        throw new MalformedDataException("a compressed stream ends before its link");
      }
    } catch (ZstdException e) {
      throw new MalformedDataException("a frame cannot be decompressed", e);
    }
    if (input.hasRemaining() || !plain.hasRemaining()) {
      throw new MalformedDataException(
          "a compressed frame has more than " + FrameCompressor.MAX_PLAIN_BYTES + " bytes");
    }
    return Arrays.copyOf(plain.array(), plain.position());
  }

  @Override
  public void close() {
    context.close();
  }
}

package org.rowship.core.shipping;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.primitives.ImmutableIntArray;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the frames of one link, with one zstd context for each {@link FrameStream}. A live
 * frame has about one row of each origin, so most of what it repeats is in earlier frames. The peer
 * must pass each result to one {@link FrameDecompressor}, in order.
 */
public final class FrameCompressor implements AutoCloseable {
  /** The header of a zstd block, and the end of a stream's header. */
  private static final int BLOCK_OVERHEAD_BYTES = 16;

  private final ZstdCompressCtx fastContext = FrameStream.FAST.createContext();
  private @Nullable ZstdCompressCtx thinContext;

  public byte[] compressFrame(byte[] plain) {
    return compress(plain, ImmutableIntArray.of(), FrameStream.FAST, fastContext);
  }

  /**
   * Only a peer of format 5 can read the result.
   *
   * @param sectionEnds ascending offsets at which the distribution of the bytes changes. Each
   *     section gets its own zstd block, and so its own Huffman table
   */
  public byte[] compressForThinLink(byte[] plain, ImmutableIntArray sectionEnds) {
    if (thinContext == null) {
      thinContext = FrameStream.THIN.createContext();
    }
    return compress(plain, sectionEnds, FrameStream.THIN, thinContext);
  }

  private static byte[] compress(
      byte[] plain, ImmutableIntArray sectionEnds, FrameStream stream, ZstdCompressCtx context) {
    if (plain.length > stream.maxPlainBytes) {
      return plain;
    }
    int overheadBytes = BLOCK_OVERHEAD_BYTES * (1 + sectionEnds.length());
    ByteBuffer frame = ByteBuffer.allocate(overheadBytes + (int) Zstd.compressBound(plain.length));
    frame.put(stream.frameType);
    for (int index = 0, start = 0; index <= sectionEnds.length(); index++) {
      int end = index < sectionEnds.length() ? sectionEnds.get(index) : plain.length;
      checkState(
          context.compressByteBufferStream(
              frame, ByteBuffer.wrap(plain, start, end - start), EndDirective.FLUSH),
          "a frame of %s bytes exceeds its compression bound",
          plain.length);
      start = end;
    }
    return Arrays.copyOf(frame.array(), frame.position());
  }

  @Override
  public void close() {
    fastContext.close();
    if (thinContext != null) {
      thinContext.close();
    }
  }
}

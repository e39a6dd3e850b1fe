package org.rowship.core.codec;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Writes bytes as their size and a zstd frame. If they are few, as 0 and the bytes themselves. */
public final class Compression {
  private static final int MIN_COMPRESSED_BYTES = 400;
  private static final int COMPRESSION_LEVEL = 1;

  /**
   * Each zstd block has its own Huffman table, so one with few columns is smaller
   * (journal/table-exchange.md).
   */
  private static final int ZSTD_BLOCK_BYTES = 8 << 10;

  private static final ContextPool<ZstdCompressCtx> COMPRESSORS =
      new ContextPool<>(() -> new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL));

  /** Leaves few bytes as they are, so that a link can compress them with its earlier frames. */
  private static final ContextPool<ZstdCompressCtx> FRAMERS =
      new ContextPool<>(() -> new ZstdCompressCtx().setLevel(Zstd.minCompressionLevel()));

  private static final ContextPool<ZstdDecompressCtx> DECOMPRESSORS =
      new ContextPool<>(ZstdDecompressCtx::new);

  private Compression() {}

  public static byte[] compress(Encoder plain) {
    int size = plain.getSize();
    if (size < MIN_COMPRESSED_BYTES) {
      return new Encoder(size + 10)
          .writeUnsigned(0)
          .writeRaw(plain.getBuffer(), 0, size)
          .toByteArray();
    }
    return compressToFrame(plain);
  }

  /** Like {@link #compress}, with a zstd frame also for few bytes. */
  static byte[] compressToFrame(Encoder plain) {
    int size = plain.getSize();
    int capacity = (int) Zstd.compressBound(size);
    Encoder output = new Encoder(capacity + 10).writeUnsigned(size);
    int start = output.reserve(capacity);
    ByteBuffer frame = ByteBuffer.wrap(output.getBuffer(), start, capacity);
    ContextPool<ZstdCompressCtx> contexts = size < MIN_COMPRESSED_BYTES ? FRAMERS : COMPRESSORS;
    int end = contexts.useContext(context -> writeFrame(context, plain, frame));
    return Arrays.copyOf(output.getBuffer(), end);
  }

  /** Returns the position of {@code frame} afterwards. */
  private static int writeFrame(ZstdCompressCtx context, Encoder plain, ByteBuffer frame) {
    context.setPledgedSrcSize(plain.getSize());
    for (int start = 0, end; start < plain.getSize(); start = end) {
      end = Math.min(plain.getSize(), start + ZSTD_BLOCK_BYTES);
      checkState(
          context.compressByteBufferStream(
              frame,
              ByteBuffer.wrap(plain.getBuffer(), start, end - start),
              end < plain.getSize() ? EndDirective.FLUSH : EndDirective.END),
          "a zstd frame exceeds its bound");
    }
    return frame.position();
  }

  /** Returns the offset after the first zstd frame of a valid block, or its length without one. */
  static int findFrameEnd(byte[] block) {
    Decoder input = new Decoder(block);
    if (input.readUnsigned() == 0) {
      return block.length;
    }
    int start = input.skip(0);
    return start + (int) Zstd.findFrameCompressedSize(block, start, block.length - start);
  }

  /** Refuses a block that decompresses to more than {@code maxBytes}. */
  public static Decoder decompress(byte[] block, int maxBytes) {
    Decoder input = new Decoder(block);
    int size = input.readInt("a block size", maxBytes);
    if (size == 0) {
      return input;
    }
    int start = input.skip(0);
    if (start == block.length
        || Zstd.getFrameContentSize(block, start, block.length - start) != size) {
      throw new MalformedDataException("a block does not have a zstd frame of " + size + " bytes");
    }
    byte[] plain = new byte[size];
    try {
      int length =
          DECOMPRESSORS.useContext(
              context ->
                  context.decompressByteArray(plain, 0, size, block, start, block.length - start));
      if (length != size) {
        throw new MalformedDataException("a block has " + length + " bytes, expected " + size);
      }
    } catch (ZstdException e) {
      throw new MalformedDataException("a block cannot be decompressed", e);
    }
    return new Decoder(plain);
  }
}

package org.rowship.core.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;

/** Writes bytes as their size and a zstd frame. If they are few, as 0 and the bytes themselves. */
public final class Compression {
  private static final int MIN_COMPRESSED_BYTES = 400;
  private static final int COMPRESSION_LEVEL = 1;

  private static final ContextPool<ZstdCompressCtx> COMPRESSORS =
      new ContextPool<>(() -> new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL));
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
    int capacity = (int) Zstd.compressBound(size);
    Encoder output = new Encoder(capacity + 10).writeUnsigned(size);
    int start = output.reserve(capacity);
    int length =
        COMPRESSORS.useContext(
            context ->
                context.compressByteArray(
                    output.getBuffer(), start, capacity, plain.getBuffer(), 0, size));
    return Arrays.copyOf(output.getBuffer(), start + length);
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

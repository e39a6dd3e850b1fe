package org.rowship.core.shipping;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.rowship.core.codec.MalformedDataException;

/** Reverses one {@link FrameCompressor}. Invalid input throws {@link MalformedDataException}. */
public final class FrameDecompressor implements AutoCloseable {
  private final Map<FrameStream, ZstdDecompressCtx> contexts = new EnumMap<>(FrameStream.class);
  private final ByteBuffer buffer = ByteBuffer.allocate(FrameStream.FAST.maxPlainBytes + 1);

  /** Returns whether the sender of {@code frame} treats the link as thin. */
  public static boolean isForThinLink(byte[] frame) {
    return FrameStream.findStream(frame) == FrameStream.THIN;
  }

  /** Returns {@code frame} itself if it is not compressed. */
  public byte[] decompressFrame(byte[] frame) {
    FrameStream stream = FrameStream.findStream(frame);
    if (stream == null) {
      return frame;
    }
    ZstdDecompressCtx context = contexts.computeIfAbsent(stream, key -> startStream(key, frame));
    ByteBuffer input = ByteBuffer.wrap(frame, 1, frame.length - 1);
    ByteBuffer plain = buffer.clear();
    readStream(context, input, plain);
    while (input.hasRemaining() || !plain.hasRemaining()) {
      if (plain.capacity() > stream.maxPlainBytes) {
        throw new MalformedDataException(
            "a compressed frame has more than " + stream.maxPlainBytes + " bytes");
      }
      int capacity = Math.min(4 * plain.capacity(), stream.maxPlainBytes + 1);
      plain = ByteBuffer.allocate(capacity).put(plain.flip());
      readStream(context, input, plain);
    }
    return Arrays.copyOf(plain.array(), plain.position());
  }

  private static ZstdDecompressCtx startStream(FrameStream stream, byte[] frame) {
    byte[] header = stream.createHeader();
    if (!Arrays.equals(Arrays.copyOfRange(frame, 1, 1 + header.length), header)) {
      throw new MalformedDataException("a compressed stream does not have the expected header");
    }
    return new ZstdDecompressCtx();
  }

  private static void readStream(ZstdDecompressCtx context, ByteBuffer input, ByteBuffer plain) {
    try {
      if (context.decompressByteBufferStream(plain, input)) {
        throw new MalformedDataException("a compressed stream ends before its link");
      }
    } catch (ZstdException e) {
      throw new MalformedDataException("a frame cannot be decompressed", e);
    }
  }

  @Override
  public void close() {
    contexts.values().forEach(ZstdDecompressCtx::close);
  }
}

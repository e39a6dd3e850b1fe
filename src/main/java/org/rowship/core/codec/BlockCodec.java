package org.rowship.core.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;

/**
 * Encodes a list of changes as one block: its uncompressed size (0 if it is not compressed), the
 * shape of each change, the stamps, and then the keys and the values of each shape.
 */
public final class BlockCodec {
  /** The sum of {@link Change#getByteCount()} at which a writer ends a block. */
  public static final int TARGET_BYTES = 192 << 10;

  public static final int MAX_BLOCK_BYTES = Change.MAX_IMAGE_BYTES + (8 << 20);

  private static final int MIN_COMPRESSED_BYTES = 400;
  private static final int COMPRESSION_LEVEL = 1;

  private static final ContextPool<ZstdCompressCtx> COMPRESSORS =
      new ContextPool<>(() -> new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL));
  private static final ContextPool<ZstdDecompressCtx> DECOMPRESSORS =
      new ContextPool<>(ZstdDecompressCtx::new);

  private BlockCodec() {}

  private static final class Group {
    final int index;
    final int tableId;
    final int shapeId;
    final List<byte[]> keys = new ArrayList<>();
    final List<byte[]> values = new ArrayList<>();

    Group(int index, int tableId, int shapeId) {
      this.index = index;
      this.tableId = tableId;
      this.shapeId = shapeId;
    }
  }

  public static byte[] encode(List<Change> changes) {
    Encoder output = new Encoder((int) Change.sumByteCounts(changes) + 128);
    output.writeUnsigned(changes.size());
    Map<Integer, Group> groups = new LinkedHashMap<>();
    Group group = null;
    for (Change change : changes) {
      int nextIndex = groups.size();
      if (group == null || group.shapeId != change.shapeId()) {
        group =
            groups.computeIfAbsent(
                change.shapeId(), id -> new Group(nextIndex, change.key().tableId(), id));
      }
      output.writeUnsigned(group.index * 2L + (change.isDelete() ? 1 : 0));
      if (group.index == nextIndex) {
        output.writeSigned(group.tableId).writeSigned(group.shapeId);
      }
      group.keys.add(change.key().image());
      if (change.values() != null) {
        group.values.add(change.values());
      }
    }
    StampFields.encode(changes, output);
    for (Group images : groups.values()) {
      ImageColumns.encode(images.keys, output);
      ImageColumns.encode(images.values, output);
    }
    return compress(output);
  }

  public static List<Change> decode(byte[] block) {
    return parse(block, MAX_BLOCK_BYTES).createChanges();
  }

  /** Refuses a block that decompresses to more than {@code maxBytes}. */
  public static ParsedBlock parse(byte[] block, int maxBytes) {
    return new ParsedBlock(decompress(block, maxBytes));
  }

  private static byte[] compress(Encoder plain) {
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

  private static Decoder decompress(byte[] block, int maxBytes) {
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

package org.rowship.core.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowImage;
import org.rowship.core.change.RowKey;

/**
 * Encodes a list of changes as one block: its uncompressed size (0 if it is not compressed), the
 * shape of each change, the stamps, and then the keys and the values of each shape.
 */
public final class BlockCodec {
  /** The sum of {@link Change#getByteCount()} at which a writer ends a block. */
  public static final int TARGET_BYTES = 192 << 10;

  public static final int MAX_BLOCK_BYTES = Change.MAX_IMAGE_BYTES + (8 << 20);

  private static final int MAX_CHANGE_COUNT = 1 << 17;

  /**
   * A null value takes 1 byte in a block and 12 while it is decoded, so their number is limited.
   */
  private static final int MAX_CELL_COUNT = 1 << 20;

  private static final int MIN_COMPRESSED_BYTES = 400;
  private static final int COMPRESSION_LEVEL = 1;

  private BlockCodec() {}

  private static final class Group {
    final int index;
    final int tableId;
    final int shapeId;
    final List<byte[]> keys = new ArrayList<>();
    final List<byte[]> values = new ArrayList<>();
    int keyCount;
    int valueCount;

    Group(int index, int tableId, int shapeId) {
      this.index = index;
      this.tableId = tableId;
      this.shapeId = shapeId;
    }
  }

  public static byte[] encode(List<Change> changes) {
    Encoder output = new Encoder(changes.stream().mapToInt(Change::getByteCount).sum() + 128);
    output.writeUnsigned(changes.size());
    Map<Integer, Group> groups = new LinkedHashMap<>();
    for (Change change : changes) {
      int nextIndex = groups.size();
      Group group =
          groups.computeIfAbsent(
              change.shapeId(), id -> new Group(nextIndex, change.key().tableId(), id));
      output.writeUnsigned(group.index * 2L + (change.isDelete() ? 1 : 0));
      if (group.index == nextIndex) {
        output.writeSigned(group.tableId).writeSigned(group.shapeId);
      }
      group.keys.add(change.key().image());
      if (change.values() != null) {
        group.values.add(change.values());
      }
    }
    StampCodec.encode(changes, output);
    for (Group group : groups.values()) {
      ImageCodec.encode(group.keys, output);
      ImageCodec.encode(group.values, output);
    }
    return compress(output);
  }

  public static List<Change> decode(byte[] block) {
    return decode(block, MAX_BLOCK_BYTES);
  }

  /** Refuses a block that decompresses to more than {@code maxBytes}. */
  public static List<Change> decode(byte[] block, int maxBytes) {
    Decoder input = decompress(block, maxBytes);
    int count =
        input.readInt("a change count", Math.min(MAX_CHANGE_COUNT, input.getBuffer().length));
    int[] tags = new int[count];
    List<Group> groups = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      tags[index] = input.readInt("a shape index", groups.size() * 2 + 1);
      if (tags[index] / 2 == groups.size()) {
        groups.add(new Group(groups.size(), (int) input.readSigned(), (int) input.readSigned()));
      }
      Group group = groups.get(tags[index] / 2);
      group.keyCount++;
      group.valueCount += 1 - tags[index] % 2;
    }
    StampCodec.Decoded decoded = StampCodec.decode(count, input);
    int freeCellCount = MAX_CELL_COUNT;
    for (Group group : groups) {
      freeCellCount -= decodeImages(group.keyCount, freeCellCount, input, group.keys);
      freeCellCount -= decodeImages(group.valueCount, freeCellCount, input, group.values);
    }
    if (input.hasRemaining()) {
      throw new MalformedDataException("a block has bytes after its " + count + " changes");
    }
    Change[] changes = new Change[count];
    for (int index = count - 1; index >= 0; index--) {
      Group group = groups.get(tags[index] / 2);
      RowKey key = new RowKey(group.tableId, group.keys.get(--group.keyCount));
      byte[] values = tags[index] % 2 == 1 ? null : group.values.get(--group.valueCount);
      changes[index] =
          new Change(key, group.shapeId, values, decoded.stamps()[index], decoded.bases()[index]);
    }
    return Arrays.asList(changes);
  }

  /** Adds {@code count} images to {@code images}, and returns the number of their values. */
  private static int decodeImages(int count, int maxCellCount, Decoder input, List<byte[]> images) {
    images.addAll(Arrays.asList(ImageCodec.decode(count, maxCellCount, input)));
    return count == 0 ? 0 : count * RowImage.getColumnCount(images.get(0));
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
    long length =
        Zstd.compressByteArray(
            output.getBuffer(), start, capacity, plain.getBuffer(), 0, size, COMPRESSION_LEVEL);
    return Arrays.copyOf(output.getBuffer(), start + (int) length);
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
      long length = Zstd.decompressByteArray(plain, 0, size, block, start, block.length - start);
      if (length != size) {
        throw new MalformedDataException("a block has " + length + " bytes, expected " + size);
      }
    } catch (ZstdException e) {
      throw new MalformedDataException("a block cannot be decompressed", e);
    }
    return new Decoder(plain);
  }
}

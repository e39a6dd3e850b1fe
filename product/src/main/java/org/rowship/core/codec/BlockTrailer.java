package org.rowship.core.codec;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.change.ChangeKind;

/**
 * The {@link ChangeKind kinds} and the {@link Change#unchangedColumns masks} of a block, in a
 * skippable frame after its zstd frame. Every zstd decoder ignores such a frame (RFC 8878), so
 * format 3 can read and relay the block. A block without a specified kind or a mask has none.
 *
 * <p>For each specified kind, the content has the distance from the previous one's change, and the
 * new key or an empty string. For each change it then has the index of its mask, and the mask
 * itself at its first use.
 */
final class BlockTrailer {
  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_ENTRY_BYTES = ChangeKind.MAX_NEW_KEY_BYTES + 32;

  private final Map<Integer, ChangeKind> kindsByIndex = new HashMap<>();
  private long[] masks = new long[0];

  /** Validates the trailer of {@code block}, which has been decompressed. */
  BlockTrailer(byte[] block, int changeCount) {
    int start = Compression.findFrameEnd(block);
    if (start == block.length) {
      return;
    }
    ByteBuffer frame =
        ByteBuffer.wrap(block, start, block.length - start).order(ByteOrder.LITTLE_ENDIAN);
    if (frame.remaining() < HEADER_BYTES
        || frame.getInt() != SKIPPABLE_FRAME_MAGIC
        || frame.getInt() != frame.remaining()) {
      throw new MalformedDataException(
          "a block has bytes after its zstd frame that are no trailer");
    }
    Decoder content =
        Compression.decompress(
            Arrays.copyOfRange(block, frame.position(), block.length),
            changeCount * MAX_ENTRY_BYTES);
    readKinds(content, changeCount);
    readMasks(content, changeCount);
  }

  /** Returns an empty array if no change has a specified kind or a mask. */
  static byte[] encode(List<Change> changes) {
    int kindCount = 0;
    long maskUnion = 0;
    for (Change change : changes) {
      kindCount += change.kind().isEdit() ? 1 : 0;
      maskUnion |= change.unchangedColumns();
    }
    if (kindCount == 0 && maskUnion == 0) {
      return new byte[0];
    }
    Encoder content = new Encoder(changes.size() + 32).writeUnsigned(kindCount);
    writeKinds(changes, content);
    writeMasks(changes, content);
    byte[] compressed = Compression.compress(content);
    return ByteBuffer.allocate(HEADER_BYTES + compressed.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(SKIPPABLE_FRAME_MAGIC)
        .putInt(compressed.length)
        .put(compressed)
        .array();
  }

  ChangeKind getKind(int index) {
    return kindsByIndex.isEmpty()
        ? ChangeKind.UNSPECIFIED
        : kindsByIndex.getOrDefault(index, ChangeKind.UNSPECIFIED);
  }

  long getUnchangedColumns(int index) {
    return masks.length == 0 ? 0 : masks[index];
  }

  private static void writeKinds(List<Change> changes, Encoder content) {
    int distance = 0;
    for (Change change : changes) {
      if (change.kind().isEdit()) {
        String newKey = change.kind().newKey();
        content.writeUnsigned(distance).writeString(newKey == null ? "" : newKey);
        distance = 0;
      } else {
        distance++;
      }
    }
  }

  private static void writeMasks(List<Change> changes, Encoder content) {
    Map<Long, Integer> indexesByMask = new HashMap<>();
    long previousMask = 0;
    int index = -1;
    for (Change change : changes) {
      int nextIndex = indexesByMask.size();
      if (index < 0 || change.unchangedColumns() != previousMask) {
        previousMask = change.unchangedColumns();
        index = indexesByMask.computeIfAbsent(previousMask, mask -> nextIndex);
      }
      content.writeUnsigned(index);
      if (index == nextIndex) {
        content.writeSigned(previousMask);
      }
    }
  }

  private void readKinds(Decoder content, int changeCount) {
    int index = 0;
    for (int count = content.readInt("a kind count", changeCount); count > 0; count--) {
      index += content.readInt("the distance of a change kind", changeCount);
      if (index >= changeCount) {
        throw new MalformedDataException(
            "a block has a kind for change " + index + " of " + changeCount);
      }
      String newKey = content.readString();
      kindsByIndex.put(
          index++, newKey.isEmpty() ? ChangeKind.EDIT : ChangeKind.ofKeyChange(newKey));
    }
  }

  private void readMasks(Decoder content, int changeCount) {
    masks = new long[changeCount];
    long[] distinctMasks = new long[changeCount];
    int distinctCount = 0;
    for (int row = 0; row < changeCount; row++) {
      int index = content.readInt("a mask index", distinctCount);
      if (index == distinctCount) {
        distinctMasks[distinctCount++] = content.readSigned();
      }
      masks[row] = distinctMasks[index];
    }
  }
}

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
 * The specified {@link ChangeKind kinds} of a block, in a skippable frame after its zstd frame.
 * Every zstd decoder ignores such a frame (RFC 8878), so format 3 can read and relay the block. A
 * block without a specified kind has none.
 *
 * <p>For each kind, the content has the distance from the previous one's change, and the new key or
 * an empty string.
 */
final class KindFrame {
  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_ENTRY_BYTES = ChangeKind.MAX_NEW_KEY_BYTES + 8;

  private KindFrame() {}

  /** Returns an empty array if no change has a specified kind. */
  static byte[] encode(List<Change> changes) {
    Encoder content = new Encoder();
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
    if (content.getSize() == 0) {
      return new byte[0];
    }
    byte[] compressed = Compression.compress(content);
    return ByteBuffer.allocate(HEADER_BYTES + compressed.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(SKIPPABLE_FRAME_MAGIC)
        .putInt(compressed.length)
        .put(compressed)
        .array();
  }

  /** Returns the kinds by the indexes of their changes. {@code block} has been decompressed. */
  static Map<Integer, ChangeKind> decode(byte[] block, int changeCount) {
    int start = Compression.findFrameEnd(block);
    if (start == block.length) {
      return Map.of();
    }
    ByteBuffer frame =
        ByteBuffer.wrap(block, start, block.length - start).order(ByteOrder.LITTLE_ENDIAN);
    if (frame.remaining() < HEADER_BYTES
        || frame.getInt() != SKIPPABLE_FRAME_MAGIC
        || frame.getInt() != frame.remaining()) {
      throw new MalformedDataException("a block has bytes after its zstd frame that are no kinds");
    }
    Decoder content =
        Compression.decompress(
            Arrays.copyOfRange(block, frame.position(), block.length),
            changeCount * MAX_ENTRY_BYTES);
    Map<Integer, ChangeKind> kindsByIndex = new HashMap<>();
    for (int index = 0; content.hasRemaining(); index++) {
      index += content.readInt("the distance of a change kind", changeCount);
      if (index >= changeCount) {
        throw new MalformedDataException(
            "a block has a kind for change " + index + " of " + changeCount);
      }
      String newKey = content.readString();
      kindsByIndex.put(index, newKey.isEmpty() ? ChangeKind.EDIT : ChangeKind.ofKeyChange(newKey));
    }
    return kindsByIndex;
  }
}

package org.rowship.core.codec;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.ChangeKind;

/**
 * The {@link ChangeKind kinds} and the {@link Change#unchangedColumns masks} of a block, in a
 * skippable frame after its zstd frame. Every zstd decoder ignores such a frame (RFC 8878), so
 * format 3 can read and relay the block. A block without a specified kind or a mask has none.
 *
 * <p>The content is that of format 4. For each specified kind, it has the distance from the
 * previous one's change, and the new key or an empty string.
 *
 * <p>The masks are in a second skippable frame, after the zstd frame of the kinds, where format 4
 * ignores them. That zstd frame cannot be empty, so a block without kinds has a placeholder: {@link
 * ChangeKind#EDIT} for a change that cannot be a transfer, which has no effect in format 4. The
 * second frame states whether it does. For each change it then has the index of its mask, and the
 * mask itself at its first use.
 */
final class BlockTrailer {
  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_ENTRY_BYTES = ChangeKind.MAX_NEW_KEY_BYTES + 32;

  private final Map<Integer, ChangeKind> kindsByIndex = new HashMap<>();
  private long[] masks = new long[0];

  /** Validates the trailer of {@code block}, which has been decompressed. */
  BlockTrailer(byte[] block, int changeCount) {
    byte[] kindBytes = readSkippableFrame(block);
    if (kindBytes == null) {
      return;
    }
    readKinds(Compression.decompress(kindBytes, changeCount * MAX_ENTRY_BYTES), changeCount);
    byte[] maskBytes = readSkippableFrame(kindBytes);
    if (maskBytes != null) {
      Decoder content = Compression.decompress(maskBytes, changeCount * MAX_ENTRY_BYTES);
      if (content.readBoolean()) {
        kindsByIndex.clear();
      }
      readMasks(content, changeCount);
    }
  }

  /** Returns an empty array if no change has a specified kind or a mask. */
  static byte[] encode(List<Change> changes) {
    Encoder kinds = new Encoder();
    writeKinds(changes, kinds);
    boolean lacksKinds = kinds.getSize() == 0;
    boolean hasMasks = Iterables.any(changes, change -> change.unchangedColumns() != 0);
    if (hasMasks && lacksKinds) {
      // Masks are only hints, so a block without a suitable change omits them.
      int index = Iterables.indexOf(changes, change -> !change.stamp().mayBeTransfer());
      if (index >= 0) {
        kinds.writeUnsigned(index).writeString("");
      }
    }
    if (kinds.getSize() == 0) {
      return new byte[0];
    } else if (!hasMasks) {
      return createSkippableFrame(Compression.compress(kinds));
    }
    Encoder maskContent = new Encoder(changes.size() + 32).writeBoolean(lacksKinds);
    writeMasks(changes, maskContent);
    return createSkippableFrame(
        Bytes.concat(
            Compression.compressToFrame(kinds),
            createSkippableFrame(Compression.compress(maskContent))));
  }

  private static byte[] createSkippableFrame(byte[] content) {
    return ByteBuffer.allocate(HEADER_BYTES + content.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(SKIPPABLE_FRAME_MAGIC)
        .putInt(content.length)
        .put(content)
        .array();
  }

  /** Returns the content that follows the zstd frame of the valid {@code compressed}, or null. */
  private static byte @Nullable [] readSkippableFrame(byte[] compressed) {
    int start = Compression.findFrameEnd(compressed);
    if (start == compressed.length) {
      return null;
    }
    ByteBuffer frame =
        ByteBuffer.wrap(compressed, start, compressed.length - start)
            .order(ByteOrder.LITTLE_ENDIAN);
    if (frame.remaining() < HEADER_BYTES
        || frame.getInt() != SKIPPABLE_FRAME_MAGIC
        || frame.getInt() != frame.remaining()) {
      throw new MalformedDataException(
          "a block has bytes after its zstd frame that are no trailer");
    }
    return Arrays.copyOfRange(compressed, frame.position(), compressed.length);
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
    for (int index = 0; content.hasRemaining(); index++) {
      index += content.readInt("the distance of a change kind", changeCount);
      if (index >= changeCount) {
        throw new MalformedDataException(
            "a block has a kind for change " + index + " of " + changeCount);
      }
      String newKey = content.readString();
      kindsByIndex.put(index, newKey.isEmpty() ? ChangeKind.EDIT : ChangeKind.ofKeyChange(newKey));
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

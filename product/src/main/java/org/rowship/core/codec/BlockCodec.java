package org.rowship.core.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;

/**
 * Encodes a list of changes as one block: its uncompressed size (0 if it is not compressed), the
 * schema version of each change, the stamps, and then the keys and the values of each schema
 * version. A {@link BlockTrailer} can follow.
 */
public final class BlockCodec {
  /** The sum of {@link Change#getByteCount()} at which a writer ends a block. */
  public static final int TARGET_BYTES = 192 << 10;

  public static final int MAX_BLOCK_BYTES = Change.MAX_IMAGE_BYTES + (8 << 20);

  private BlockCodec() {}

  private static final class Group {
    final int index;
    final int tableId;
    final int schemaVersionId;
    final List<byte[]> keys = new ArrayList<>();
    final List<byte[]> values = new ArrayList<>();

    Group(int index, int tableId, int schemaVersionId) {
      this.index = index;
      this.tableId = tableId;
      this.schemaVersionId = schemaVersionId;
    }
  }

  public static byte[] encode(List<Change> changes) {
    Encoder output = new Encoder((int) Change.sumByteCounts(changes) + 128);
    output.writeUnsigned(changes.size());
    // The links of all tables have the same schema version ID.
    Map<List<Integer>, Group> groups = new LinkedHashMap<>();
    Group group = null;
    for (Change change : changes) {
      int nextIndex = groups.size();
      int tableId = change.key().tableId();
      if (group == null
          || group.tableId != tableId
          || group.schemaVersionId != change.schemaVersionId()) {
        group =
            groups.computeIfAbsent(
                List.of(tableId, change.schemaVersionId()),
                ids -> new Group(nextIndex, tableId, change.schemaVersionId()));
      }
      output.writeUnsigned(group.index * 2L + (change.isDelete() ? 1 : 0));
      if (group.index == nextIndex) {
        output.writeSigned(group.tableId).writeSigned(group.schemaVersionId);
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
    byte[] trailer = BlockTrailer.encode(changes);
    if (trailer.length == 0) {
      return Compression.compress(output);
    }
    byte[] frame = Compression.compressToFrame(output);
    return ByteBuffer.allocate(frame.length + trailer.length).put(frame).put(trailer).array();
  }

  public static List<Change> decode(byte[] block) {
    return parse(block, MAX_BLOCK_BYTES).createChanges();
  }

  /** Refuses a block that decompresses to more than {@code maxBytes}. */
  public static ParsedBlock parse(byte[] block, int maxBytes) {
    return new ParsedBlock(block, maxBytes);
  }
}

package org.rowship.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;

/** A valid block whose rows are still in columns. Parsing copies none of them. */
public final class ParsedBlock {
  private static final int MAX_CHANGE_COUNT = 1 << 17;

  /**
   * A null value takes 1 byte in a block and 12 while it is decoded, so their number is limited.
   */
  private static final int MAX_CELL_COUNT = 1 << 20;

  /** The changes of one schema version. */
  private static final class Group {
    final int tableId;
    final int schemaVersionId;
    int keyCount;
    int valueCount;

    Group(int tableId, int schemaVersionId) {
      this.tableId = tableId;
      this.schemaVersionId = schemaVersionId;
    }
  }

  private final List<Group> groups = new ArrayList<>();

  /** For each change, twice the index of its group, plus 1 for a delete. */
  private final int[] tags;

  private final StampFields stamps;

  /** The keys and then the values of each group. */
  private final List<ImageColumns> columns = new ArrayList<>();

  private final BlockTrailer trailer;

  ParsedBlock(byte[] block, int maxBytes) {
    Decoder input = Compression.decompress(block, maxBytes);
    tags = readTags(input);
    trailer = new BlockTrailer(block, tags.length);
    stamps = new StampFields(tags.length, input);
    int freeCellCount = MAX_CELL_COUNT;
    for (Group group : groups) {
      for (int imageCount : new int[] {group.keyCount, group.valueCount}) {
        ImageColumns images = new ImageColumns(imageCount, freeCellCount, input);
        freeCellCount -= images.getCellCount();
        columns.add(images);
      }
    }
    if (input.hasRemaining()) {
      throw new MalformedDataException("a block has bytes after its " + tags.length + " changes");
    }
  }

  public int getChangeCount() {
    return tags.length;
  }

  /** Returns the sum of {@link Change#getByteCount()}. */
  public long getImageBytes() {
    long byteCount = (long) tags.length * Change.STAMP_BYTES;
    for (ImageColumns images : columns) {
      byteCount += images.getImageBytes();
    }
    return byteCount;
  }

  public ChangeId getId(int index) {
    return stamps.getId(index);
  }

  public ChangeId getBase(int index) {
    return stamps.getBase(index);
  }

  public Stamp getStamp(int index) {
    return stamps.getStamp(index);
  }

  public List<Change> createChanges() {
    byte[][][] images = new byte[columns.size()][][];
    for (int index = 0; index < images.length; index++) {
      images[index] = columns.get(index).createImages();
    }
    return Arrays.asList(joinColumns(images));
  }

  public PackedBlock packChanges() {
    List<PackedBlock.Group> packed = new ArrayList<>();
    for (int index = 0; index < groups.size(); index++) {
      packed.add(
          new PackedBlock.Group(
              groups.get(index).tableId,
              groups.get(index).schemaVersionId,
              columns.get(2 * index).packImages(),
              columns.get(2 * index + 1).packImages()));
    }
    return new PackedBlock(packed, tags, stamps, trailer);
  }

  private Change[] joinColumns(byte[][][] images) {
    int[] nextRows = new int[images.length];
    Change[] changes = new Change[tags.length];
    for (int index = 0; index < changes.length; index++) {
      Group group = groups.get(tags[index] / 2);
      int keyIndex = tags[index] & ~1;
      changes[index] =
          new Change(
              new RowKey(group.tableId, images[keyIndex][nextRows[keyIndex]++]),
              group.schemaVersionId,
              tags[index] == keyIndex ? images[keyIndex + 1][nextRows[keyIndex + 1]++] : null,
              stamps.getStamp(index),
              stamps.getBase(index),
              trailer.getKind(index),
              trailer.getUnchangedColumns(index));
    }
    return changes;
  }

  private int[] readTags(Decoder input) {
    int maxCount = Math.min(MAX_CHANGE_COUNT, input.getBuffer().length);
    int[] values = new int[input.readInt("a change count", maxCount)];
    for (int index = 0; index < values.length; index++) {
      values[index] = input.readInt("a schema version index", groups.size() * 2 + 1);
      if (values[index] / 2 == groups.size()) {
        groups.add(new Group((int) input.readSigned(), (int) input.readSigned()));
      }
      Group group = groups.get(values[index] / 2);
      group.keyCount++;
      group.valueCount += 1 - values[index] % 2;
    }
    return values;
  }
}

package org.rowship.log;

import com.google.common.primitives.Ints;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.Parcel;

/** Reads back the blocks that {@link ParcelWriter} stored, one at a time. */
public final class ParcelReader {
  private final SegmentStore store;
  private final Parcel parcel;
  private byte[] part = new byte[0];
  private int partOffset;
  private int nextPartIndex;

  public ParcelReader(SegmentStore store, Parcel parcel) {
    this.store = store;
    this.parcel = parcel;
  }

  public boolean hasNextBlock() {
    return partOffset < part.length || nextPartIndex < parcel.partCount();
  }

  public List<Change> readBlock() throws SQLException {
    int length = Ints.fromByteArray(readBytes(Integer.BYTES));
    if (length < 0 || length > BlockCodec.MAX_BLOCK_BYTES) {
      throw new MalformedDataException(
          "a block has " + length + " bytes, expected at most " + BlockCodec.MAX_BLOCK_BYTES);
    }
    return BlockCodec.decode(readBytes(length));
  }

  private byte[] readBytes(int length) throws SQLException {
    byte[] bytes = new byte[length];
    for (int offset = 0; offset < length; ) {
      if (partOffset == part.length) {
        int index = nextPartIndex++;
        part =
            store.readPart(parcel.id(), index).stream()
                .findFirst()
                .orElseThrow(
                    () ->
                        new MalformedDataException(
                            "parcel " + parcel.id() + " has no part " + index));
        partOffset = 0;
      }
      int copiedLength = Math.min(length - offset, part.length - partOffset);
      System.arraycopy(part, partOffset, bytes, offset, copiedLength);
      offset += copiedLength;
      partOffset += copiedLength;
    }
    return bytes;
  }
}

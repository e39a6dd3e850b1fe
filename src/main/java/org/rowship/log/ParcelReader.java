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
  private final long parcelId;
  private final PartSource source;
  private byte[] part = new byte[0];
  private int partOffset;
  private int nextPartIndex;

  /** Tells where a parcel ends. It may wait for a part that is still to be stored. */
  @FunctionalInterface
  public interface PartSource {
    boolean hasPart(int index) throws SQLException;
  }

  public ParcelReader(SegmentStore store, Parcel parcel) {
    this(store, parcel.id(), index -> index < parcel.partCount());
  }

  public ParcelReader(SegmentStore store, long parcelId, PartSource source) {
    this.store = store;
    this.parcelId = parcelId;
    this.source = source;
  }

  public boolean hasNextBlock() throws SQLException {
    return partOffset < part.length || source.hasPart(nextPartIndex);
  }

  public List<Change> readBlock() throws SQLException {
    return BlockCodec.decode(readRawBlock());
  }

  public byte[] readRawBlock() throws SQLException {
    int length = Ints.fromByteArray(readBytes(Integer.BYTES));
    if (length < 0 || length > BlockCodec.MAX_BLOCK_BYTES) {
      throw new MalformedDataException(
          "a block has " + length + " bytes, expected at most " + BlockCodec.MAX_BLOCK_BYTES);
    }
    return readBytes(length);
  }

  private byte[] readBytes(int length) throws SQLException {
    byte[] bytes = new byte[length];
    for (int offset = 0; offset < length; ) {
      if (partOffset == part.length) {
        int index = nextPartIndex++;
        List<byte[]> stored = source.hasPart(index) ? store.readPart(parcelId, index) : List.of();
        if (stored.isEmpty()) {
          throw new MalformedDataException("parcel " + parcelId + " has no part " + index);
        }
        part = stored.get(0);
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

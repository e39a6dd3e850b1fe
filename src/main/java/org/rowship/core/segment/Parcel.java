package org.rowship.core.segment;

import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;

/** A sequence of blocks that is too large for one message, stored and sent as numbered parts. */
public record Parcel(long id, int partCount, long byteCount) {
  /** One part crosses a link of 50 kbit/s in 8 seconds. */
  public static final int PART_BYTES = 48 << 10;

  public void encode(Encoder output) {
    output.writeUnsigned(id).writeUnsigned(partCount).writeUnsigned(byteCount);
  }

  public static Parcel decode(Decoder input) {
    return new Parcel(
        input.readUnsigned(),
        input.readInt("a part count", Integer.MAX_VALUE),
        input.readLong("a parcel size", Long.MAX_VALUE));
  }
}

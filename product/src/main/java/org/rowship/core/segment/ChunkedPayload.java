package org.rowship.core.segment;

import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;

/** A sequence of blocks that is too large for one message, stored and sent as numbered chunks. */
public record ChunkedPayload(long id, int chunkCount, long byteCount) {
  /** One chunk crosses a link of 50 kbit/s in 8 seconds. */
  public static final int CHUNK_BYTES = 48 << 10;

  public void encode(Encoder output) {
    output.writeUnsigned(id).writeUnsigned(chunkCount).writeUnsigned(byteCount);
  }

  public static ChunkedPayload decode(Decoder input) {
    return new ChunkedPayload(
        input.readUnsigned(),
        input.readInt("a chunk count", Integer.MAX_VALUE),
        input.readLong("a payload size", Long.MAX_VALUE));
  }
}

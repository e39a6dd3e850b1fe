package org.rowship.storage.log;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The low half is the CRC-32C of an encoded segment. The high half is that of the prefix that
 * {@link LogRetention} reads, which is shorter by the length of the block.
 */
final class SegmentChecksum {
  private SegmentChecksum() {}

  static long computeChecksum(byte[] encoded, int blockLength) {
    long prefixChecksum =
        ChunkChecksum.computeChecksum(Arrays.copyOf(encoded, encoded.length - blockLength));
    return (prefixChecksum << Integer.SIZE)
        | Integer.toUnsignedLong(ChunkChecksum.computeChecksum(encoded));
  }

  static boolean matchesSegment(@Nullable Long checksum, byte[] encoded) {
    return checksum == null || checksum.intValue() == ChunkChecksum.computeChecksum(encoded);
  }

  /** {@code prefix} may also be the whole segment. */
  static boolean matchesPrefix(@Nullable Long checksum, byte[] prefix) {
    return (checksum != null
            && (int) (checksum >> Integer.SIZE) == ChunkChecksum.computeChecksum(prefix))
        || matchesSegment(checksum, prefix);
  }
}

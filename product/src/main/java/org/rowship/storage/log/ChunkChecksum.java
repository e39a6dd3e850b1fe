package org.rowship.storage.log;

import java.util.zip.CRC32C;

/** Detects damage to a stored chunk, which neighbors would log and relay without decoding it. */
public final class ChunkChecksum {
  private ChunkChecksum() {}

  public static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}

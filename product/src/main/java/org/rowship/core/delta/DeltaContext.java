package org.rowship.core.delta;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.version.VersionVector;

/** What the column deltas of all links of one office share. It is thread-safe. */
public final class DeltaContext {
  private static final long MAX_MEMORY_BYTES = 32 << 20;

  final BaseReader baseReader;
  final Supplier<VersionVector> applied;
  final ToIntFunction<List<byte[]>> checksumFunction;
  final SharedBatches sharedBatches = new SharedBatches();
  private final long maxMemoryBytes;
  private final int chunkBytes;
  private long memoryBytes;

  /** {@code applied} supplies the changes that {@code baseReader} can see. */
  public DeltaContext(BaseReader baseReader, Supplier<VersionVector> applied) {
    this(
        baseReader,
        applied,
        DeltaContext::computeChecksum,
        MAX_MEMORY_BYTES,
        ChunkedPayload.CHUNK_BYTES);
  }

  /** Lets a test plant a fault in the checksum, exhaust the memory, or split small blocks. */
  public DeltaContext(
      BaseReader baseReader,
      Supplier<VersionVector> applied,
      ToIntFunction<List<byte[]>> checksumFunction,
      long maxMemoryBytes,
      int chunkBytes) {
    this.chunkBytes = chunkBytes;
    this.baseReader = baseReader;
    this.applied = applied;
    this.checksumFunction = checksumFunction;
    this.maxMemoryBytes = maxMemoryBytes;
  }

  /** Returns the size of an aligned payload's chunks. */
  public int getChunkBytes() {
    return chunkBytes;
  }

  /** Returns the CRC-32C of the concatenated {@code images}. */
  public static int computeChecksum(List<byte[]> images) {
    Hasher hasher = Hashing.crc32c().newHasher();
    images.forEach(hasher::putBytes);
    return hasher.hash().asInt();
  }

  /**
   * Returns whether a user that has {@code usedBytes} may take more. The sender and the receiver of
   * a link are two users, and each leaves as much free as it has, so none can exclude the others.
   */
  synchronized boolean hasMemory(long usedBytes) {
    return memoryBytes + usedBytes < maxMemoryBytes;
  }

  /** A negative {@code byteCount} releases memory. */
  synchronized void addMemory(long byteCount) {
    memoryBytes += byteCount;
  }

  public synchronized long getMemoryBytes() {
    return memoryBytes;
  }
}

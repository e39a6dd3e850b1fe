package org.rowship.core.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.Encoder;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.FormatVersion;

/**
 * Filters one segment's chunked payload for one partial office, a block at a time. The same input
 * gives the same chunks under the same ID, so an interrupted transfer resumes, also at another hub.
 */
public final class PayloadFilter {
  private static final int CHUNKS_PER_BLOCK = BlockCodec.TARGET_BYTES / ChunkedPayload.CHUNK_BYTES;

  private final Segment original;
  private final Subscription subscription;
  private final int chunkBytes;
  private final long payloadId;
  private final List<Change> changes = new ArrayList<>();
  private final Deque<byte[]> chunks = new ArrayDeque<>();
  private final ByteBuffer lastChunk;
  private List<FilteredSample> samples = List.of();
  private long blockImageBytes;
  private long imageBytes;
  private long rowCount;
  private long readRowCount;
  private long byteCount;
  private int chunkCount;

  /**
   * {@code original} has a chunked payload. {@code chunkBytes} is smaller than usual only in tests.
   */
  public PayloadFilter(Segment original, Subscription subscription, int chunkBytes) {
    this.original = original;
    this.subscription = subscription;
    this.chunkBytes = chunkBytes;
    lastChunk = ByteBuffer.allocate(chunkBytes);
    // Another release can encode the same changes differently.
    Encoder identity =
        new Encoder()
            .writeUnsigned(requireNonNull(original.chunkedPayload()).id())
            .writeString(FormatVersion.RELEASE);
    payloadId = Hashing.sha256().hashBytes(subscription.encode(identity).toByteArray()).asLong();
  }

  public long getPayloadId() {
    return payloadId;
  }

  /** Returns how many changes of the original it has read. */
  public long getReadRowCount() {
    return readRowCount;
  }

  public void addBlock(ScopeIndex index) {
    List<Change> held = index.selectChanges(subscription);
    changes.addAll(held);
    blockImageBytes += Change.sumByteCounts(held);
    samples = FilteredSample.merge(samples, index.getSamples());
    readRowCount += index.getChangeCount();
    if (blockImageBytes >= (long) CHUNKS_PER_BLOCK * chunkBytes) {
      writeBlock();
    }
  }

  /** Removes and returns the next chunk of the filtered payload, if it is complete. */
  public byte @Nullable [] pollChunk() {
    return chunks.poll();
  }

  /**
   * Follows the last block, and completes the last chunks. The result must be sent after those. It
   * has its changes inline if they are less than one block.
   */
  public Segment finishSegment() {
    Segment segment;
    if (byteCount == 0) {
      segment = Segment.ofChanges(original.origin(), original.counters(), changes);
    } else {
      if (!changes.isEmpty()) {
        writeBlock();
      }
      if (lastChunk.position() > 0) {
        endChunk();
      }
      segment =
          new Segment(
              original.origin(),
              original.counters(),
              rowCount,
              imageBytes,
              new byte[0],
              new ChunkedPayload(payloadId, chunkCount, byteCount));
    }
    return segment
        .withDependencyVector(original.dependencyVector())
        .withFilteredSamples(segment.rowCount() < readRowCount ? samples : List.of());
  }

  private void writeBlock() {
    byte[] block = BlockCodec.encode(changes);
    byte[] bytes = Bytes.concat(Ints.toByteArray(block.length), block);
    for (int offset = 0; offset < bytes.length; ) {
      int length = Math.min(bytes.length - offset, chunkBytes - lastChunk.position());
      lastChunk.put(bytes, offset, length);
      offset += length;
      if (!lastChunk.hasRemaining()) {
        endChunk();
      }
    }
    byteCount += bytes.length;
    rowCount += changes.size();
    imageBytes += blockImageBytes;
    changes.clear();
    blockImageBytes = 0;
  }

  private void endChunk() {
    chunks.add(Arrays.copyOf(lastChunk.array(), lastChunk.position()));
    lastChunk.clear();
    chunkCount++;
  }
}

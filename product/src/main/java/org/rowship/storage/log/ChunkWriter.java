package org.rowship.storage.log;

import com.google.common.primitives.Ints;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.shipping.Message.Chunk;

/** Stores a sequence of blocks, each after its length, as the chunks of a new chunked payload. */
public final class ChunkWriter {
  private static final int MAX_QUEUED_CHUNK_COUNT = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final LogWriter writer;
  private final int officeId;
  private final long payloadId = RANDOM.nextLong();
  private final Deque<CompletableFuture<Void>> queuedChunks = new ArrayDeque<>();
  private final byte[] chunk = new byte[ChunkedPayload.CHUNK_BYTES];
  private int chunkSize;
  private int chunkCount;
  private long byteCount;

  public ChunkWriter(LogWriter writer, int officeId) {
    this.writer = writer;
    this.officeId = officeId;
  }

  /**
   * Queues a chunked payload of one block without waiting. A segment that is appended later follows
   * it.
   */
  public static ChunkedPayload queuePayload(LogWriter writer, int officeId, byte[] block) {
    ChunkWriter chunkWriter = new ChunkWriter(writer, officeId);
    chunkWriter.queueBlock(block);
    return chunkWriter.queueLastChunk();
  }

  public void writeBlock(byte[] block) throws InterruptedException {
    queueBlock(block);
    awaitQueuedChunks(MAX_QUEUED_CHUNK_COUNT);
  }

  /**
   * Returns the first chunks of the unfinished chunked payload, as far as they are known to be in
   * the log.
   */
  public ChunkedPayload getLoggedPrefix() {
    int loggedCount = chunkCount - queuedChunks.size();
    return new ChunkedPayload(
        payloadId, loggedCount, (long) loggedCount * ChunkedPayload.CHUNK_BYTES);
  }

  /** Returns once all chunks are in the log. */
  public ChunkedPayload finish() throws InterruptedException {
    ChunkedPayload chunkedPayload = queueLastChunk();
    awaitQueuedChunks(0);
    return chunkedPayload;
  }

  private void queueBlock(byte[] block) {
    writeBytes(Ints.toByteArray(block.length));
    writeBytes(block);
  }

  private ChunkedPayload queueLastChunk() {
    if (chunkSize > 0) {
      queueChunk();
    }
    return new ChunkedPayload(payloadId, chunkCount, byteCount);
  }

  private void writeBytes(byte[] bytes) {
    for (int offset = 0; offset < bytes.length; ) {
      int length = Math.min(bytes.length - offset, chunk.length - chunkSize);
      System.arraycopy(bytes, offset, chunk, chunkSize, length);
      offset += length;
      chunkSize += length;
      if (chunkSize == chunk.length) {
        queueChunk();
      }
    }
    byteCount += bytes.length;
  }

  private void queueChunk() {
    queuedChunks.add(
        writer.append(
            officeId,
            List.of(new Chunk(payloadId, chunkCount++, Arrays.copyOf(chunk, chunkSize))),
            List.of()));
    chunkSize = 0;
  }

  /** Returns once at most {@code maxCount} chunks wait for the log. */
  public void awaitQueuedChunks(int maxCount) throws InterruptedException {
    while (queuedChunks.size() > maxCount) {
      try {
        queuedChunks.remove().get();
      } catch (ExecutionException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}

package org.rowship.core.delta;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.ColumnMask;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.codec.ParsedBlock;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message;

/**
 * The rules by which a chunked payload crosses a link as deltas. The receiver stores an aligned
 * payload, in which each block starts a chunk. A block has as many chunks whether it is sent as it
 * is or rebuilt from a batch, so an interrupted transfer resumes by its chunk count.
 */
public final class BlockChunks {
  /** A miss repeats a block's rows in one frame, which must cross a link that keeps dropping. */
  private static final int MAX_REPLY_SECONDS = 4;

  private static final int MIN_MAX_BLOCK_BYTES = 256 << 10;

  /** The receiver keeps the chunks of an abandoned transfer for days. */
  private static final int MAX_ABANDONED_CHUNK_COUNT = 128;

  private BlockChunks() {}

  /**
   * Returns a new ID for each transfer. Its rebuilt blocks can have other bytes than those of an
   * earlier one, whose chunks the receiver may have relayed before it lost them.
   */
  public static long createAlignedId(
      ChunkedPayload original, long senderOrigin, long receiverOrigin, long nowNanos) {
    Encoder identity =
        new Encoder()
            .writeUnsigned(original.id())
            .writeUnsigned(senderOrigin)
            .writeUnsigned(receiverOrigin)
            .writeUnsigned(nowNanos);
    return Hashing.sha256().hashBytes(identity.toByteArray()).asLong();
  }

  /** A link is found to be thin only after it has carried some chunks. */
  public static boolean isWorthRestarting(ChunkedPayload original, int sentChunkCount) {
    return sentChunkCount <= Math.min(MAX_ABANDONED_CHUNK_COUNT, original.chunkCount() / 4);
  }

  /** Returns the length above which a block is sent as it is. */
  public static long getMaxBlockBytes(long linkBytesPerSecond) {
    return Math.min(
        BatchCodec.MAX_IMAGE_BYTES,
        Math.max(MIN_MAX_BLOCK_BYTES, MAX_REPLY_SECONDS * linkBytesPerSecond));
  }

  public static int countChunks(int blockLength, int chunkBytes) {
    return (Integer.BYTES + blockLength + chunkBytes - 1) / chunkBytes;
  }

  /**
   * Returns {@code block} as a segment for a batch, or null if that would be large and save little.
   * Live changes can pass between chunks, but not within a batch.
   */
  public static @Nullable Segment wrapBlock(long origin, byte[] block) {
    if (new Decoder(block).readUnsigned() > Segment.MAX_INLINE_BYTES) {
      return null;
    }
    ParsedBlock parsed = BlockCodec.parse(block, Segment.MAX_INLINE_BYTES);
    if (parsed.getImageBytes() > Segment.MAX_INLINE_BYTES) {
      return null;
    }
    List<Change> changes = parsed.createChanges();
    long sentImageBytes = parsed.getImageBytes();
    for (Change change : changes) {
      if (change.values() != null) {
        sentImageBytes -= ColumnMask.sumValueBytes(change.values(), change.unchangedColumns());
      }
    }
    double sentBytes = (double) block.length * sentImageBytes / parsed.getImageBytes();
    return sentBytes <= Math.max(2 * ChunkedPayload.CHUNK_BYTES, block.length / 2)
        ? new Segment(
            origin,
            Segment.collectCounters(changes),
            changes.size(),
            parsed.getImageBytes(),
            block,
            null)
        : null;
  }

  /** Returns the chunks for the rebuilt {@code segments} of {@code message}. */
  static List<Message> createChunks(Message.PayloadBlock message, List<Segment> segments) {
    byte[] block = segments.size() == 1 ? segments.get(0).block() : new byte[0];
    int chunkCount = message.chunkCount();
    if (chunkCount == 0 || chunkCount > block.length) {
      throw new MalformedDataException(
          "a batch does not have one block for " + chunkCount + " chunks");
    }
    byte[] bytes = Bytes.concat(Ints.toByteArray(block.length), block);
    List<Message> chunks = new ArrayList<>();
    for (long index = 0; index < chunkCount; index++) {
      chunks.add(
          new Message.Chunk(
              message.payloadId(),
              message.firstIndex() + (int) index,
              Arrays.copyOfRange(
                  bytes,
                  (int) (bytes.length * index / chunkCount),
                  (int) (bytes.length * (index + 1) / chunkCount))));
    }
    return chunks;
  }
}

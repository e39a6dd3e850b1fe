package org.rowship.storage.log;

import com.google.common.primitives.Ints;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Segment;

/** Reads back the blocks that {@link ChunkWriter} stored, one at a time. */
public final class ChunkReader {
  private final SegmentStore store;
  private final long payloadId;
  private final ChunkSource source;
  private byte[] chunk = new byte[0];
  private int chunkOffset;
  private int nextChunkIndex;

  /** Tells where a chunked payload ends. It may wait for a chunk that is still to be stored. */
  @FunctionalInterface
  public interface ChunkSource {
    boolean hasChunk(int index) throws SQLException;
  }

  public ChunkReader(SegmentStore store, ChunkedPayload chunkedPayload) {
    this(store, chunkedPayload.id(), index -> index < chunkedPayload.chunkCount());
  }

  public ChunkReader(SegmentStore store, long payloadId, ChunkSource source) {
    this.store = store;
    this.payloadId = payloadId;
    this.source = source;
  }

  /** The start of a block. {@code chunkOffset} is within the chunk. */
  public record Position(int chunkIndex, int chunkOffset) {
    public static final Position START = new Position(0, 0);
  }

  /** Returns the start of the next block. After the last one, its index is the chunk count. */
  public Position getPosition() {
    return chunkOffset < chunk.length
        ? new Position(nextChunkIndex - 1, chunkOffset)
        : new Position(nextChunkIndex, 0);
  }

  /** {@code position} must be the start of a block. */
  public void seek(Position position) throws SQLException {
    nextChunkIndex = position.chunkIndex();
    readNextChunk();
    chunkOffset = position.chunkOffset();
  }

  /** Receives one block of a segment. */
  @FunctionalInterface
  public interface BlockConsumer<E extends Exception> {
    void accept(List<Change> block) throws SQLException, E;
  }

  /** Decodes the chunked blocks of {@code segment}, if any, and then its last block. */
  public static <E extends Exception> void forEachBlock(
      SegmentStore store, Segment segment, BlockConsumer<E> consumer) throws SQLException, E {
    if (segment.chunkedPayload() != null) {
      for (ChunkReader reader = new ChunkReader(store, segment.chunkedPayload());
          reader.hasNextBlock(); ) {
        consumer.accept(reader.readBlock());
      }
    }
    consumer.accept(segment.decodeBlock());
  }

  public boolean hasNextBlock() throws SQLException {
    return chunkOffset < chunk.length || source.hasChunk(nextChunkIndex);
  }

  public List<Change> readBlock() throws SQLException {
    return BlockCodec.decode(readRawBlock());
  }

  public byte[] readRawBlock() throws SQLException {
    return readBytes(readBlockLength());
  }

  /** The caller must then read as many bytes. */
  public int readBlockLength() throws SQLException {
    int length = Ints.fromByteArray(readBytes(Integer.BYTES));
    if (length < 0 || length > BlockCodec.MAX_BLOCK_BYTES) {
      throw new MalformedDataException(
          "a block has " + length + " bytes, expected at most " + BlockCodec.MAX_BLOCK_BYTES);
    }
    return length;
  }

  public byte[] readBytes(int length) throws SQLException {
    byte[] bytes = new byte[length];
    for (int offset = 0; offset < length; ) {
      if (chunkOffset == chunk.length) {
        readNextChunk();
      }
      int copiedLength = Math.min(length - offset, chunk.length - chunkOffset);
      System.arraycopy(chunk, chunkOffset, bytes, offset, copiedLength);
      offset += copiedLength;
      chunkOffset += copiedLength;
    }
    return bytes;
  }

  private void readNextChunk() throws SQLException {
    int index = nextChunkIndex++;
    List<byte[]> stored = source.hasChunk(index) ? store.readChunk(payloadId, index) : List.of();
    if (stored.isEmpty()) {
      throw new MalformedDataException("payload " + payloadId + " has no chunk " + index);
    }
    chunk = stored.get(0);
    chunkOffset = 0;
  }
}

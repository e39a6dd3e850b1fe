package org.rowship.replication.capture;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.ChunkWriter;
import org.rowship.storage.log.SegmentStore;

/**
 * An open transaction whose rows the WAL sender streams. They are encoded into a chunked payload at
 * once, so that its commit only has to append the segment that names the chunked payload.
 *
 * <p>A subtransaction can roll back after its rows were streamed. So from the first such row on,
 * each block is preceded by the transaction IDs of its rows, and the commit captures the chunked
 * payload's rows again without the aborted ones. The commit log tells which those are. Stream Abort
 * messages are not used for that, because a single missing one would replicate a row that was
 * rolled back.
 */
final class StreamedTransaction {
  /**
   * A subtransaction is marked as aborted before its parent's commit record is written. The others
   * can still be "in progress" when that record is decoded. The arithmetic adds the epoch to each
   * ID.
   */
  private static final String ABORTED_IDS =
      """
      SELECT id FROM (SELECT DISTINCT unnest(?) AS id) i,
        (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8 AS recent) r
      WHERE pg_xact_status((recent + ((id - recent) << 32 >> 32))::text::xid8) = 'aborted'
      """;

  private final int transactionId;
  private final ChunkWriter chunkWriter;
  private final LargeTransaction large;
  private final List<Change> changes = new ArrayList<>();
  private final List<Integer> writerIds = new ArrayList<>();
  private long changeBytes;
  private boolean hasSubtransactions;

  /** The number of leading blocks that are not preceded by transaction IDs. */
  private int plainBlockCount;

  StreamedTransaction(int transactionId, LargeTransaction large) {
    this.transactionId = transactionId;
    this.large = large;
    chunkWriter = large.getChunkWriter();
  }

  boolean hasSubtransactions() {
    return hasSubtransactions;
  }

  /** Adds a row that the transaction or subtransaction {@code writerId} wrote. */
  void addChange(int writerId, Change change) throws InterruptedException {
    hasSubtransactions |= writerId != transactionId;
    changes.add(change);
    writerIds.add(writerId);
    changeBytes += change.getByteCount();
    if (changeBytes > BlockCodec.TARGET_BYTES) {
      writeBlock();
    }
  }

  /** Moves the buffered rows to the log, so that many open transactions need little memory. */
  void suspend() throws InterruptedException {
    if (!changes.isEmpty()) {
      writeBlock();
    }
    chunkWriter.awaitQueuedChunks(0);
  }

  /** Returns the chunked payload's contents, which are final unless {@link #hasSubtransactions}. */
  LargeTransaction getLargeTransaction() {
    return large;
  }

  /** Passes the rows that did not roll back to {@code assembler}. It must be suspended. */
  void recaptureCommittedRows(Connection connection, SegmentStore store, SegmentAssembler assembler)
      throws SQLException, InterruptedException {
    ChunkReader reader = new ChunkReader(store, chunkWriter.finish());
    for (int blockIndex = 0; reader.hasNextBlock(); blockIndex++) {
      int[] ids = blockIndex < plainBlockCount ? new int[0] : decodeIds(reader.readRawBlock());
      Set<Integer> abortedIds = findAbortedIds(connection, ids);
      List<Change> block = reader.readBlock();
      for (int index = 0; index < block.size(); index++) {
        if (abortedIds.isEmpty() || !abortedIds.contains(ids[index])) {
          assembler.addChange(block.get(index));
        }
      }
    }
    assembler.commitTransaction();
  }

  ChunkedPayload finishPayload() throws InterruptedException {
    return chunkWriter.finish();
  }

  private void writeBlock() throws InterruptedException {
    if (hasSubtransactions) {
      ByteBuffer ids = ByteBuffer.allocate(writerIds.size() * Integer.BYTES);
      writerIds.forEach(ids::putInt);
      chunkWriter.writeBlock(ids.array());
    } else {
      plainBlockCount++;
    }
    large.writeBlock(changes);
    changes.clear();
    writerIds.clear();
    changeBytes = 0;
  }

  private static int[] decodeIds(byte[] bytes) {
    int[] ids = new int[bytes.length / Integer.BYTES];
    ByteBuffer.wrap(bytes).asIntBuffer().get(ids);
    return ids;
  }

  private static Set<Integer> findAbortedIds(Connection connection, int[] ids) throws SQLException {
    BinaryArray array = new BinaryArray(WireType.INT4, ids.length);
    for (int id : ids) {
      array.addNumber(id);
    }
    return Set.copyOf(Sql.queryInts(connection, ABORTED_IDS, array));
  }
}

package org.rowship.replication.capture;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.CounterSet;
import org.rowship.storage.log.ChunkWriter;

/** A transaction whose changes are written to a chunked payload, block by block. */
final class LargeTransaction {
  private final ChunkWriter chunkWriter;
  private final Set<Integer> tableIds = new HashSet<>();
  private final BacklogGaps backlogGaps;
  private final OrderCheck orderCheck = new OrderCheck();
  private long origin;
  private CounterSet counters = CounterSet.EMPTY;
  private long rowCount;
  private long imageBytes;

  LargeTransaction(ChunkWriter chunkWriter, BacklogGaps backlogGaps) {
    this.backlogGaps = backlogGaps;
    this.chunkWriter = chunkWriter;
  }

  ChunkWriter getChunkWriter() {
    return chunkWriter;
  }

  boolean isUnsorted() {
    return orderCheck.isUnsorted();
  }

  Set<Integer> getTableIds() {
    return tableIds;
  }

  /** Appends {@code changes}, which must not be empty, as one block. */
  void writeBlock(List<Change> changes) throws InterruptedException {
    origin = changes.get(0).id().origin();
    counters = counters.union(backlogGaps.collectCounters(changes));
    orderCheck.addRows(changes);
    rowCount += changes.size();
    imageBytes += Change.sumByteCounts(changes);
    changes.forEach(change -> tableIds.add(change.key().tableId()));
    chunkWriter.writeBlock(BlockCodec.encode(changes));
  }

  /**
   * Returns the transaction's segment, without a dependency vector, once all chunks are in the log.
   */
  Segment finish() throws InterruptedException {
    return new Segment(origin, counters, rowCount, imageBytes, new byte[0], chunkWriter.finish());
  }
}

package org.rowship.coordination.adoption;

import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Segment;
import org.rowship.core.topology.Office;
import org.rowship.core.version.CounterSet;
import org.rowship.storage.log.ChunkWriter;
import org.rowship.storage.log.LogWriter;

/**
 * Appends the results of {@link Change#demote} to the log as if a peer had sent them, so that this
 * office applies them like every other.
 */
public record DemotedChanges(int officeId, LogWriter writer) {
  /** Returns once the segment is durable. {@code changes} must fit in one block. */
  public void appendSegment(long origin, CounterSet counters, List<Change> changes)
      throws InterruptedException, ExecutionException {
    SegmentBuilder segment = new SegmentBuilder(this);
    segment.addBlock(changes);
    segment.appendToLog(origin, counters);
  }

  /** Joins blocks into one segment, which becomes visible whole. It holds one block in memory. */
  public static final class SegmentBuilder {
    private final DemotedChanges target;
    private @Nullable ChunkWriter chunks;
    private byte[] lastBlock = new byte[0];
    private long rowCount;
    private long imageBytes;

    public SegmentBuilder(DemotedChanges target) {
      this.target = target;
    }

    /** {@code changes} must fit in one block. */
    public void addBlock(List<Change> changes) throws InterruptedException {
      if (changes.isEmpty()) {
        return;
      } else if (lastBlock.length > 0) {
        storeLastBlock();
      }
      lastBlock = BlockCodec.encode(changes);
      rowCount += changes.size();
      imageBytes += Change.sumByteCounts(changes);
    }

    /** Returns once the segment is durable. */
    public void appendToLog(long origin, CounterSet counters)
        throws InterruptedException, ExecutionException {
      ChunkedPayload payload =
          chunks != null
                  || imageBytes > BlockCodec.TARGET_BYTES
                  || lastBlock.length > ChunkedPayload.CHUNK_BYTES
              ? storeLastBlock().finish()
              : null;
      Segment segment = new Segment(origin, counters, rowCount, imageBytes, lastBlock, payload);
      target.writer.appendDurably(Office.NONE, segment).get();
    }

    private ChunkWriter storeLastBlock() throws InterruptedException {
      if (chunks == null) {
        chunks = new ChunkWriter(target.writer, target.officeId);
      }
      chunks.writeBlock(lastBlock);
      lastBlock = new byte[0];
      return chunks;
    }
  }
}

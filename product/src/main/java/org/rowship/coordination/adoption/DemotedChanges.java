package org.rowship.coordination.adoption;

import java.util.List;
import java.util.concurrent.ExecutionException;
import org.rowship.core.change.Change;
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
    Segment segment = Segment.ofChanges(origin, counters, changes);
    if (segment.block().length > ChunkedPayload.CHUNK_BYTES) {
      ChunkWriter chunkedPayload = new ChunkWriter(writer, officeId);
      chunkedPayload.writeBlock(segment.block());
      segment =
          new Segment(
              origin,
              counters,
              segment.rowCount(),
              segment.imageBytes(),
              new byte[0],
              chunkedPayload.finish());
    }
    writer.appendDurably(Office.NONE, segment).get();
  }
}

package org.rowship.adoption;

import java.util.List;
import java.util.concurrent.ExecutionException;
import org.rowship.core.change.Change;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.segment.Parcel;
import org.rowship.core.segment.Segment;
import org.rowship.core.topology.Office;
import org.rowship.log.LogWriter;
import org.rowship.log.ParcelWriter;

/**
 * Appends the results of {@link Change#demote} to the log as if a peer had sent them, so that this
 * office applies them like every other.
 */
public record DemotedChanges(int officeId, LogWriter writer) {
  /** Returns once the segment is durable. {@code changes} must fit in one block. */
  public void appendSegment(long origin, CounterSet counters, List<Change> changes)
      throws InterruptedException, ExecutionException {
    Segment segment = Segment.ofChanges(origin, counters, changes);
    if (segment.block().length > Parcel.PART_BYTES) {
      ParcelWriter parcel = new ParcelWriter(writer, officeId);
      parcel.writeBlock(segment.block());
      segment =
          new Segment(
              origin,
              counters,
              segment.rowCount(),
              segment.imageBytes(),
              new byte[0],
              parcel.finish());
    }
    writer.appendDurably(Office.NONE, segment).get();
  }
}

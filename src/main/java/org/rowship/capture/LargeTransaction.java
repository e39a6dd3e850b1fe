package org.rowship.capture;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.segment.Segment;
import org.rowship.log.ParcelWriter;

/** A transaction whose changes are written to a parcel, block by block. */
final class LargeTransaction {
  private final ParcelWriter parcelWriter;
  private final Set<Integer> tableIds = new HashSet<>();
  private long origin;
  private CounterSet counters = CounterSet.EMPTY;
  private long rowCount;
  private long imageBytes;

  LargeTransaction(ParcelWriter parcelWriter) {
    this.parcelWriter = parcelWriter;
  }

  Set<Integer> getTableIds() {
    return tableIds;
  }

  /** Appends {@code changes}, which must not be empty, as one block. */
  void writeBlock(List<Change> changes) throws InterruptedException {
    origin = changes.get(0).id().origin();
    counters = counters.union(Segment.collectCounters(changes));
    rowCount += changes.size();
    imageBytes += Change.sumByteCounts(changes);
    changes.forEach(change -> tableIds.add(change.key().tableId()));
    parcelWriter.writeBlock(BlockCodec.encode(changes));
  }

  /** Returns the transaction's segment, without a frontier, once all parts are in the log. */
  Segment finish() throws InterruptedException {
    return new Segment(origin, counters, rowCount, imageBytes, new byte[0], parcelWriter.finish());
  }
}

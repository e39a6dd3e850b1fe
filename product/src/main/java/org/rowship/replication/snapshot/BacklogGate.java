package org.rowship.replication.snapshot;

import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.apply.SegmentGate;

/**
 * Delays large backlogs while a merge is finishing. An exchange would have to merge each replayed
 * key into the shadows too, which costs more than its replay. The exchange can also pause all
 * channels briefly.
 */
public record BacklogGate(SnapshotContext context, ExchangeMaintenance maintenance)
    implements SegmentGate {
  /** Live traffic does not accumulate as many changes during an exchange's lock. */
  private static final long MIN_ROW_COUNT = 50_000;

  @Override
  public @Nullable String findWaitCause(Segment next, VersionVector applied) {
    return maintenance.isApplyPaused()
            || (maintenance.isMergeFinishing()
                && countPendingRows(next.getChannel()) >= MIN_ROW_COUNT)
        ? SegmentGate.APPLYING
        : null;
  }

  private long countPendingRows(int channel) {
    return context.log().getChannelEnds().getOrDefault(channel, ChannelPosition.START).rowTotal()
        - context.marks().get(context.getOfficeId()).getPosition(channel).rowTotal();
  }
}

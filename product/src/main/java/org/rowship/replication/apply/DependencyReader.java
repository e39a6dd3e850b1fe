package org.rowship.replication.apply;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.codec.ParsedBlock;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.SegmentStore;

/**
 * Finds what a channel's next segment should follow, besides its dependency vector. It belongs to
 * the scheduler's thread.
 */
public final class DependencyReader {
  /** The bases that other offices made, of a segment's first {@code changeCount} changes. */
  record Bases(VersionVector ids, int changeCount) {
    static final Bases NONE = new Bases(VersionVector.EMPTY, 0);
  }

  private record Inspection(VersionVector changes, Bases bases) {}

  private final SegmentStore store;
  private final IntUnaryOperator getBlockingChannel;

  /** The last segment of each channel, so that one that waits is parsed once. */
  private final Map<Integer, Inspection> inspections = new HashMap<>();

  /**
   * @param getBlockingChannel returns the channel for which a gate delays a channel, or its
   *     argument
   */
  public DependencyReader(SegmentStore store, IntUnaryOperator getBlockingChannel) {
    this.store = store;
    this.getBlockingChannel = getBlockingChannel;
  }

  int getBlockingChannel(int channel) {
    return getBlockingChannel.applyAsInt(channel);
  }

  /** The first block of a large transaction stands for all of it. */
  Bases readBases(Segment segment) throws SQLException {
    if (segment.rowCount() == 0) {
      return Bases.NONE;
    }
    VersionVector changes = segment.getVersionVector();
    Inspection inspection = inspections.get(segment.getChannel());

    if (inspection == null || !inspection.changes().equals(changes)) {
      inspection = new Inspection(changes, parseBases(segment));
      inspections.put(segment.getChannel(), inspection);
    }
    return inspection.bases();
  }

  private Bases parseBases(Segment segment) throws SQLException {
    ParsedBlock block;
    try {
      block =
          BlockCodec.parse(
              segment.chunkedPayload() == null
                  ? segment.block()
                  : new ChunkReader(store, segment.chunkedPayload()).readRawBlock(),
              BlockCodec.MAX_BLOCK_BYTES);
    } catch (MalformedDataException e) {
      // Applying the segment fails in the same way, and reports it for this channel alone.
      return Bases.NONE;
    }
    Map<Long, LongStream.Builder> countersByOrigin = new HashMap<>();
    for (int index = 0; index < block.getChangeCount(); index++) {
      ChangeId base = block.getBase(index);
      if (!base.mayBeSeed() && base.getOfficeId() != segment.getChannel()) {
        countersByOrigin
            .computeIfAbsent(base.origin(), unused -> LongStream.builder())
            .add(base.counter());
      }
    }
    VersionVector.Builder ids = new VersionVector.Builder();
    countersByOrigin.forEach(
        (origin, counters) -> ids.add(origin, CounterSet.of(counters.build().toArray())));
    return new Bases(ids.build(), block.getChangeCount());
  }
}

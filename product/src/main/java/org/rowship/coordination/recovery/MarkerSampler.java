package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import org.rowship.core.change.Change;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;

/**
 * Collects the samples and gaps of one marker, by which an office proves the changes that it has
 * received and not acknowledged. That office needs a sample of its last change in each origin and
 * range of counters, so there is one for each point at which its copy can end. Each office stores
 * the samples, so their count is limited.
 */
final class MarkerSampler {
  private static final int MIN_SEGMENT_COUNT = 256;

  /** Further segments are sampled for longer than an office sends to a silent neighbor. */
  private static final long EXTRA_EDIT_MICROS = TimeUnit.SECONDS.toMicros(20);

  private static final int MAX_READ_SEGMENT_COUNT = 4096;

  /** Of a segment beyond this many rows, only the first block is read. */
  private static final long MAX_ROW_COUNT = 500_000;

  /** A crash loses the log's unflushed end, which is then captured again with other boundaries. */
  private static final long MAX_RECAPTURED_ROW_COUNT = 4096;

  private final HistoryContext context;
  private final SegmentLog log;
  private final VersionVector changes;
  private final Set<Sample> samples = new TreeSet<>(Comparator.comparing(Sample::id));
  private final VersionVector.Builder gaps = new VersionVector.Builder();
  private int segmentCount;
  private long rowCount;
  private long lastEditMicros = Long.MIN_VALUE;
  private long endEditMicros = Long.MAX_VALUE;

  MarkerSampler(HistoryContext context, VersionVector changes) {
    this.context = context;
    this.changes = changes;
    log = context.log();
  }

  /**
   * @param start no earlier entry of this office's channel has one of the changes
   * @param initialEnd the end of that channel at the agent's start
   */
  void readSegments(ChannelPosition start, ChannelPosition initialEnd) throws SQLException {
    int officeId = context.office().getOfficeId();
    if (!changes.intersect(log.getLogStart()).isEmpty()) {
      context.readArchivedSamples(officeId).stream()
          .filter(sample -> changes.contains(sample.id()))
          .limit(MIN_SEGMENT_COUNT)
          .forEach(samples::add);
    }
    ChannelCursor cursor = new ChannelCursor(log, officeId, start);
    LogEntry entry;
    for (int readCount = 0;
        readCount < MAX_READ_SEGMENT_COUNT
            && needsMoreSegments()
            && (entry = cursor.peek()) != null;
        readCount++, cursor.advance()) {
      Segment segment = entry.segment();
      if (!segment.isCoveredBy(log.getLogStart())
          && !segment.getVersionVector().intersect(changes).isEmpty()) {
        long rowOffset = entry.end().rowTotal() - segment.rowCount() - initialEnd.rowTotal();
        addSegment(segment, rowOffset < 0 ? 0 : MAX_RECAPTURED_ROW_COUNT - rowOffset);
      }
    }
  }

  List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  VersionVector getGaps() {
    return gaps.build().intersect(changes);
  }

  private boolean needsMoreSegments() {
    return segmentCount < MIN_SEGMENT_COUNT
        || (rowCount < MAX_ROW_COUNT && lastEditMicros <= endEditMicros);
  }

  /** Samples the end of {@code segment}, and each of its first {@code recapturedCount} changes. */
  private void addSegment(Segment segment, long recapturedCount) throws SQLException {
    rowCount += segment.rowCount();
    if (segment.rowCount() == 0
        || segment.isFiltered()
        || (segment.chunkedPayload() != null && rowCount > MAX_ROW_COUNT)) {
      Sample sample = HistorySamples.createSample(log, segment);
      if (sample != null && changes.contains(sample.id())) {
        samples.add(sample);
      }
      if (segment.chunkedPayload() == null) {
        gaps.add(HistorySamples.findGaps(log.getStore(), segment));
      }
    } else {
      addChanges(segment, recapturedCount);
    }
    if (++segmentCount == MIN_SEGMENT_COUNT) {
      endEditMicros = lastEditMicros + EXTRA_EDIT_MICROS;
    }
  }

  private void addChanges(Segment segment, long recapturedCount) throws SQLException {
    // A segment that was only partly new can have another history's changes under known IDs.
    VersionVector sampled = changes.filterOrigin(segment.origin()).subtract(log.getLogStart());
    long maxSampleCount = samples.size() + recapturedCount;
    Map<Boolean, Sample> lastSamplesByRange = new HashMap<>();
    VersionVector.Builder ids = new VersionVector.Builder();
    ChunkReader.forEachBlock(
        log.getStore(),
        segment,
        block -> {
          ids.add(segment.origin(), Segment.collectCounters(block));
          for (Change change : block) {
            if (sampled.contains(change.id())) {
              Sample sample = new Sample(change.id(), change.stamp().editedAtMicros());
              lastEditMicros = Math.max(lastEditMicros, sample.editedAtMicros());
              lastSamplesByRange.merge(
                  change.id().counter() < CounterBlocks.FIRST_COUNTER,
                  sample,
                  BinaryOperator.maxBy(Comparator.comparing(Sample::id)));
              if (samples.size() < maxSampleCount) {
                samples.add(sample);
              }
            }
          }
        });
    samples.addAll(lastSamplesByRange.values());
    gaps.add(segment.getVersionVector().subtract(ids.build()));
  }
}

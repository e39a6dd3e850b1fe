package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.shipping.Marker;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.PostgresSegmentStore;
import org.rowship.storage.log.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a sample of each change at which a neighbor's backup can end, long after the log has
 * deleted that change. Only that sample proves the backup's last edits to be no second history.
 */
public final class NeighborSampleArchive {
  private static final Logger LOG = LoggerFactory.getLogger(NeighborSampleArchive.class);

  private static final long MAX_BYTES = 256 << 20;
  private static final int ROW_OVERHEAD_BYTES = 120;
  private static final int BATCH_SAMPLE_COUNT = 8192;
  private static final int PAGE_SEGMENT_COUNT = 1000;
  private static final int PAGE_BYTES = 1 << 20;

  /** Transactions commit out of counter order, so several batches can span a counter. */
  private static final int SEARCHED_BATCH_COUNT = 16;

  /** The single counters or the block counters of one origin. */
  private record CounterRange(long origin, boolean hasBlocks) {}

  private final Connection connection;
  private final Map<CounterRange, List<Sample>> batches = new HashMap<>();

  private NeighborSampleArchive(Connection connection) {
    this.connection = connection;
  }

  /**
   * Must precede the deletion of {@code channel} up to {@code endPosition}, in its transaction.
   *
   * @param logStart a segment that was only partly new can have another history's changes under
   *     these IDs
   */
  public static void archiveSamples(
      Connection connection, int channel, long endPosition, VersionVector logStart)
      throws SQLException {
    NeighborSampleArchive archive = new NeighborSampleArchive(connection);
    archive.addSegments(channel, endPosition, logStart);
    for (List<Sample> batch : archive.batches.values()) {
      archive.insertBatch(batch);
    }
    Sql.update(
        connection,
        "DELETE FROM rowship.sample_batch WHERE byte_total < (SELECT max(byte_total) FROM rowship.sample_batch) - ?",
        MAX_BYTES);
  }

  /** Returns the last archived {@code candidates} of each origin and range of counters. */
  public static List<Sample> findSamples(Connection connection, VersionVector candidates)
      throws SQLException {
    List<Sample> samples = new ArrayList<>();
    for (Map.Entry<Long, CounterSet> entry : candidates.asMap().entrySet()) {
      CounterSet singleCounters = entry.getValue().subtract(CounterBlocks.BLOCK_COUNTERS);
      for (CounterSet counters :
          List.of(singleCounters, entry.getValue().subtract(singleCounters))) {
        if (!counters.isEmpty()) {
          samples.addAll(findLastSamples(connection, entry.getKey(), counters));
        }
      }
    }
    return samples;
  }

  /** Returns several samples only if the log had two histories' changes under one ID. */
  private static List<Sample> findLastSamples(
      Connection connection, long origin, CounterSet counters) throws SQLException {
    List<Sample> found =
        Sql.query(
                connection,
                """
                SELECT encoded FROM rowship.sample_batch WHERE origin = ? AND first_counter <= ? AND last_counter >= ?
                ORDER BY first_counter DESC LIMIT ?
                """,
                row -> Marker.decodeSamples(new Decoder(row.getBytes(1))),
                origin,
                counters.getMax(),
                counters.getBound(0),
                SEARCHED_BATCH_COUNT)
            .stream()
            .flatMap(List::stream)
            .filter(sample -> counters.contains(sample.id().counter()))
            .toList();
    ChangeId lastId =
        found.stream().map(Sample::id).max(Comparator.naturalOrder()).orElse(ChangeId.NONE);
    return found.stream().filter(sample -> sample.id().equals(lastId)).distinct().toList();
  }

  private void addSegments(int channel, long endPosition, VersionVector logStart)
      throws SQLException {
    SegmentStore store = new PostgresSegmentStore(connection);
    long position = 0;
    while (true) {
      List<LogEntry> page = store.readEntries(channel, position, PAGE_SEGMENT_COUNT, PAGE_BYTES);
      if (page.isEmpty()) {
        return;
      }
      for (LogEntry entry : page) {
        position = entry.end().position();
        if (position > endPosition) {
          return;
        }
        try {
          ChunkReader.forEachBlock(store, entry.segment(), block -> addBlock(block, logStart));
        } catch (MalformedDataException e) {
          LOG.warn(
              "the segment at position {} leaves no history samples: {}", position, e.getMessage());
        }
      }
    }
  }

  /** A counter block belongs to one transaction, so only the last of a run can end a backup. */
  private void addBlock(List<Change> block, VersionVector logStart) throws SQLException {
    CounterSet counters = Segment.collectCounters(block);
    for (Change change : block) {
      ChangeId id = change.id();
      boolean isInBlock = id.counter() >= CounterBlocks.FIRST_COUNTER;
      boolean isInsideRun =
          isInBlock
              && (id.counter() + 1) % CounterBlocks.SIZE != 0
              && counters.contains(id.counter() + 1);
      if (!isInsideRun && !logStart.contains(id)) {
        CounterRange range = new CounterRange(id.origin(), isInBlock);
        List<Sample> batch = batches.computeIfAbsent(range, unused -> new ArrayList<>());
        batch.add(new Sample(id, change.stamp().editedAtMicros()));
        if (batch.size() == BATCH_SAMPLE_COUNT) {
          insertBatch(batch);
          batches.remove(range);
        }
      }
    }
  }

  private void insertBatch(List<Sample> batch) throws SQLException {
    batch.sort(Comparator.comparing(Sample::id));
    byte[] encoded = Marker.encodeSamples(new Encoder(), batch).toByteArray();
    Sql.update(
        connection,
        "INSERT INTO rowship.sample_batch SELECT coalesce(max(byte_total), 0) + ?, ?, ?, ?, ? FROM rowship.sample_batch",
        encoded.length + ROW_OVERHEAD_BYTES,
        batch.get(0).id().origin(),
        batch.get(0).id().counter(),
        batch.get(batch.size() - 1).id().counter(),
        encoded);
  }
}

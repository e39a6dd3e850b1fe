package org.rowship.coordination.recovery;

import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.SegmentStore;

/** Takes samples from segments and rows. */
final class HistorySamples {
  private HistorySamples() {}

  /** Chooses a high counter, since a low one can have been drawn before the histories diverged. */
  static Sample createSample(SegmentStore store, Segment segment) throws SQLException {
    return readFirstBlock(store, segment).stream()
        .max(Comparator.comparing(Change::id))
        .map(change -> new Sample(change.id(), change.stamp().editedAtMicros()))
        .orElseGet(
            () ->
                new Sample(
                    new ChangeId(segment.origin(), segment.counters().getMax()),
                    Sample.CLOSED_GAP));
  }

  /**
   * Returns the last single counter and the last block counter of {@code segment} that are in
   * {@code candidates}.
   */
  static List<Sample> findSamples(SegmentStore store, Segment segment, CounterSet candidates)
      throws SQLException {
    CounterSet shared = segment.counters().subtract(segment.counters().subtract(candidates));
    CounterSet singleCounters = shared.subtract(CounterBlocks.BLOCK_COUNTERS);
    List<Sample> samples = new ArrayList<>();
    for (CounterSet counters : List.of(singleCounters, shared.subtract(singleCounters))) {
      if (!counters.isEmpty()) {
        ChangeId id = new ChangeId(segment.origin(), counters.getMax());
        samples.add(new Sample(id, findEditTime(store, segment, id)));
      }
    }
    return samples;
  }

  /**
   * Returns, for each origin and range of counters, the last of {@code candidates} that is still a
   * row, a tombstone or a loser. It scans all tables, so it is for changes whose segments are
   * deleted.
   */
  static List<Sample> findStoredSamples(Connection connection, VersionVector candidates)
      throws SQLException {
    List<String> relations = new ArrayList<>(List.of("rowship.conflict_entry"));
    for (Table table : CatalogReader.readCatalog(connection).getTables()) {
      relations.add(new TombstoneTable(table.schemaVersion()).getName());
      relations.add(
          "(SELECT _origin AS origin, _origin_counter AS counter, _edited_at AS edited_at FROM "
              + table.name()
              + ")");
    }
    String isCandidate =
        candidates.asMap().entrySet().stream()
            .map(
                entry ->
                    "origin = %s AND counter <@ '%s'::int8multirange"
                        .formatted(entry.getKey(), entry.getValue()))
            .collect(Collectors.joining(" OR "));
    Map<Map.Entry<Long, Boolean>, Sample> samples = new HashMap<>();
    for (String relation : relations) {
      Sql.forEachRow(
          connection,
          "SELECT origin, max(ARRAY[counter, (extract(epoch FROM edited_at - '2000-01-01 UTC') * 1e6)::int8]), counter < %s FROM %s t WHERE %s GROUP BY 1, 3"
              .formatted(CounterBlocks.FIRST_COUNTER, relation, isCandidate),
          row -> {
            Long[] last = (Long[]) row.getArray(2).getArray();
            samples.merge(
                Map.entry(row.getLong(1), row.getBoolean(3)),
                new Sample(new ChangeId(row.getLong(1), last[0]), last[1]),
                BinaryOperator.maxBy(Comparator.comparing(Sample::id)));
          });
    }
    return List.copyOf(samples.values());
  }

  static VersionVector collectIds(Collection<Sample> samples) {
    VersionVector.Builder ids = new VersionVector.Builder();
    samples.forEach(sample -> ids.add(VersionVector.of(sample.id())));
    return ids.build();
  }

  /** Returns the origins in which {@code samples} and {@code others} differ under one ID. */
  static Set<Long> findContradictedOrigins(Collection<Sample> samples, Collection<Sample> others) {
    Multimap<ChangeId, Sample> othersById = Multimaps.index(others, Sample::id);
    return samples.stream()
        .filter(sample -> !sample.id().mayBeSeed())
        .filter(sample -> !othersById.get(sample.id()).stream().allMatch(sample::equals))
        .map(sample -> sample.id().origin())
        .collect(Collectors.toSet());
  }

  /** Returns what a match of {@code id} proves: the counters up to it, in its range. */
  static VersionVector getProvenRange(ChangeId id) {
    long firstCounter =
        id.counter() < CounterBlocks.FIRST_COUNTER ? 1 : CounterBlocks.FIRST_COUNTER;
    return VersionVector.of(id.origin(), CounterSet.ofRange(firstCounter, id.counter()));
  }

  private static List<Change> readFirstBlock(SegmentStore store, Segment segment)
      throws SQLException {
    return segment.chunkedPayload() == null
        ? segment.decodeBlock()
        : new ChunkReader(store, segment.chunkedPayload()).readBlock();
  }

  static long findEditTime(SegmentStore store, Segment segment, ChangeId id) throws SQLException {
    long editTime = findEditTime(segment.decodeBlock(), id);
    if (segment.chunkedPayload() != null) {
      ChunkReader reader = new ChunkReader(store, segment.chunkedPayload());
      while (editTime == Sample.CLOSED_GAP && reader.hasNextBlock()) {
        editTime = findEditTime(reader.readBlock(), id);
      }
    }
    return editTime;
  }

  private static long findEditTime(List<Change> changes, ChangeId id) {
    return changes.stream()
        .filter(change -> change.id().equals(id))
        .mapToLong(change -> change.stamp().editedAtMicros())
        .findFirst()
        .orElse(Sample.CLOSED_GAP);
  }
}

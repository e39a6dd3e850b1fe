package org.rowship.coordination.recovery;

import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.log.SegmentStore;

/** Takes samples from segments, and compares samples. */
final class HistorySamples {
  private HistorySamples() {}

  /**
   * Chooses a high counter, since a low one can have been drawn before the histories diverged.
   * Returns null if {@code segment} is empty, or if this office had that ID before the segment.
   */
  static @Nullable Sample createSample(SegmentLog log, Segment segment) throws SQLException {
    if (segment.counters().isEmpty()) {
      return null;
    }
    Sample sample =
        segment.isFiltered()
            ? listFilteredSamples(segment).get(0)
            : readFirstBlock(log.getStore(), segment).stream()
                .max(Comparator.comparing(Change::id))
                .map(change -> new Sample(change.id(), change.stamp().editedAtMicros()))
                .orElseGet(
                    () ->
                        new Sample(
                            new ChangeId(segment.origin(), segment.counters().getMax()),
                            Sample.CLOSED_GAP));
    return log.getLogStart().contains(sample.id()) && !segment.isCoveredBy(log.getLogStart())
        ? null
        : sample;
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
        if (segment.isFiltered()) {
          findFilteredSample(store, segment, counters).ifPresent(samples::add);
        } else {
          samples.add(new Sample(id, findEditTime(store, segment, id)));
        }
      }
    }
    return samples;
  }

  /**
   * Returns the last change among {@code counters}. A filtered segment proves no counter to be a
   * gap.
   */
  private static Optional<Sample> findFilteredSample(
      SegmentStore store, Segment segment, CounterSet counters) throws SQLException {
    NavigableMap<Long, Sample> samplesByCounter = new TreeMap<>();
    listFilteredSamples(segment).stream()
        .filter(sample -> counters.contains(sample.id().counter()))
        .forEach(sample -> samplesByCounter.put(sample.id().counter(), sample));
    if (!samplesByCounter.containsKey(counters.getMax())) {
      ChunkReader.forEachBlock(
          store,
          segment,
          block ->
              block.stream()
                  .filter(change -> counters.contains(change.id().counter()))
                  .max(Comparator.comparing(Change::id))
                  .ifPresent(
                      change ->
                          samplesByCounter.put(
                              change.id().counter(),
                              new Sample(change.id(), change.stamp().editedAtMicros()))));
    }
    return Optional.ofNullable(samplesByCounter.lastEntry()).map(Map.Entry::getValue);
  }

  private static List<Sample> listFilteredSamples(Segment segment) {
    return segment.filteredSamples().stream()
        .map(
            sample ->
                new Sample(
                    new ChangeId(segment.origin(), sample.counter()), sample.editedAtMicros()))
        .toList();
  }

  /** Returns the counters of {@code segment} without a change. */
  static VersionVector findGaps(SegmentStore store, Segment segment) throws SQLException {
    VersionVector.Builder ids = new VersionVector.Builder();
    ChunkReader.forEachBlock(
        store, segment, block -> ids.add(segment.origin(), Segment.collectCounters(block)));
    return segment.getVersionVector().subtract(ids.build());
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

  /**
   * Returns what the matches of {@code remote} and {@code local} prove, in the origins without a
   * contradiction.
   */
  static VersionVector findProvenChanges(Collection<Sample> remote, Set<Sample> local) {
    Set<Long> contradicted = findContradictedOrigins(remote, local);
    VersionVector.Builder proven = new VersionVector.Builder();
    for (Sample sample : remote) {
      // Two histories can close the same gap.
      if (local.contains(sample)
          && sample.editedAtMicros() != Sample.CLOSED_GAP
          && !contradicted.contains(sample.id().origin())) {
        proven.add(getProvenRange(sample.id()));
      }
    }
    return proven.build();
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

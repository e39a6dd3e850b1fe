package org.rowship.replication.apply;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentStore;

/**
 * Log entries that are applied in one transaction. It must commit after each earlier batch with
 * which it shares a channel, and roll back if that one does.
 */
public final class ScheduledBatch {
  /** A larger segment is streamed: it is read block by block, and its keys are not known ahead. */
  static final long MAX_IMAGE_BYTES = 2 << 20;

  /**
   * How the {@link CausalBatcher} has ordered the entries.
   *
   * @param followsDependencies whether the batch must follow the running batches that its
   *     dependency vector names. Its collisions then wait for nothing else
   * @param hasCycle whether an entry precedes one that it needs
   */
  record Ordering(boolean followsDependencies, boolean hasCycle) {}

  private final List<LogEntry> entries;
  private final @Nullable Ordering ordering;
  private final VersionVector versionVector;
  private final DependencyVector dependencyVector;
  private final boolean isLive;
  private final boolean isLookahead;
  private final LockPolicy lockPolicy;
  private final Map<Integer, ChannelPosition> channelEnds = new HashMap<>();

  ScheduledBatch(
      List<LogEntry> entries, boolean isLive, boolean isLookahead, LockPolicy lockPolicy) {
    this(entries, isLive, isLookahead, lockPolicy, null);
  }

  ScheduledBatch(List<LogEntry> entries, LockPolicy lockPolicy, Ordering ordering) {
    this(entries, /* isLive= */ false, /* isLookahead= */ false, lockPolicy, ordering);
  }

  private ScheduledBatch(
      List<LogEntry> entries,
      boolean isLive,
      boolean isLookahead,
      LockPolicy lockPolicy,
      @Nullable Ordering ordering) {
    this.ordering = ordering;
    dependencyVector = collectDependencyVector(entries);
    VersionVector.Builder union = new VersionVector.Builder();
    entries.forEach(entry -> union.add(entry.segment().origin(), entry.segment().counters()));
    versionVector = union.build();
    this.entries = entries;
    this.isLive = isLive;
    this.isLookahead = isLookahead;
    this.lockPolicy = lockPolicy;
    entries.forEach(entry -> channelEnds.put(entry.segment().getChannel(), entry.end()));
  }

  public List<LogEntry> getEntries() {
    return entries;
  }

  public boolean sharesChannel(ScheduledBatch other) {
    return !Collections.disjoint(channelEnds.keySet(), other.channelEnds.keySet());
  }

  /** Returns whether it must commit after {@code earlier}, and roll back if that does. */
  boolean dependsOn(ScheduledBatch earlier) {
    return sharesChannel(earlier)
        || (followsDependencies()
            && !earlier.lockPolicy.isQueued()
            && earlier.channelEnds.keySet().stream().anyMatch(dependencyVector::hasChannel));
  }

  /** Returns whether a collision would roll it back until its dependency vector is applied. */
  boolean mayAwaitDependencies(VersionVector applied) {
    return !followsDependencies() && !dependencyVector.isCoveredBy(applied);
  }

  static DependencyVector collectDependencyVector(List<LogEntry> entries) {
    DependencyVector union = DependencyVector.EMPTY;
    for (LogEntry entry : entries) {
      union = union.union(entry.segment().dependencyVector());
    }
    return union;
  }

  DependencyVector getDependencyVector() {
    return dependencyVector;
  }

  public VersionVector collectVersionVector() {
    return versionVector;
  }

  /** Returns each change once, in order, except those in {@code alreadyKnown}. */
  public List<Change> readChanges(SegmentStore store, VersionVector alreadyKnown)
      throws SQLException {
    List<Change> changes = new ArrayList<>();
    VersionVector.Builder known = alreadyKnown.toBuilder();
    for (LogEntry entry : entries) {
      Segment segment = entry.segment();
      List<Change> decoded = new ArrayList<>(segment.decodeBlock());
      if (segment.chunkedPayload() != null) {
        for (ChunkReader reader = new ChunkReader(store, segment.chunkedPayload());
            reader.hasNextBlock(); ) {
          decoded.addAll(reader.readBlock());
        }
      }
      CounterSet knownCounters = known.getCounters(segment.origin());
      decoded.removeIf(change -> knownCounters.contains(change.id().counter()));
      changes.addAll(decoded);
      known.add(segment.origin(), segment.counters());
    }
    return changes;
  }

  /** Returns the number of changes that it holds in memory together. */
  long getDecodedRowCount() {
    return isStreamed() ? 0 : entries.stream().mapToLong(entry -> entry.segment().rowCount()).sum();
  }

  long getImageBytes() {
    return entries.stream().mapToLong(entry -> entry.segment().imageBytes()).sum();
  }

  boolean isOrdered() {
    return ordering != null;
  }

  /** See {@link Ordering}. */
  boolean followsDependencies() {
    return ordering != null && ordering.followsDependencies();
  }

  /** See {@link Ordering}. */
  boolean hasCycle() {
    return ordering != null && ordering.hasCycle();
  }

  boolean isLive() {
    return isLive;
  }

  /** See {@link ApplyChannel#isLookaheadNext}. */
  boolean isLookahead() {
    return isLookahead;
  }

  LockPolicy getLockPolicy() {
    return lockPolicy;
  }

  Map<Integer, ChannelPosition> getChannelEnds() {
    return channelEnds;
  }

  boolean isStreamed() {
    return isStreamed(entries.get(0).segment());
  }

  static boolean isStreamed(Segment segment) {
    return segment.chunkedPayload() != null && segment.imageBytes() > MAX_IMAGE_BYTES;
  }
}

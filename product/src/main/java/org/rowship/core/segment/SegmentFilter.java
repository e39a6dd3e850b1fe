package org.rowship.core.segment;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.DependencyVector;

/**
 * Filters one channel's inline segments for one partial office. It drops the changes that the
 * office does not hold and keeps all counters. Consecutive segments are joined, since most become
 * small or empty.
 */
public final class SegmentFilter {
  /** Bounds the counters of a joined segment, which an origin with many gaps would make large. */
  private static final int MAX_JOINED_BOUND_COUNT = 2048;

  private final Subscription subscription;
  private final List<Change> changes = new ArrayList<>();
  private @Nullable Segment first;
  private CounterSet counters = CounterSet.EMPTY;
  private DependencyVector dependencyVector = DependencyVector.EMPTY;
  private List<FilteredSample> samples = List.of();
  private boolean hasDroppedChanges;
  private boolean hasSharedChanges;
  private long imageBytes;

  public SegmentFilter(Subscription subscription) {
    this.subscription = subscription;
  }

  /**
   * Adds the channel's next segment, whose block {@code index} has.
   *
   * @param isObserved see {@link Segment#concatenate}
   * @param maxImageBytes the size beyond which changes are not joined
   * @return the earlier segments, if {@code segment} cannot be joined to them
   */
  public @Nullable Segment addSegment(
      Segment segment, ScopeIndex index, boolean isObserved, long maxImageBytes) {
    List<Change> held = index.selectChanges(subscription);
    Segment earlier =
        first != null
                && (first.origin() != segment.origin()
                    || counters.getBoundCount() > MAX_JOINED_BOUND_COUNT
                    || (!held.isEmpty() && imageBytes + Change.sumByteCounts(held) > maxImageBytes)
                    || (!held.isEmpty() && Segment.startsSegment(held, isObserved)))
            ? takeSegment()
            : null;
    if (first == null) {
      first = segment;
    }
    for (Change change : held) {
      // Segments overlap when a restored office has captured the same changes again.
      if (!counters.contains(change.id().counter())) {
        changes.add(change);
        imageBytes += change.getByteCount();
      }
    }
    counters = counters.union(segment.counters());
    if (!held.isEmpty()) {
      dependencyVector = dependencyVector.union(segment.dependencyVector());
    }
    samples = FilteredSample.merge(index.getSamples(), samples);
    hasDroppedChanges |= held.size() < index.getChangeCount();
    hasSharedChanges |= index.hasSharedChanges();
    return earlier;
  }

  public int getChangeCount() {
    return changes.size();
  }

  public boolean hasSharedChanges() {
    return hasSharedChanges;
  }

  /** Returns what was added since the last segment was returned, or null if that is nothing. */
  public @Nullable Segment takeSegment() {
    if (first == null) {
      return null;
    }
    Segment segment =
        !hasDroppedChanges && counters.equals(first.counters())
            ? first
            : Segment.ofChanges(first.origin(), counters, changes)
                .withDependencyVector(dependencyVector)
                .withFilteredSamples(hasDroppedChanges ? samples : List.of());
    first = null;
    changes.clear();
    counters = CounterSet.EMPTY;
    dependencyVector = DependencyVector.EMPTY;
    samples = List.of();
    hasDroppedChanges = false;
    hasSharedChanges = false;
    imageBytes = 0;
    return segment;
  }
}

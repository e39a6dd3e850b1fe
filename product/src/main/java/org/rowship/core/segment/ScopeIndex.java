package org.rowship.core.segment;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.subset.Scope;
import org.rowship.core.subset.Subscription;
import org.rowship.core.subset.TableScopes;

/**
 * The changes of one block by their scope values. A hub builds it once, and each partial office's
 * changes then cost time in proportion to their own number. It is immutable.
 */
public final class ScopeIndex {
  /** The heap that a decoded change takes besides its images. */
  private static final int CHANGE_OVERHEAD_BYTES = 256;

  private final List<Change> changes;
  private final List<FilteredSample> samples;
  private final BitSet sharedIndexes = new BitSet();
  private final Map<Object, List<Integer>> indexesByValue = new HashMap<>();
  private final @Nullable Change unscopedChange;

  public ScopeIndex(List<Change> changes, TableScopes scopes) {
    this.changes = changes;
    samples = FilteredSample.selectSamples(changes);
    Change unknown = null;
    for (int index = 0; index < changes.size() && unknown == null; index++) {
      Change change = changes.get(index);
      Scope scope = scopes.findScope(change);
      if (scope == null) {
        unknown = change;
      } else if (scope.isShared()) {
        sharedIndexes.set(index);
      } else {
        for (Object value : scope.readValues(change.key())) {
          indexesByValue.computeIfAbsent(value, unused -> new ArrayList<>()).add(index);
        }
      }
    }
    unscopedChange = unknown;
  }

  /** Returns a change whose table had no known scope, in which case the index is unusable. */
  public @Nullable Change findUnscopedChange() {
    return unscopedChange;
  }

  public int getChangeCount() {
    return changes.size();
  }

  public int estimateMemoryBytes() {
    return Ints.saturatedCast(
        Change.sumByteCounts(changes) + (changes.size() + 1L) * CHANGE_OVERHEAD_BYTES);
  }

  List<FilteredSample> getSamples() {
    return samples;
  }

  /**
   * Returns, in their order, the changes whose keys a partial office with {@code subscription}
   * holds.
   */
  List<Change> selectChanges(Subscription subscription) {
    checkState(unscopedChange == null, "a change has a table of unknown scope");
    BitSet indexes = (BitSet) sharedIndexes.clone();
    for (Object value : subscription.getKeyValues()) {
      indexesByValue.getOrDefault(value, List.of()).forEach(indexes::set);
    }
    return indexes.stream().mapToObj(changes::get).toList();
  }
}

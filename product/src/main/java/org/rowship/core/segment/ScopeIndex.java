package org.rowship.core.segment;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.codec.PackedBlock;
import org.rowship.core.codec.ParsedBlock;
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

  /** The heap that an index, or a scope value in it, takes besides the bits of the changes. */
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  /** Fewer changes take less memory as objects. */
  private static final int MIN_PACKED_COUNT = 8;

  private final List<Change> changes;
  private final List<FilteredSample> samples;
  private final BitSet sharedIndexes = new BitSet(0);
  private final Map<Object, BitSet> indexesByValue = new HashMap<>(4);
  private final @Nullable Change unscopedChange;
  private final long changeBytes;

  public ScopeIndex(List<Change> changes, TableScopes scopes) {
    this(
        changes,
        changes,
        Lists.transform(changes, Change::stamp),
        Change.sumByteCounts(changes) + (long) changes.size() * CHANGE_OVERHEAD_BYTES,
        scopes);
  }

  private ScopeIndex(
      List<Change> changes,
      List<Change> keyChanges,
      List<Stamp> stamps,
      long changeBytes,
      TableScopes scopes) {
    this.changes = changes;
    this.changeBytes = changeBytes;
    samples = FilteredSample.selectSamples(stamps);
    Change unknown = null;
    for (int index = 0; index < changes.size() && unknown == null; index++) {
      Change change = keyChanges.get(index);
      Scope scope = scopes.findScope(change);
      if (scope == null) {
        unknown = change;
      } else if (scope.isShared()) {
        sharedIndexes.set(index);
      } else {
        for (Object value : scope.readValues(change.key())) {
          indexesByValue.computeIfAbsent(value, unused -> new BitSet()).set(index);
        }
      }
    }
    unscopedChange = unknown;
  }

  /** Keeps no object for each change of {@code block}, unless those are few or large. */
  public static ScopeIndex ofBlock(ParsedBlock block, TableScopes scopes) {
    long imageBytes = block.getImageBytes();
    if (block.getChangeCount() < MIN_PACKED_COUNT || imageBytes > Segment.MAX_INLINE_BYTES) {
      return new ScopeIndex(block.createChanges(), scopes);
    }
    PackedBlock packed = block.packChanges();
    return new ScopeIndex(
        packed.getChanges(),
        packed.getKeyChanges(),
        packed.getStamps(),
        imageBytes + (long) block.getChangeCount() * PackedBlock.CHANGE_OVERHEAD_BYTES,
        scopes);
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
        changeBytes
            + (indexesByValue.size() + 2L) * (ENTRY_OVERHEAD_BYTES + changes.size() / Byte.SIZE));
  }

  boolean hasSharedChanges() {
    return !sharedIndexes.isEmpty();
  }

  List<FilteredSample> getSamples() {
    return samples;
  }

  /**
   * Returns, in their order, the changes whose keys a partial office with {@code subscription}
   * holds.
   */
  public List<Change> selectChanges(Subscription subscription) {
    BitSet indexes = selectIndexes(subscription);
    List<Change> selected = new ArrayList<>(indexes.cardinality());
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      selected.add(changes.get(index));
    }
    return selected;
  }

  public int countChanges(Subscription subscription) {
    return selectIndexes(subscription).cardinality();
  }

  /** The caller must not modify the result. */
  private BitSet selectIndexes(Subscription subscription) {
    checkState(unscopedChange == null, "a change has a table of unknown scope");
    BitSet selected = sharedIndexes;
    Set<Object> values = subscription.getKeyValues();
    // A live segment has fewer values than a large subscription.
    for (Object value : values.size() <= indexesByValue.size() ? values : indexesByValue.keySet()) {
      BitSet indexes = indexesByValue.get(value);
      if (indexes != null && values.contains(value)) {
        BitSet union = new BitSet(changes.size());
        union.or(selected);
        union.or(indexes);
        selected = union;
      }
    }
    return selected;
  }
}

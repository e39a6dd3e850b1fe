package org.rowship.core.codec;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.IntFunction;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;

/**
 * A decoded block in a few arrays, which are cheap for the garbage collector to keep. Its lists are
 * views that create an element at each access. It is immutable.
 */
public final class PackedBlock {
  /** The heap that a change takes besides {@link Change#getByteCount()}. */
  public static final int CHANGE_OVERHEAD_BYTES = 88;

  /** The changes of one schema version. */
  record Group(
      int tableId, int schemaVersionId, ImageColumns.Packed keys, ImageColumns.Packed values) {}

  private final List<Group> groups;
  private final StampFields stamps;
  private final BlockTrailer trailer;

  /** For each change, twice the index of its group, plus 1 for a delete. */
  private final int[] tags;

  /** For each change, the indexes of its images within its group. */
  private final int[] keyIndexes;

  private final int[] valueIndexes;

  PackedBlock(List<Group> groups, int[] tags, StampFields stamps, BlockTrailer trailer) {
    this.groups = groups;
    this.tags = tags;
    this.stamps = stamps;
    this.trailer = trailer;
    keyIndexes = new int[tags.length];
    valueIndexes = new int[tags.length];
    int[] keyCounts = new int[groups.size()];
    int[] valueCounts = new int[groups.size()];
    for (int index = 0; index < tags.length; index++) {
      keyIndexes[index] = keyCounts[tags[index] / 2]++;
      valueIndexes[index] = tags[index] % 2 == 0 ? valueCounts[tags[index] / 2]++ : -1;
    }
  }

  public List<Change> getChanges() {
    return new View<>(this::createChange);
  }

  /** Returns each change as {@link Change#ofKey}. */
  public List<Change> getKeyChanges() {
    return new View<>(index -> Change.ofKey(createKey(index), getGroup(index).schemaVersionId()));
  }

  public List<Stamp> getStamps() {
    return new View<>(stamps::getStamp);
  }

  private Group getGroup(int index) {
    return groups.get(tags[index] / 2);
  }

  private RowKey createKey(int index) {
    Group group = getGroup(index);
    return new RowKey(group.tableId(), group.keys().copyImage(keyIndexes[index]));
  }

  private Change createChange(int index) {
    Group group = getGroup(index);
    return new Change(
        createKey(index),
        group.schemaVersionId(),
        valueIndexes[index] < 0 ? null : group.values().copyImage(valueIndexes[index]),
        stamps.getStamp(index),
        stamps.getBase(index),
        trailer.getKind(index),
        trailer.getUnchangedColumns(index));
  }

  private final class View<T> extends AbstractList<T> implements RandomAccess {
    private final IntFunction<T> elementFactory;

    View(IntFunction<T> elementFactory) {
      this.elementFactory = elementFactory;
    }

    @Override
    public T get(int index) {
      return elementFactory.apply(index);
    }

    @Override
    public int size() {
      return tags.length;
    }
  }
}

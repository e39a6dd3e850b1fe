package org.rowship.core.change;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.ChangeId;

/** The changes of one row within one apply transaction, in arrival order. */
public final class RowEdit {
  private final long keyHash;
  private final Change first;

  /** Null while there is only {@code first}, as for most rows. */
  private @Nullable List<Change> changes;

  private boolean isChain = true;

  private RowEdit(long keyHash, Change first) {
    this.keyHash = keyHash;
    this.first = first;
  }

  /** Returns one edit for each key, in the order of their first changes. */
  public static List<RowEdit> groupByRow(List<Change> changes) {
    List<RowEdit> edits = new ArrayList<>(changes.size());
    // Open addressing: a LinkedHashMap has an object for each row, which each collection copies.
    RowEdit[] slots = new RowEdit[KeyHashes.getSlotCount(changes.size())];
    for (Change change : changes) {
      long hash = change.key().getHash();
      int slot = (int) hash & (slots.length - 1);
      while (slots[slot] != null
          && !(slots[slot].keyHash == hash && slots[slot].getKey().equals(change.key()))) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == null) {
        slots[slot] = new RowEdit(hash, change);
        edits.add(slots[slot]);
      } else {
        slots[slot].addChange(change);
      }
    }
    return edits;
  }

  public List<Change> getChanges() {
    return changes == null ? List.of(first) : changes;
  }

  /**
   * Returns whether each change replaces the one before it. If the stored row is then {@link
   * #getBase()}, writing {@link #getLast()} has the effect of merging all the changes.
   */
  public boolean isChain() {
    return isChain;
  }

  public ChangeId getBase() {
    return first.base();
  }

  public Change getLast() {
    return changes == null ? first : changes.get(changes.size() - 1);
  }

  public RowKey getKey() {
    return first.key();
  }

  long getKeyHash() {
    return keyHash;
  }

  private void addChange(Change change) {
    isChain &= getLast().id().equals(change.base());
    if (changes == null) {
      changes = new ArrayList<>(List.of(first));
    }
    changes.add(change);
  }
}

package org.rowship.core.change;

import java.util.BitSet;
import java.util.List;

/**
 * The 64-bit hashes of a batch's keys. It holds no rows, so a later batch that reads it keeps none
 * alive. A hash collision reports a key that is absent, never the reverse.
 */
public final class KeyHashes {
  public static final KeyHashes EMPTY = new KeyHashes(List.of());

  /** Open addressing. The sign bit marks a used slot. */
  private final long[] slots;

  public KeyHashes(List<RowEdit> edits) {
    slots = new long[getSlotCount(edits.size())];
    for (RowEdit edit : edits) {
      slots[findSlot(edit)] = edit.getKeyHash() | Long.MIN_VALUE;
    }
  }

  /** Returns a power of two at which less than a third of the slots are used. */
  static int getSlotCount(int keyCount) {
    return Integer.highestOneBit(3 * keyCount + 1) * 2;
  }

  /** Returns the indexes of the edits whose keys may be in this set. */
  public BitSet findMatches(List<RowEdit> edits) {
    BitSet indexes = new BitSet();
    for (int index = 0; index < edits.size(); index++) {
      if (slots[findSlot(edits.get(index))] != 0) {
        indexes.set(index);
      }
    }
    return indexes;
  }

  private int findSlot(RowEdit edit) {
    long entry = edit.getKeyHash() | Long.MIN_VALUE;
    int slot = (int) entry & (slots.length - 1);
    while (slots[slot] != 0 && slots[slot] != entry) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}

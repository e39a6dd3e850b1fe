package org.rowship.core.change;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts changes roughly by key, so that consecutive index probes share their upper pages. Only the
 * first bytes of a key count, and changes that tie keep their order.
 */
public final class KeyOrder {
  private KeyOrder() {}

  public static List<Change> sortChanges(List<Change> changes) {
    // Each entry is a key's prefix, with the change's index in place of its low bits.
    long indexMask = Integer.highestOneBit(changes.size() | 1) * 2L - 1;
    long[] entries = new long[changes.size()];
    for (int index = 0; index < entries.length; index++) {
      entries[index] = (getPrefix(changes.get(index).key().image()) & ~indexMask) | index;
    }
    Arrays.sort(entries);
    List<Change> sorted = new ArrayList<>(entries.length);
    for (long entry : entries) {
      sorted.add(changes.get((int) (entry & indexMask)));
    }
    return sorted;
  }

  /** Returns the first 8 bytes of the first column. Integers and timestamps are big-endian. */
  private static long getPrefix(byte[] image) {
    int start = RowImage.FIRST_COLUMN_OFFSET + RowImage.COLUMN_HEADER_BYTES;
    int length = image.length < start ? 0 : RowImage.getLength(image, RowImage.FIRST_COLUMN_OFFSET);
    long prefix = 0;
    for (int index = 0; index < Long.BYTES; index++) {
      prefix = (prefix << Byte.SIZE) | (index < length ? image[start + index] & 0xFF : 0);
    }
    return prefix;
  }
}

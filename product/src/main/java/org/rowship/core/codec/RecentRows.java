package org.rowship.core.codec;

import static org.rowship.core.codec.NumberModel.mix;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowImage;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;

/**
 * The keys that a link has carried lately, each with the ID and version of its last change. Each
 * table adds its keys to consecutive slots of one ring. A row is named by its distance from the
 * table's newest key, which for a busy row is nearly constant. A row that has repeated also keeps
 * the values that the link last carried.
 */
final class RecentRows {
  private static final int MAX_KEY_BYTES = 64;
  private static final int MAX_IMAGE_BYTES = 32 << 10;
  private static final int MAX_TOTAL_IMAGE_BYTES = 256 << 10;
  private static final int TABLE_SLOT_COUNT = 1 << 8;
  private static final int HIGH_HALF = 0xFFFF_0000;

  private final int slotMask;
  private final byte[] @Nullable [] keyImages;
  private final int[] tableIds;
  private final long[] origins;
  private final long[] counters;
  private final long[] versions;
  private final int[] addedCountsByTable = new int[TABLE_SLOT_COUNT];

  /**
   * The high half of a key's hash, and its slot. A new key is then recognized without reading
   * another one. A collision only hides the older key.
   */
  private final int[] slotsByKeyHash;

  private final byte[][] images;
  private int imageByteCount;
  private int nextEvictedSlot;

  /** {@code slotCount} is a power of 2 up to 2^14, and part of the wire format. */
  RecentRows(int slotCount) {
    slotMask = slotCount - 1;
    keyImages = new byte[slotCount][];
    tableIds = new int[slotCount];
    origins = new long[slotCount];
    counters = new long[slotCount];
    versions = new long[slotCount];
    slotsByKeyHash = new int[4 * slotCount];
    images = new byte[slotCount][];
  }

  /** Returns the slot of {@code key}, or -1. */
  int findSlot(RowKey key) {
    int hash = key.hashCode();
    int slot = slotsByKeyHash[hash & (slotsByKeyHash.length - 1)] ^ (hash & HIGH_HALF);
    return (slot & HIGH_HALF) == 0
            && tableIds[slot] == key.tableId()
            && Arrays.equals(keyImages[slot], key.image())
        ? slot
        : -1;
  }

  /** Converts a slot to its distance, and a distance to its slot. */
  int subtractFromNewest(int tableId, int value) {
    return (mix(0, tableId) + addedCountsByTable[tableId & (TABLE_SLOT_COUNT - 1)] - value)
        & slotMask;
  }

  RowKey getKey(int tableId, int slot) {
    byte[] image = keyImages[slot];
    if (image == null || tableIds[slot] != tableId) {
      throw new MalformedDataException("slot " + slot + " has no recent key of table " + tableId);
    }
    return new RowKey(tableId, image);
  }

  ChangeId getId(int slot) {
    return new ChangeId(origins[slot], counters[slot]);
  }

  long getVersion(int slot) {
    return versions[slot];
  }

  /** Returns the row's last image, if it is kept and has {@code columnCount} columns. */
  byte @Nullable [] findImage(int slot, int columnCount) {
    byte[] image = images[slot];
    return image != null && RowImage.getColumnCount(image) == columnCount ? image : null;
  }

  /** Keeps {@code image}, which nobody may modify, within the limits. */
  void recordImage(int slot, byte[] image) {
    removeImage(slot);
    if (image.length <= MAX_IMAGE_BYTES) {
      while (imageByteCount + image.length > MAX_TOTAL_IMAGE_BYTES) {
        removeImage(nextEvictedSlot);
        nextEvictedSlot = (nextEvictedSlot + 1) & slotMask;
      }
      images[slot] = image;
      imageByteCount += image.length;
    }
  }

  private void removeImage(int slot) {
    imageByteCount -= images[slot] == null ? 0 : images[slot].length;
    images[slot] = null;
  }

  /** Records the last change of {@code key}, whose slot is {@code knownSlot} unless that is -1. */
  void recordChange(int knownSlot, RowKey key, Stamp stamp) {
    int slot = knownSlot;
    if (slot < 0) {
      if (key.image().length > MAX_KEY_BYTES) {
        return;
      }
      addedCountsByTable[key.tableId() & (TABLE_SLOT_COUNT - 1)]++;
      slot = subtractFromNewest(key.tableId(), 0);
      removeImage(slot);
      keyImages[slot] = key.image();
      tableIds[slot] = key.tableId();
      int hash = key.hashCode();
      slotsByKeyHash[hash & (slotsByKeyHash.length - 1)] = (hash & HIGH_HALF) | slot;
    }
    origins[slot] = stamp.id().origin();
    counters[slot] = stamp.id().counter();
    versions[slot] = stamp.version();
  }
}

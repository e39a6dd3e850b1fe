package org.rowship.core.verify;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the rows of one table whose keys were changed behind the triggers. By one key alone, such a
 * row looks like an insert that the other offices have lost. But its office also lacks a key under
 * which they have the same change. So the caller records all differences before it asks about one.
 */
public final class MovedRows {
  /** With more rows, it takes others for moved too, until fewer differ. */
  private static final int EXPECTED_ROW_COUNT = 500_000;

  private static final double FALSE_POSITIVE_RATE = 1e-6;

  /** The rows that one office has and the reference lacks, or with {@code isAbsent} the reverse. */
  private record Side(int officeId, boolean isAbsent) {}

  private final Map<Side, BloomFilter<byte[]>> rowsBySide = new HashMap<>();

  /** Returns whether one copy has a saved row, and the other has nothing for that key. */
  public static boolean isCandidate(RowCopy copy, RowCopy reference) {
    return !findUnmatchedRows(copy, reference).isEmpty();
  }

  /** Takes one key's {@code copy} at an office, and that of the offices it is compared with. */
  public void recordDifference(int officeId, RowCopy copy, RowCopy reference) {
    for (HeadDigest row : findUnmatchedRows(copy, reference)) {
      rowsBySide
          .computeIfAbsent(
              new Side(officeId, copy.digests().isEmpty()),
              side ->
                  BloomFilter.create(
                      Funnels.byteArrayFunnel(), EXPECTED_ROW_COUNT, FALSE_POSITIVE_RATE))
          .put(encodeIdentity(row));
    }
  }

  /** Returns whether this is the old or the new key of a moved row. */
  public boolean isMoved(int officeId, RowCopy copy, RowCopy reference) {
    BloomFilter<byte[]> opposite = rowsBySide.get(new Side(officeId, !copy.digests().isEmpty()));
    return opposite != null
        && findUnmatchedRows(copy, reference).stream()
            .map(MovedRows::encodeIdentity)
            .anyMatch(opposite::mightContain);
  }

  public boolean isEmpty() {
    return rowsBySide.isEmpty();
  }

  private static List<HeadDigest> findUnmatchedRows(RowCopy copy, RowCopy reference) {
    RowCopy empty = copy.digests().isEmpty() ? copy : reference;
    RowCopy other = copy.digests().isEmpty() ? reference : copy;
    return empty.digests().isEmpty() && empty.lacksChangeOf(other)
        ? other.digests().stream()
            .filter(head -> head.role() == HeadDigest.Role.ROW && head.detail() != null)
            .toList()
        : List.of();
  }

  /** A rolled-back office reuses change IDs, so the edit time is part of a change's identity. */
  private static byte[] encodeIdentity(HeadDigest head) {
    return ByteBuffer.allocate(3 * Long.BYTES)
        .putLong(head.origin())
        .putLong(head.counter())
        .putLong(Objects.requireNonNull(head.detail()).editedAtMicros())
        .array();
  }
}

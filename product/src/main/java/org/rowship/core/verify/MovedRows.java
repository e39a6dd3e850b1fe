package org.rowship.core.verify;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.rowship.core.version.VersionVector;

/**
 * Finds the rows of one table whose keys were changed behind the triggers. By one key alone, such a
 * row looks like an insert that the other offices have lost. But its office also lacks the same
 * change under the key where they have it. So the caller records all differences before it asks
 * about one.
 */
public final class MovedRows {
  /** With more rows, it takes others for moved too, until fewer differ. */
  private static final int EXPECTED_ROW_COUNT = 500_000;

  private static final double FALSE_POSITIVE_RATE = 1e-6;

  /** The rows that one office has and the reference lacks, or with {@code isAbsent} the reverse. */
  private record Side(int officeId, boolean isAbsent) {}

  private final Map<Side, BloomFilter<byte[]>> rowsBySide = new HashMap<>();

  /** Returns whether one copy has a saved row that the other lacks under this key. */
  public static boolean isCandidate(RowCopy copy, RowCopy reference) {
    return !findUnmatchedRows(copy, reference).isEmpty()
        || !findUnmatchedRows(reference, copy).isEmpty();
  }

  /** Takes one key's {@code copy} at an office, and that of the offices it is compared with. */
  public void recordDifference(int officeId, RowCopy copy, RowCopy reference) {
    recordRows(new Side(officeId, false), findUnmatchedRows(copy, reference));
    recordRows(new Side(officeId, true), findUnmatchedRows(reference, copy));
  }

  /** Returns whether this is the old or the new key of a moved row. */
  public boolean isMoved(int officeId, RowCopy copy, RowCopy reference) {
    return containsAnyRow(new Side(officeId, true), findUnmatchedRows(copy, reference))
        || containsAnyRow(new Side(officeId, false), findUnmatchedRows(reference, copy));
  }

  /** Returns whether {@link #recordDifference} has seen each row that only one copy has. */
  public boolean isRecorded(int officeId, RowCopy copy, RowCopy reference) {
    return containsAllRows(new Side(officeId, false), findUnmatchedRows(copy, reference))
        && containsAllRows(new Side(officeId, true), findUnmatchedRows(reference, copy));
  }

  /**
   * Returns whether {@code other} lacks a row of {@code holder} that is one of its office's {@code
   * absentBases}. That is the only evidence once an edit has replaced the row under its old key.
   */
  public static boolean hasAbsentBase(RowCopy holder, RowCopy other, VersionVector absentBases) {
    return findUnmatchedRows(holder, other).stream()
        .anyMatch(row -> absentBases.contains(row.toId()));
  }

  public boolean isEmpty() {
    return rowsBySide.isEmpty();
  }

  private void recordRows(Side side, List<HeadDigest> rows) {
    for (HeadDigest row : rows) {
      rowsBySide
          .computeIfAbsent(
              side,
              unused ->
                  BloomFilter.create(
                      Funnels.byteArrayFunnel(), EXPECTED_ROW_COUNT, FALSE_POSITIVE_RATE))
          .put(encodeIdentity(row));
    }
  }

  private boolean containsAnyRow(Side side, List<HeadDigest> rows) {
    BloomFilter<byte[]> filter = rowsBySide.get(side);
    return filter != null
        && rows.stream().map(MovedRows::encodeIdentity).anyMatch(filter::mightContain);
  }

  private boolean containsAllRows(Side side, List<HeadDigest> rows) {
    return rows.stream().allMatch(row -> containsAnyRow(side, List.of(row)));
  }

  /**
   * Returns the saved rows and losers of {@code holder} that {@code other} lacks. The rows that a
   * table had when it was added share one ID, so such a row does not count if {@code other} has a
   * change that may have replaced it. A seeded or adopted row replaces none.
   */
  private static List<HeadDigest> findUnmatchedRows(RowCopy holder, RowCopy other) {
    if (!other.lacksChangeOf(holder)) {
      return List.of();
    }
    boolean mayBeReplaced =
        other.getHeads().stream()
            .anyMatch(
                head ->
                    !head.toId().mayBeSeed()
                        && holder.digests().stream().noneMatch(head::namesSameChange));
    return holder.getHeads().stream()
        .filter(head -> head.role() != HeadDigest.Role.TOMBSTONE && head.detail() != null)
        .filter(head -> other.digests().stream().noneMatch(head::namesSameChange))
        .filter(head -> !head.toId().mayBeSeed() || !mayBeReplaced)
        .toList();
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

package org.rowship.core.verify;

import org.jspecify.annotations.Nullable;
import org.rowship.core.version.ChangeId;

/**
 * One head of a row, or one of its missing bases, without the values.
 *
 * @param hash of the key, the stamp and the values
 * @param detail null if only {@code hash} is compared
 */
public record HeadDigest(long origin, long counter, long hash, Role role, @Nullable Detail detail) {
  /** How the office stores the change. */
  public enum Role {
    ROW,
    TOMBSTONE,
    LOSER,
    MISSING_BASE
  }

  /**
   * What {@code hash} does not tell.
   *
   * @param visibleHash of the key and the generated columns, or 0 if the head is not in the table
   * @param captured false for a row that was inserted without the triggers
   */
  public record Detail(long editedAtMicros, long visibleHash, boolean captured) {}

  public ChangeId toId() {
    return new ChangeId(origin, counter);
  }

  public HeadDigest withoutDetail() {
    return new HeadDigest(origin, counter, hash, role, null);
  }

  /** Returns whether a unique collision keeps this row out of its table. */
  public boolean wasEvicted() {
    return role == Role.ROW && detail != null && detail.visibleHash() == 0;
  }

  /** Returns what this head contributes to the sum of its bucket. */
  public long computeSummand() {
    return detail == null ? hash : hash ^ detail.visibleHash();
  }

  /** A rolled-back office reuses change IDs, so the edit time is compared too. */
  boolean namesSameChange(HeadDigest other) {
    return toId().equals(other.toId())
        && (detail == null
            || other.detail == null
            || detail.editedAtMicros() == other.detail.editedAtMicros());
  }
}

package org.rowship.core.change;

import java.util.Comparator;
import org.rowship.core.version.ChangeId;

/**
 * The part of a row's stamp that is the same at every office. The natural order is the winner
 * order. A change outranks its base whatever the clocks say, because its version is higher and its
 * token epoch is not lower.
 *
 * @param editedAtMicros microseconds since 2000-01-01 UTC, by the origin's clock
 * @param tokenHolder the office that may write the row, or 0 if any office may
 */
public record Stamp(
    ChangeId id, long version, long editedAtMicros, int tokenHolder, long tokenEpoch)
    implements Comparable<Stamp> {
  private static final Comparator<Stamp> WINNER_ORDER =
      Comparator.comparingLong(Stamp::tokenEpoch)
          .thenComparingLong(Stamp::version)
          .thenComparingLong(Stamp::editedAtMicros)
          .thenComparing(Stamp::id);

  /**
   * A hub may still have changes that it accepted before a retirement. The holder can have raised
   * the epoch in them, by a release and by each first token, and a revocation must outrank them.
   */
  public static final int REVOCATION_EPOCH_STEP = 1_000_000;

  /**
   * Returns whether the change may be a token transfer, which repeats the values of its base. A
   * revocation has the stamp of a later edit of the same row; see {@link ChangeKind#isEdit}.
   */
  public boolean mayBeTransfer() {
    return tokenHolder != 0
        && (tokenHolder != id.getOfficeId() || tokenEpoch >= REVOCATION_EPOCH_STEP);
  }

  /**
   * Returns a stamp that is equal for an edit and for each token transfer after it. A transfer
   * raises the version and the epoch, and keeps the edit time.
   */
  public Stamp withoutTransfers() {
    if (tokenHolder == 0) {
      return this;
    }
    long transferCount = countTransfers(tokenEpoch);
    boolean isDemoted = version == 0 || version < transferCount;
    return isDemoted
        ? new Stamp(ChangeId.NONE, 0, editedAtMicros, 0, 0)
        : new Stamp(ChangeId.NONE, version - transferCount, editedAtMicros, 0, 1);
  }

  /** Returns the number of transfers that lead from epoch 0 to {@code tokenEpoch}. */
  public static long countTransfers(long tokenEpoch) {
    return tokenEpoch % REVOCATION_EPOCH_STEP + tokenEpoch / REVOCATION_EPOCH_STEP;
  }

  @Override
  public int compareTo(Stamp other) {
    return WINNER_ORDER.compare(this, other);
  }
}

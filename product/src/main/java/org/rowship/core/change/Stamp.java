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

  @Override
  public int compareTo(Stamp other) {
    return WINNER_ORDER.compare(this, other);
  }
}

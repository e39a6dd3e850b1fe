package org.rowship.core.conflict;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;

/** Creates the change that makes a rejected change a loser. */
public final class SetAsideRule {
  /** By how much a replacement that saves a stored change again is later than the rejected one. */
  private static final long ROW_OFFSET_MICROS = 2;

  /** The same for a replacement that deletes the row for lack of another version. */
  private static final long REMOVAL_OFFSET_MICROS = 1;

  /** Each further office that sets a replacement aside adds an offset. */
  private static final long MAX_OFFSET_MICROS = 50 * ROW_OFFSET_MICROS;

  private SetAsideRule() {}

  /**
   * Returns whether {@code winner} is another office's replacement with the values of {@code
   * stored}, which is a replacement too. That office has set aside the same change, or {@code
   * stored} itself.
   */
  public static boolean repeatsReplacement(Change winner, Change stored) {
    long offsetMicros = winner.stamp().editedAtMicros() - stored.stamp().editedAtMicros();
    return (offsetMicros == ROW_OFFSET_MICROS
            || (offsetMicros == 0 && winner.stamp().version() == stored.stamp().version()))
        && winner.id().getOfficeId() != stored.id().getOfficeId()
        && !winner.isDelete()
        && Arrays.equals(winner.values(), stored.values());
  }

  /**
   * Returns whether {@code rejected} is another office's replacement of {@code stored}. Setting it
   * aside would save the values again that this other office has rejected.
   */
  public static boolean isReplacementOf(Stamp rejected, Stamp stored) {
    long offsetMicros = rejected.editedAtMicros() - stored.editedAtMicros();
    return offsetMicros > 0
        && offsetMicros <= MAX_OFFSET_MICROS
        && rejected.id().getOfficeId() != stored.id().getOfficeId();
  }

  /**
   * Returns whether {@code winner} is a delete that has set one of {@code losers} aside. A
   * resolution or another office's replacement can return that row, so the delete must not cascade.
   */
  public static boolean removesLoser(Change winner, List<Change> losers) {
    return winner.isDelete()
        && losers.stream()
            .mapToLong(loser -> winner.stamp().editedAtMicros() - loser.stamp().editedAtMicros())
            .anyMatch(offset -> offset == REMOVAL_OFFSET_MICROS || offset == ROW_OFFSET_MICROS);
  }

  /**
   * Returns a change that barely outranks {@code rejected}, so that its origin's next edit wins
   * again, or null if {@code stored} outranks it already. It saves {@code stored} again, or deletes
   * the row if that is the rejected change itself. Of two offices' replacements, a row beats a
   * delete.
   */
  public static @Nullable Change createReplacement(
      Change rejected, @Nullable Change stored, ChangeId id) {
    Stamp rank = rejected.stamp();
    if (stored != null && stored.stamp().compareTo(rank) > 0) {
      return null;
    }
    Change base = stored == null || stored.id().equals(rejected.id()) ? null : stored;
    byte[] values = base == null ? null : base.values();
    long version =
        base == null ? rank.version() : Math.max(rank.version(), base.stamp().version() + 1);
    Stamp stamp =
        new Stamp(
            id,
            version,
            rank.editedAtMicros() + (base == null ? REMOVAL_OFFSET_MICROS : ROW_OFFSET_MICROS),
            rank.tokenHolder(),
            rank.tokenEpoch());
    return new Change(
        rejected.key(),
        rejected.schemaVersionId(),
        values,
        stamp,
        base == null ? ChangeId.NONE : base.id());
  }
}

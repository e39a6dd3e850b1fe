package org.rowship.core.conflict;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;

/** Creates the change that makes a rejected change a loser. */
public final class SetAsideRule {
  /** By how much the edit time of a replacement with values exceeds that of the rejected change. */
  private static final long ROW_OFFSET_MICROS = 2;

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
            rank.editedAtMicros() + (values == null ? 1 : ROW_OFFSET_MICROS),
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

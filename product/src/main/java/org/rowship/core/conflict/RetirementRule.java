package org.rowship.core.conflict;

import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;

/**
 * Decides which edits of one retired office are late, although they arrive at their full rank. An
 * office that has missed the retirement, or has lost it in a restore, admits and relays them.
 *
 * <p>An edit's time is that of its origin's clock. The head office has applied the last edits of a
 * connected office before it retires that, but another office can get them after the retirement. So
 * only the head office judges an office whose late edits are accepted.
 *
 * @param cutoffMicros the time after which an edit is late
 */
public record RetirementRule(long cutoffMicros, boolean refusesLateEdits) {
  /** Each time is null if this office has no such record. */
  public static RetirementRule create(
      boolean isHeadOffice, @Nullable Long retiredAtMicros, @Nullable Long refusedAtMicros) {
    Long cutoffMicros = isHeadOffice ? retiredAtMicros : refusedAtMicros;
    return new RetirementRule(
        cutoffMicros == null ? Long.MAX_VALUE : cutoffMicros, refusedAtMicros != null);
  }

  public boolean hasCutoff() {
    return cutoffMicros != Long.MAX_VALUE;
  }

  /** A demoted change has version 0, and is a late edit already. */
  public boolean isLate(Change change) {
    return change.stamp().editedAtMicros() > cutoffMicros
        && change.stamp().version() > 0
        && !change.isLink()
        && !change.isReleaseOrGrant();
  }

  /**
   * Like any late edit, an accepted one may insert a new key. Its office can have handed over a
   * demoted copy of that insert first.
   */
  public boolean rejects(Change change, @Nullable Stamp stored) {
    boolean isNewKey =
        stored == null
            || (stored.version() == 0 && stored.id().getOfficeId() == change.id().getOfficeId());
    return isLate(change)
        && (!isNewKey || refusesLateEdits)
        && WriterRule.wouldWin(change, stored)
        && !mayHideEdits(change, stored);
  }

  /**
   * Returns whether {@code change} is a late edit of a row from before the retirement, although
   * {@code stored} may lack that row. {@code predecessor} is an unapplied change of it.
   */
  public boolean rejectsSuccessor(
      Change change, @Nullable Stamp stored, @Nullable Change predecessor) {
    return predecessor != null
        && predecessor.stamp().editedAtMicros() <= cutoffMicros
        && !change.base().equals(ChangeId.NONE)
        && rejects(change, predecessor.stamp())
        && WriterRule.wouldWin(change, stored);
  }

  /**
   * A snapshot has a row's last change without its base. If that has skipped versions, it can be
   * all that is left of valid edits, which a return to {@code stored} would undo.
   */
  private static boolean mayHideEdits(Change change, @Nullable Stamp stored) {
    return change.base().equals(ChangeId.NONE)
        && change.stamp().version() > (stored == null ? 0 : stored.version()) + 1;
  }
}
